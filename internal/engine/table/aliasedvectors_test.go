package table_test

import (
	"bytes"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/wire"
)

// loadWithDamagedVector returns a table whose memtable aliases every vector, of which that of row is damaged.
func (c *mappedCollection) loadWithDamagedVector(t *testing.T, row int) *table.Table {
	loaded, entry := c.loadTable(t), c.manifest.Segments[0]
	requireNoError(t, loaded.ApplyBatches(t.Context(), loaded.GetOffset(), c.makeUpdates()))
	data, err := c.store.ReadRange(t.Context(), entry.Object, int64(entry.Position), int64(entry.Length), func([]byte) error { return nil })
	requireNoError(t, err)
	c.invertBlock(t, int64(bytes.Index(data, wire.CastToBytes(c.records[row].Vector))))
	return loaded
}

func TestSearchVerifiesOnlyTheAliasedVectorsThatItReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const damagedRow = 80
		c := newMappedCollection(t, 100, 1025, 4)
		loaded := c.loadWithDamagedVector(t, damagedRow)
		_, err := loaded.Search(t.Context(), &table.SearchRequest{Vectors: [][]float32{c.records[40].Vector}, ResultCount: 1})
		requireNoError(t, err)
		_, err = loaded.Search(t.Context(), &table.SearchRequest{Vectors: [][]float32{c.records[damagedRow].Vector}, ResultCount: 1})
		if !errors.Is(err, pagefault.ErrUnreadable) {
			t.Errorf("error = %v, expected ErrUnreadable", err)
		}
	})
}

func TestAppendVerifiesTheAliasedVectorsThatItEncodes(t *testing.T) {
	for name, rowCount := range map[string]int{"byte_codes": 63, "first_tiles": index.MinIndexedRowCount - 1, "next_tile": index.MinIndexedRowCount} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				c := newMappedCollection(t, rowCount, 1025, 4)
				loaded := c.loadWithDamagedVector(t, rowCount-30)
				addition := appendBatch(nil, record.OperationAdd, nil, record.Record{ID: []byte("added"), Vector: c.records[0].Vector})
				if err := loaded.ApplyBatches(t.Context(), loaded.GetOffset(), addition); !errors.Is(err, pagefault.ErrUnreadable) {
					t.Errorf("error = %v, expected ErrUnreadable", err)
				}
			})
		})
	}
}
