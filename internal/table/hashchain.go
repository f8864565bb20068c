package table

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

// hashChains is an insert-only multimap from a 64-bit hash to rows. One writer may insert while readers
// use earlier copies of the struct: an entry is complete before a bucket points to it, and growth
// allocates new arrays.
type hashChains struct {
	// buckets holds the index of each bucket's newest entry, plus one.
	buckets []atomic.Uint32
	// entries has a fixed length, of which entryCount are used.
	entries    []chainEntry
	entryCount int
}

type chainEntry struct {
	hash uint64
	row  uint32
	// older is the index of the bucket's previous entry, plus one.
	older uint32
}

func (c *hashChains) insertRow(hash uint64, row uint32) {
	if c.entryCount == len(c.entries) {
		c.reserveEntries(max(16, c.entryCount+c.entryCount/2))
	}
	bucket := &c.buckets[hash&uint64(len(c.buckets)-1)]
	c.entries[c.entryCount] = chainEntry{hash, row, bucket.Load()}
	c.entryCount++
	bucket.Store(uint32(c.entryCount))
}

// reserveEntries moves the entries to arrays with room for capacity, which is positive.
func (c *hashChains) reserveEntries(capacity int) {
	previous := c.entries[:c.entryCount]
	*c = hashChains{buckets: make([]atomic.Uint32, 1<<bits.Len(uint(capacity/2))), entries: make([]chainEntry, capacity)}
	for _, entry := range previous {
		c.insertRow(entry.hash, entry.row)
	}
}

// iterateRows yields the rows below rowCount that were inserted with hash, newest first.
func (c *hashChains) iterateRows(hash uint64, rowCount int) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if len(c.buckets) == 0 {
			return
		}
		for next := c.buckets[hash&uint64(len(c.buckets)-1)].Load(); next != 0; {
			entry := &c.entries[next-1]
			if entry.hash == hash && int(entry.row) < rowCount && !yield(entry.row) {
				return
			}
			next = entry.older
		}
	}
}

func (c *hashChains) getMemoryBytes() int { return 4*len(c.buckets) + 16*len(c.entries) }
