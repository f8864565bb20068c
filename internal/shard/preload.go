package shard

import (
	"runtime"
	"slices"
)

// preloadGroupSize exceeds the cache misses that a core can have outstanding.
const preloadGroupSize = 64

// preloadCollections brings the collections of tasks into the CPU cache, and changes nothing. Among millions, a lookup is a chain of
// four misses. Taking each step for a group of tasks makes their misses overlap (journal/many-collections-memory.md).
func (t *collectionTable) preloadCollections(tasks []Task) {
	var buffer [preloadGroupSize]slot
	var sum uint64
	for group := range slices.Chunk(tasks, preloadGroupSize) {
		slots := buffer[:0]
		for index := range group {
			if found, exists := t.byID[group[index].ID]; exists {
				slots = append(slots, found)
			}
		}
		for _, index := range slots {
			c := t.getSlot(index)
			// One field of each cache line.
			sum += uint64(c.id[0]) + c.segmentBytes + c.queueKeys[queueDrain] + uint64(c.databaseIndex)
		}
		for _, index := range slots {
			c := t.getSlot(index)
			if sum += uint64(c.getDatabase().index); c.activity != nil {
				sum += uint64(c.activity.compactedCount)
			}
			if entries := c.getEncodedEntries(); len(entries) > 0 {
				sum += uint64(entries[0]) + uint64(entries[len(entries)-1])
			}
		}
	}
	runtime.KeepAlive(sum)
}
