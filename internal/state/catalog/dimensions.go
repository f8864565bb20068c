package catalog

import (
	"encoding/binary"
	"sync/atomic"

	"github.com/nerola/logvec/internal/engine/collection"
)

// dimensionCacheSize covers the collections that are in a burst at one time, in about 4 MiB.
const dimensionCacheSize = 1 << 17

// dimensionCache saves the data shard's read in a lookup by name. A dimension never changes once it is
// set, and proves that the data shard has created the collection, so an entry is never stale. Slots are
// direct-mapped; IDs are random.
type dimensionCache [dimensionCacheSize]atomic.Pointer[cachedDimension]

type cachedDimension struct {
	id        collection.ID
	dimension int
}

func (c *dimensionCache) getSlot(id collection.ID) *atomic.Pointer[cachedDimension] {
	return &c[binary.LittleEndian.Uint32(id[:])%dimensionCacheSize]
}

// getDimension returns 0 if the dimension is not cached.
func (c *dimensionCache) getDimension(id collection.ID) int {
	if cached := c.getSlot(id).Load(); cached != nil && cached.id == id {
		return cached.dimension
	}
	return 0
}

func (c *dimensionCache) storeDimension(id collection.ID, dimension int) {
	if dimension != 0 {
		c.getSlot(id).Store(&cachedDimension{id: id, dimension: dimension})
	}
}
