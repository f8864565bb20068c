package query

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
)

var smallCacheOptions = clusterOptions{diskCacheBytes: 1 << 20, shard: shard.Config{LargeBytes: 1 << 20}}

// unindexedKey is too long for postings.
var unindexedKey = bytes.Repeat([]byte("k"), 600)

func createLargeRecord(index, rowCount int, extraFields ...record.Field) record.Record {
	text := append(fmt.Appendf(nil, "<%d>", index), make([]byte, (3<<20)/rowCount)...)
	return record.Record{
		ID: fmt.Appendf(nil, "%d", index), Vector: []float32{float32(index), 0}, Document: text,
		Metadata: record.AppendMetadata(nil, append(extraFields,
			record.Field{Key: unindexedKey, Value: record.AppendIntValue(nil, int64(index))},
			record.Field{Key: []byte("name"), Value: record.AppendStringValue(nil, text[:16])},
			record.Field{Key: []byte("text"), Value: record.AppendStringValue(nil, text)})),
	}
}

func (c *testCluster) createLargeRecords(rowCount int) (*modelCollection, []string) {
	model, builder := c.createCollection("tenant", 2), record.StartBatch(nil, record.OperationAdd, nil)
	var ids []string
	for index := range rowCount {
		added := createLargeRecord(index, rowCount)
		builder.AddRecord(&added)
		ids = append(ids, string(added.ID))
	}
	_, err := c.shards.Append(c.t.Context(), model.reference, builder.FinishBatch())
	requireNoError(c.t, err)
	c.truncateLog()
	c.restartNodes()
	return model, ids
}

func TestOneReadMayExceedTheDiskCache(t *testing.T) {
	const rowCount, matchingIndex = 100, 77
	textFilter := filter.NewDocumentContains(fmt.Appendf(nil, "<%d>", matchingIndex))
	for name, testCase := range map[string]struct {
		filter               *filter.Filter
		startIndex, endIndex int
	}{
		"document":             {textFilter, matchingIndex, matchingIndex + 1},
		"key_without_postings": {filter.NewEquals(unindexedKey, record.AppendIntValue(nil, matchingIndex)), matchingIndex, matchingIndex + 1},
		"large_result":         {filter.NewDocumentContains([]byte("<")), 0, rowCount},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
				model, ids := cluster.createLargeRecords(rowCount)
				node, selector := cluster.nodes[0], Selector{Filter: filter.AppendFilter(nil, testCase.filter)}
				checkReads := func(extraFields ...record.Field) {
					var expected []record.Record
					for index := testCase.startIndex; index < testCase.endIndex; index++ {
						expected = append(expected, createLargeRecord(index, rowCount, extraFields...))
					}
					var page, neighbors Result
					const include = IncludeVector | IncludeDocument | IncludeMetadata
					requireNoError(t, node.Get(t.Context(), &GetRequest{Collection: model.reference, Selector: selector, Limit: NoLimit, Include: include}, &page))
					requireNoError(t, node.Search(t.Context(), &SearchRequest{
						Collection: model.reference, Selector: selector, Vectors: [][]float32{{0, 0}, {0, 1}}, ResultCount: rowCount, Include: include,
					}, &neighbors))
					for listIndex, rows := range [][]Row{neighbors.Lists[0], neighbors.Lists[1], page.Lists[0]} {
						if !slices.EqualFunc(rows, expected, func(row Row, expected record.Record) bool {
							hasDistance := listIndex == 2 || row.Distance == expected.Vector[0]*expected.Vector[0]+float32(listIndex)
							return hasDistance && bytes.Equal(row.ID, expected.ID) && slices.Equal(row.Vector, expected.Vector) &&
								bytes.Equal(row.Document, expected.Document) && bytes.Equal(row.Metadata, expected.Metadata)
						}) {
							t.Fatalf("list_index=%d has %d rows, which are not the expected %d", listIndex, len(rows), len(expected))
						}
					}
				}
				checkReads()
				patch := record.Field{Key: []byte("is_read"), Value: record.AppendBoolValue(nil, true)}
				for batchIDs := range slices.Chunk(ids, 10) {
					model.updateField(batchIDs, patch)
					_, _, err := node.Count(t.Context(), model.reference)
					requireNoError(t, err)
				}
				checkReads(patch)

				builder := record.StartBatch(nil, record.OperationDeleteWhere, selector.Filter)
				_, err := cluster.shards.Append(t.Context(), model.reference, builder.FinishBatch())
				requireNoError(t, err)
				expectedCount := rowCount - (testCase.endIndex - testCase.startIndex)
				if count, _, err := node.Count(t.Context(), model.reference); err != nil || count != expectedCount {
					t.Fatalf("count=%d error=%v after a logged filter, expected %d", count, err, expectedCount)
				}
			})
		})
	}
}

func TestSearchedVectorsMayExceedTheDiskCache(t *testing.T) {
	for name, size := range map[string]struct{ rowCount, dimension int }{"without_index": {600, 2048}, "with_index": {4200, 256}} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
				model := cluster.createCollection("tenant", size.dimension)
				model.insertRows(size.rowCount)
				cluster.truncateLog()
				cluster.restartNodes()
				model.checkSearch(cluster.nodes[0], allGroups, nil, 250)
				model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
			})
		})
	}
}

func TestConfirmedPostingsMayExceedTheDiskCache(t *testing.T) {
	runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
		const rowCount, indexStep = 4096, 8
		model, _ := cluster.createLargeRecords(rowCount)
		var names []record.Value
		for index := 0; index < rowCount; index += indexStep {
			names = append(names, createLargeRecord(index, rowCount).Metadata.FindValue([]byte("name")))
		}
		var page Result
		selector := Selector{Filter: filter.AppendFilter(nil, filter.NewEquals([]byte("name"), names...))}
		requireNoError(t, cluster.nodes[0].Get(t.Context(), &GetRequest{Collection: model.reference, Selector: selector, Limit: NoLimit}, &page))
		if len(page.Lists[0]) != len(names) {
			t.Errorf("row_count=%d, expected %d", len(page.Lists[0]), len(names))
		}
	})
}
