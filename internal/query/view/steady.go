package view

import (
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/collection"
)

const (
	// A small view is steadily queried for steadyDuration after a busyWindow with steadyQueryRate queries per second.
	steadyQueryRate = 2
	steadyDuration  = 10 * time.Second
	steadySlotCount = 4096
)

type steadySlot struct {
	id         collection.ID
	windowTime time.Time
}

func getSteadySlot(id collection.ID) uint64 { return xxhash.Sum64(id[:]) % steadySlotCount }

// IsSteadilyQueried reports whether a small collection is queried often enough to stay in memory.
func (c *Cache) IsSteadilyQueried(id collection.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	slot := &c.steadySlots[getSteadySlot(id)]
	return slot.id == id && time.Since(slot.windowTime) < steadyDuration
}
