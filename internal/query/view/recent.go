package view

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// ListRecentKeys returns the keys of the loaded root views that were used within maxAge and that isIncluded accepts, with the
// most recently used first.
func (c *Cache) ListRecentKeys(maxAge time.Duration, isIncluded func(collection.ID) bool) []Key {
	type use struct {
		view *View
		time time.Time
	}
	var uses []use
	startTime := time.Now().Add(-maxAge)
	c.mutex.Lock()
	for _, view := range c.rootViews {
		if view.lastUseTime.After(startTime) {
			uses = append(uses, use{view, view.lastUseTime})
		}
	}
	c.mutex.Unlock()
	uses = slices.DeleteFunc(uses, func(last use) bool { return !isIncluded(last.view.key.Collection.ID) })
	slices.SortFunc(uses, func(left, right use) int { return right.time.Compare(left.time) })
	keys := make([]Key, len(uses))
	for index, last := range uses {
		keys[index] = last.view.key
	}
	return keys
}
