package table

import (
	"hash/maphash"
	"iter"
	"math/bits"
	"sync/atomic"
)

// idSeed keeps clients from choosing IDs that collide, as they can for collection.HashRecordID.
var idSeed = maphash.MakeSeed()

// idTable is an insert-only, chained hash table from ID hashes to the rows of a memtable. One writer may
// insert while readers use copies of the struct, because an entry is complete before a bucket points to it.
type idTable struct {
	// buckets holds each bucket's newest row, plus one.
	buckets []atomic.Uint32
	// entries is indexed by row.
	entries []idEntry
}

type idEntry struct {
	// hash is the low half of the ID's hash with idSeed.
	hash uint32
	// older is the bucket's previous row, plus one.
	older uint32
}

// copyTable returns a table with the first rowCount entries, and room for rowCapacity.
func (t *idTable) copyTable(rowCount, rowCapacity int) idTable {
	copied := idTable{buckets: make([]atomic.Uint32, 1<<bits.Len(uint(rowCapacity-1))), entries: make([]idEntry, rowCapacity)}
	for row, entry := range t.entries[:rowCount] {
		copied.insertRow(uint64(entry.hash), uint32(row))
	}
	return copied
}

func (t *idTable) insertRow(hash uint64, row uint32) {
	bucket := &t.buckets[hash&uint64(len(t.buckets)-1)]
	t.entries[row] = idEntry{uint32(hash), bucket.Load()}
	bucket.Store(row + 1)
}

// iterateRows yields the rows below rowCount that may have an ID with hash, newest first.
func (t *idTable) iterateRows(hash uint64, rowCount int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for next := t.buckets[hash&uint64(len(t.buckets)-1)].Load(); next != 0; next = t.entries[next-1].older {
			if t.entries[next-1].hash == uint32(hash) && int(next) <= rowCount && !yield(next-1) {
				return
			}
		}
	}
}

func (t *idTable) getMemoryBytes() int { return 4*len(t.buckets) + 8*len(t.entries) }
