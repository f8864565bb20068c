package excerpt_test

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/excerpt"
	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/table/tabletest"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
)

const dimension, userCount = 200, 200

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// history plays the log and the compactor of one collection.
type history struct {
	*rand.Rand
	t       *testing.T
	store   *tabletest.Store
	source  excerpt.Source
	idCount int
	// topics is nil for uniform vectors.
	topics [][]float32
}

func newHistory(t *testing.T, seed uint64, space collection.Space, idCount int) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 1)), t: t, store: tabletest.NewStore(), idCount: idCount}
	h.source = excerpt.Source{Config: table.Config{Space: space, Fetcher: h.store}, Manifest: new(collection.Manifest)}
	return h
}

func (h *history) drawVector() []float32 {
	values := make([]float32, dimension)
	if h.topics != nil {
		copy(values, h.topics[h.IntN(len(h.topics))])
	}
	for index := range values {
		values[index] = 2*values[index] + float32(h.NormFloat64())
	}
	return values
}

func formatUser(user int) record.Value {
	return record.AppendStringValue(nil, fmt.Append(nil, "user-", user))
}

// drawRecord omits some fields of a partial record, which a merge then inherits.
func (h *history) drawRecord(number int, isPartial, needsVector bool) *record.Record {
	drawn, fields := &record.Record{ID: fmt.Append(nil, "id-", number)}, []record.Field(nil)
	isPresent := func() bool { return !isPartial || h.IntN(2) == 0 }
	if isPresent() || needsVector {
		drawn.Vector = h.drawVector()
	}
	if isPresent() {
		drawn.Document = fmt.Append(nil, "document ", h.Int())[:h.IntN(3)*5]
	}
	if isPresent() {
		fields = append(fields, record.Field{Key: []byte("kind"), Value: record.AppendIntValue(nil, h.Int64N(3))})
	}
	if isPresent() {
		fields = append(fields, record.Field{Key: []byte("user_id"), Value: formatUser(h.IntN(userCount))})
	}
	if fields != nil {
		drawn.Metadata = record.AppendMetadata(nil, fields)
	}
	return drawn
}

func (h *history) upsertRecords(count int) {
	batch := record.StartBatch(h.source.Batches, record.OperationUpsert, nil)
	for _, number := range h.Perm(h.idCount)[:count] {
		batch.AddRecord(h.drawRecord(number, false, true))
	}
	h.source.Batches = batch.FinishBatch()
}

func (h *history) writeRandomBatches(batchCount int) {
	for range batchCount {
		operation := []record.Operation{record.OperationAdd, record.OperationUpdate, record.OperationUpsert, record.OperationDelete}[h.IntN(4)]
		batch := record.StartBatch(h.source.Batches, operation, nil)
		for _, number := range h.Perm(h.idCount)[:100] {
			if operation == record.OperationDelete {
				batch.AddRecord(&record.Record{ID: fmt.Append(nil, "id-", number)})
			} else {
				batch.AddRecord(h.drawRecord(number, true, operation != record.OperationUpdate))
			}
		}
		h.source.Batches = batch.FinishBatch()
	}
	batch := record.StartBatch(h.source.Batches, record.OperationDeleteWhere, filter.AppendFilter(nil, h.drawFilter()))
	h.source.Batches = batch.FinishBatch()
}

func (h *history) drawFilter() *filter.Filter {
	user := filter.NewEquals([]byte("user_id"), formatUser(h.IntN(userCount+2)))
	if h.IntN(2) == 0 {
		return user
	}
	return filter.NewAnd(filter.NewEquals([]byte("kind"), record.AppendIntValue(nil, h.Int64N(3))), user)
}

func (h *history) commitSegment(entry collection.Segment, data []byte) {
	manifest := h.source.Manifest
	manifest.Version++
	entry.Object = collection.ObjectID{Sequence: uint32(manifest.Version)}
	h.store.PutObject(entry.Object, data)
	manifest.Segments, manifest.CompactedOffset, h.source.Batches = append(manifest.Segments, entry), entry.Offsets.End, nil
}

func (h *history) flushIndexed(clusterVersion version.Version) {
	var output bytes.Buffer
	offset := h.source.Manifest.CompactedOffset
	entry, err := table.Compact(h.t.Context(), &table.Compaction{
		Config: h.source.Config, ClusterVersion: clusterVersion, ChecksumSalt: h.Uint32(), Segments: h.source.Manifest.Segments,
		Batches: h.source.Batches, BatchOffset: offset, StartOffset: offset,
	}, &output)
	requireNoError(h.t, err)
	h.commitSegment(entry, output.Bytes())
}

// encodeDelta returns the unflushed batches as a segment.
func (h *history) encodeDelta() (collection.Segment, []byte) {
	var output bytes.Buffer
	entry, err := segment.WriteDelta(&output, h.source.Manifest.CompactedOffset, h.source.Batches)
	requireNoError(h.t, err)
	return entry, output.Bytes()
}

