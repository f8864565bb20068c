package registry

import (
	"maps"

	"github.com/nerola/logvec/internal/model/collection"
)

// activeIndex holds the collections that have an Activity. Its size follows the traffic, so idle collections add
// no cache miss to a lookup in it (journal/decisions/many-collections-memory.md).
type activeIndex struct {
	byID      map[collection.ID]*Collection
	peakCount int
}

func (a *activeIndex) addCollection(c *Collection) {
	if a.byID == nil {
		a.byID = map[collection.ID]*Collection{}
	}
	a.byID[c.ID] = c
	a.peakCount = max(a.peakCount, len(a.byID))
}

// RemoveCollection also returns the memory of a burst, which a map would keep.
func (a *activeIndex) removeCollection(id collection.ID) {
	if delete(a.byID, id); len(a.byID) < a.peakCount/16 {
		a.byID, a.peakCount = maps.Collect(maps.All(a.byID)), len(a.byID)
	}
}
