package catalog

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// dimensionCacheSize, in 8 MiB, keeps the collections of a node's tenants between their bursts.
	dimensionCacheSize = 1 << 20
	dimensionMask      = 1<<15 - 1
)

// dimensionCache saves the data shard's read in a lookup by name. A dimension never changes once it is
// set, and proves that the data shard has created the collection, so an entry is never stale. Slots are
// direct-mapped, and hold the dimension with 49 more bits of the ID. The server chooses IDs at random.
type dimensionCache [dimensionCacheSize]atomic.Uint64

func (c *dimensionCache) getSlot(id collection.ID) (slot *atomic.Uint64, tag uint64) {
	return &c[binary.LittleEndian.Uint32(id[:])%dimensionCacheSize], binary.LittleEndian.Uint64(id[8:]) &^ dimensionMask
}

// getDimension returns 0 if the dimension is not cached.
func (c *dimensionCache) getDimension(id collection.ID) int {
	slot, tag := c.getSlot(id)
	if cached := slot.Load(); cached&^dimensionMask == tag {
		return int(cached & dimensionMask)
	}
	return 0
}

func (c *dimensionCache) storeDimension(id collection.ID, dimension int) {
	if slot, tag := c.getSlot(id); dimension != 0 && dimension <= dimensionMask {
		slot.Store(tag | uint64(dimension))
	}
}
