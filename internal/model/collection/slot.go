package collection

import (
	"math/bits"

	"github.com/cespare/xxhash/v2"
)

// HashSlot is a fixed range of the hashes of collection IDs, and the unit of ownership: all collections of a slot are
// in one data shard, and have the same query nodes. A fork has the slot of its source.
type HashSlot uint32

// minHashSlotCount gives each of 1,000 nodes eight slots on average. Stored IDs depend on it.
const minHashSlotCount = 8192

// CountHashSlots returns the slot count of a cluster that was founded with shardCount data shards. It is a multiple
// of shardCount, so no slot spans two of them.
func CountHashSlots(shardCount int) int {
	return (minHashSlotCount + shardCount - 1) / shardCount * shardCount
}

// GetHashSlot returns the slot of id among slotCount slots.
func (id ID) GetHashSlot(slotCount int) HashSlot {
	slot, _ := bits.Mul64(xxhash.Sum64(id[:]), uint64(slotCount))
	return HashSlot(slot)
}
