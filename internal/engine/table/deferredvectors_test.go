package table_test

import (
	"bytes"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// loadWithDamagedVector returns a table whose memtable defers every vector, of which that of row is damaged.
func (c *mappedCollection) loadWithDamagedVector(t *testing.T, row int) *table.Table {
	loaded := c.loadTable(t)
	requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), c.makeUpdates()))
	c.invertBlock(t, int64(bytes.Index(c.segmentBytes, wire.CastToBytes(c.records[row].Vector))))
	return loaded
}

// requireNearestRow requires that a search for the vector of row returns that vector and its ID.
func (c *mappedCollection) requireNearestRow(t *testing.T, source *table.Table, row int) {
	t.Helper()
	stored := c.records[row]
	request := table.SearchRequest{Vectors: [][]float32{stored.Vector}, ResultCount: 1, Include: table.IncludeVector}
	lists, err := source.Search(t.Context(), &request)
	requireNoError(t, err)
	expected := table.Row{
		Record: record.Record{ID: stored.ID, Vector: stored.Vector}, InsertionOffset: collection.Offset(row),
		HasRankingDistance: true,
	}
	if !bytes.Equal(lists[0], table.AppendRow(nil, &expected)) {
		t.Errorf("the search for the vector of row=%d did not return it", row)
	}
}

func TestSearchVerifiesOnlyTheDeferredVectorsThatItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damagedRow = 80
		c := newMappedCollection(t, 100, 1025, 4)
		loaded := c.loadWithDamagedVector(t, damagedRow)
		for _, row := range []int{40, damagedRow} {
			c.requireNearestRow(t, loaded, row)
			if readCount := c.objects.readCount.Load(); (readCount > 0) != (row == damagedRow) {
				t.Errorf("row=%d: read_count=%d with damaged_row=%d", row, readCount, damagedRow)
			}
		}
	})
}

// At these row counts, an append computes the codes of earlier rows.
func TestDamageBeforeAnAppendHidesNoDeferredVector(t *testing.T) {
	for name, rowCount := range map[string]int{"byte_codes": 63, "first_tiles": index.MinIndexedRowCount - 1, "next_tile": index.MinIndexedRowCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newMappedCollection(t, rowCount, 1025, 4)
				loaded := c.loadWithDamagedVector(t, rowCount-30)
				addition := appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte("added"), Vector: c.records[0].Vector})
				requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), addition))
				c.requireNearestRow(t, loaded, rowCount-30)
			})
		})
	}
}
