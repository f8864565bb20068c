package table_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

func TestRandomOperationsOnReopenedTableMatchModel(t *testing.T) {
	runReopenedScenarios(t, 1025)
}

func TestRandomOperationsOnDeferredTextWithCopiedVectorsMatchModel(t *testing.T) {
	runReopenedScenarios(t, 8)
}

func runReopenedScenarios(t *testing.T, dimension int) {
	seedCount := 4 * *seedMultiplier
	if isRaceEnabled() {
		seedCount /= 2
	}
	for seed := range seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				s := &scenario{
					generator:        generator{rand.New(rand.NewPCG(uint64(seed), 2)), 80, dimension, 16_000},
					storedCollection: newStoredCollection(), t: t, maxBatchSize: 40, log: []loggedBatch{{state: model{}}}, reopenInterval: 5,
				}
				s.config.Space, s.config.HistoryDuration = collection.Space(seed%3), time.Duration(seed%2)*10*time.Second
				s.config.SetMaxWholeReadBytes(1)
				s.runSteps(60)
			})
		})
	}
}

func TestDeferredMetadataCanLoseAllKeys(t *testing.T) {
	c, state, ctx := newStoredCollection(), model{}, t.Context()
	c.config.SetMaxWholeReadBytes(1)
	var batches [][]byte
	var expectedRows []table.Row
	for offset, field := range []record.Field{
		{Key: []byte("text"), Value: record.AppendStringValue(nil, make([]byte, 40<<10))},
		{Key: []byte("text"), Value: record.AppendNullValue(nil)},
		{Key: []byte("absent"), Value: record.AppendNullValue(nil)},
		{Key: []byte("rank"), Value: makeInt(1)},
	} {
		operand := record.Record{ID: []byte("a"), Vector: []float32{1}, Metadata: record.AppendMetadata(nil, []record.Field{field})}
		batches = append(batches, appendBatch(nil, record.OperationUpsert, nil, operand))
		state.writeRecord(record.OperationUpsert, operand, collection.Offset(offset))
		expectedRows = append(expectedRows, state["a"])
	}
	c.flushIndexed(t, batches[0])
	loaded := c.loadTable(t)
	requireNoError(t, loaded.ReopenSegments(ctx))
	for offset := 1; offset < len(batches); offset++ {
		requireNoError(t, loaded.ApplyBatches(ctx, collection.Offset(offset), batches[offset]))
		if offset == 2 { // The row's new source has no metadata.
			c.compactSegments(t, 0, 1, batches[1])
			requireNoError(t, loaded.ApplyManifest(ctx, &c.manifest))
		}
		rows, err := loaded.Get(ctx, &table.GetRequest{Limit: 1, Include: includeAll})
		if expected := table.AppendRow(nil, &expectedRows[offset]); err != nil || !bytes.Equal(rows, expected) {
			t.Fatalf("offset=%d: rows=%q, expected %q; error = %v", offset, rows, expected, err)
		}
	}
}

// Filters with many leaves read deferred metadata in one pass, and others ask its segment for each leaf.
func TestFiltersOfEverySizeOnDeferredMetadataMatchModel(t *testing.T) {
	for _, rowCount := range []int{100, 1100} { // The first segment is on the heap. The second is a file, with postings.
		g, c, state := generator{rand.New(rand.NewPCG(1, 2)), rowCount, 2, 0}, newStoredCollection(), model{}
		padding := makeOperand("", record.Field{Key: []byte("padding"), Value: makeString(strings.Repeat("x", 5000))})
		var added, updates []record.Record
		for row := range rowCount {
			operand := g.generateRecord(record.OperationAdd)
			operand.ID = fmt.Appendf(nil, "id-%d", row)
			if row%8 > 0 {
				operand = record.MergeRecord(&padding, &operand, nil)
			}
			added = append(added, operand)
			state.writeRecord(record.OperationAdd, operand, collection.Offset(row))
		}
		for range rowCount {
			updates = append(updates, g.generateRecord(record.OperationUpdate))
			state.writeRecord(record.OperationUpdate, updates[len(updates)-1], 0)
		}
		c.flushIndexed(t, appendBatch(nil, record.OperationAdd, nil, added...))
		loaded := c.loadTable(t)
		batch := appendBatch(nil, record.OperationUpdate, nil, updates...)
		requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), batch))
		for filterIndex := range 60 {
			var terms []*filter.Filter
			for range 1 + filterIndex%6 {
				terms = append(terms, filter.NewAnd(g.generateFilter(1), g.generateFilter(1)))
			}
			selector := table.Selector{Filter: filter.NewOr(terms...)}
			var expected table.Rows
			for _, row := range state.selectRows(c.config.Hashes, &selector) {
				row.Record = record.Record{ID: row.ID, Metadata: row.Metadata}
				expected = table.AppendRow(expected, &row)
			}
			// The limit also requires that the measured size is not too large.
			rows, err := loaded.Get(t.Context(), &table.GetRequest{
				Selector: selector, Limit: table.NoLimit, Include: table.IncludeMetadata, MaxResultBytes: len(expected),
			})
			if err != nil || !bytes.Equal(rows, expected) {
				t.Fatalf("row_count=%d filter_index=%d: %d rows differ from the expected %d; error = %v",
					rowCount, filterIndex, rows.CountRows(), expected.CountRows(), err)
			}
		}
	}
}