// loadPartitions returns the sources of 2^partitionBits partitions that share all segments, and their whole tables.
func (h *history) loadPartitions(partitionBits uint8) (sources []excerpt.Source, tables table.Group) {
	for prefix := range uint32(1) << partitionBits {
		source := h.source
		source.Config.Hashes = collection.HashRange{Prefix: prefix, Bits: partitionBits}
		loaded, err := table.Load(h.t.Context(), source.Config, source.Manifest)
		requireNoError(h.t, err)
		h.t.Cleanup(loaded.Close)
		requireNoError(h.t, loaded.ApplyBatches(h.t.Context(), source.Manifest.CompactedOffset, source.Batches))
		sources, tables = append(sources, source), append(tables, loaded)
	}
	return sources, tables
}

func searchTables(t *testing.T, tables table.Group, query *excerpt.Query, isExact bool) table.Rows {
	t.Helper()
	lists, err := tables.Search(t.Context(), &table.SearchRequest{
		Selector: table.Selector{Filter: query.Filter, AtOffset: query.Offset, HasOffset: true}, IsExact: isExact,
		Vectors: [][]float32{query.Vector}, ResultCount: query.ResultCount, Include: table.IncludeVector | table.IncludeDocument | table.IncludeMetadata,
	})
	requireNoError(t, err)
	return lists[0]
}

func searchExcerpts(t *testing.T, sources []excerpt.Source, query *excerpt.Query) table.Rows {
	t.Helper()
	tables, err := excerpt.LoadTables(t.Context(), sources, query)
	requireNoError(t, err)
	for _, loaded := range tables {
		defer loaded.Close()
	}
	return searchTables(t, tables, query, false)
}

func TestExcerptsAndCoveringIndexesGiveTheExactResult(t *testing.T) {
	// A layout has a C for each segment with a covering index, a U for a large one without, and an s for a small one.
	for seed, layout := range []string{"CCs", "UCs", "CsCU"} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, uint64(seed), collection.Space(seed), 8000)
			for _, kind := range layout {
				clusterVersion := version.CoveringIndexes
				if kind != 's' {
					h.upsertRecords(5000)
				}
				if h.writeRandomBatches(12); kind == 'U' {
					clusterVersion--
				}
				h.flushIndexed(clusterVersion)
			}
			h.writeRandomBatches(8)
			h.commitSegment(h.encodeDelta())
			h.writeRandomBatches(8)
			sources, tables := h.loadPartitions(uint8(seed % 2))
			openFileCount := h.store.OpenFileCount.Load()
			for index := range 30 {
				query := &excerpt.Query{Filter: h.drawFilter(), Vector: h.drawVector(), ResultCount: []int{1, 5, 60}[index%3], Offset: tables[0].GetOffset()}
				expected := searchTables(t, tables, query, true)
				if !bytes.Equal(searchTables(t, tables, query, false), expected) {
					t.Errorf("query=%d: the result of the loaded tables is not the exact one", index)
				}
				if !bytes.Equal(searchExcerpts(t, sources, query), expected) {
					t.Errorf("query=%d: the result of the excerpts is not the exact one", index)
				}
			}
			if leakedCount := h.store.OpenFileCount.Load() - openFileCount; leakedCount != 0 {
				t.Errorf("leaked_file_count=%d", leakedCount)
			}
		})
	}
}

func TestExcerptOfASegmentWithListsReadsFewBytes(t *testing.T) {
	t.Parallel()
	h := newHistory(t, 1, collection.SpaceL2, 20000)
	var topics [][]float32
	for range 50 {
		topics = append(topics, h.drawVector())
	}
	h.topics = topics
	h.upsertRecords(h.idCount)
	h.flushIndexed(version.CoveringIndexes)
	sources, tables := h.loadPartitions(0)
	query := &excerpt.Query{ResultCount: 3, Offset: tables[0].GetOffset()}
	for user := range 10 {
		query.Filter, query.Vector = filter.NewEquals([]byte("user_id"), formatUser(user)), h.drawVector()
		if user%2 == 1 { // A stored vector must find itself.
			query.Vector = slices.Collect(searchTables(t, tables, query, true).IterateRows())[2].Vector
		}
		expected, loadedResult := searchTables(t, tables, query, true), searchTables(t, tables, query, false)
		h.store.FetchedBytes.Store(0)
		if !bytes.Equal(searchExcerpts(t, sources, query), expected) || !bytes.Equal(loadedResult, expected) {
			t.Errorf("user=%d: a result is not the exact one", user)
		}
		if fetchedBytes, length := h.store.FetchedBytes.Load(), h.source.Manifest.Segments[0].Length; fetchedBytes > int64(length)/25 {
			t.Errorf("user=%d: fetched_bytes=%d of segment_length=%d", user, fetchedBytes, length)
		}
	}
	userKey := []byte("user_id")
	for index, uncovered := range []*filter.Filter{
		filter.Negate(query.Filter), filter.NewOr(query.Filter, h.drawFilter()), filter.NewEquals(userKey, formatUser(1), formatUser(2)),
		filter.NewEquals(userKey, record.AppendIntValue(nil, 1)), filter.NewEquals([]byte("kind"), formatUser(1)),
	} {
		query.Filter = uncovered
		if _, err := excerpt.LoadTables(t.Context(), sources, query); !errors.Is(err, segment.ErrNoExcerpt) {
			t.Errorf("filter=%d: error=%v, expected ErrNoExcerpt", index, err)
		}
		if !bytes.Equal(searchTables(t, tables, query, false), searchTables(t, tables, query, true)) {
			t.Errorf("filter=%d: the result of the loaded tables is not the exact one", index)
		}
	}
}
