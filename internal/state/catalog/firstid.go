package catalog

import (
	"context"
	"sync"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/tenant"
)

// maxCachedFirstIDs bounds a firstIDCache to about 10 MiB.
const maxCachedFirstIDs = 1 << 17

// firstIDCache has results of Collection.GetFirstID, which never change. When it is full, it starts again.
type firstIDCache struct {
	mutex    sync.RWMutex // guards firstIDs
	firstIDs map[collection.ID]collection.ID
}

func (c *firstIDCache) getFirstID(id collection.ID) (_ collection.ID, isCached bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	firstID, isCached := c.firstIDs[id]
	return firstID, isCached
}

func (c *firstIDCache) storeFirstID(id, firstID collection.ID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.firstIDs == nil || len(c.firstIDs) >= maxCachedFirstIDs {
		c.firstIDs = map[collection.ID]collection.ID{}
	}
	c.firstIDs[id] = firstID
}

// HasFirstID reports whether id belongs to the collection firstID, before or after any of its undeletes. It may be true for
// a deleted collection, and usually needs no read.
func (c *Client) HasFirstID(ctx context.Context, owner *tenant.Tenant, database string, id, firstID collection.ID) (bool, error) {
	if slotCount := collection.CountHashSlots(c.log.GetShardCount()); id.GetHashSlot(slotCount) != firstID.GetHashSlot(slotCount) {
		return false, nil
	}
	if cached, isCached := c.firstIDs.getFirstID(id); isCached {
		return cached == firstID, nil
	}
	found, err := c.GetCollectionByID(ctx, owner, database, id)
	if err != nil {
		return false, ignoreNotFound(err)
	}
	c.firstIDs.storeFirstID(id, found.GetFirstID())
	return found.GetFirstID() == firstID, nil
}
