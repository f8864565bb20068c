package catalog

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// dimensionCacheSize, in 8 MiB, keeps the collections of a node's tenants between their bursts.
	dimensionCacheSize = 1 << 20
	dimensionMask      = 1<<15 - 1
)

// dimensionCache saves the data shard's read in a lookup by name. Within one history a dimension never changes
// once it is set, and proves that the data shard has created the collection. Slots are direct-mapped, and hold the
// dimension with 49 more bits of the ID and the history. The server chooses IDs at random. A nil history is unknown,
// and bypasses the cache.
type dimensionCache [dimensionCacheSize]atomic.Uint64

func (c *dimensionCache) getSlot(id collection.ID, history statemachine.HistoryNumber) (slot *atomic.Uint64, tag uint64) {
	tag = binary.LittleEndian.Uint64(id[8:])&^dimensionMask + uint64(history)*(dimensionMask+1)
	return &c[binary.LittleEndian.Uint32(id[:])%dimensionCacheSize], tag
}

// getDimension returns 0 if the dimension is not cached.
func (c *dimensionCache) getDimension(id collection.ID, history *statemachine.HistoryNumber) int {
	if history == nil {
		return 0
	}
	slot, tag := c.getSlot(id, *history)
	if cached := slot.Load(); cached&^dimensionMask == tag {
		return int(cached & dimensionMask)
	}
	return 0
}

func (c *dimensionCache) storeDimension(id collection.ID, history *statemachine.HistoryNumber, dimension int) {
	if history != nil && dimension != 0 && dimension <= dimensionMask {
		slot, tag := c.getSlot(id, *history)
		slot.Store(tag | uint64(dimension))
	}
}
