package registry

import "github.com/nerola/logvec/internal/model/collection"

// minRemovedDimensionCount exceeds the deletions of one shard between a listing's read of the catalog and its descriptions.
const minRemovedDimensionCount = 1024

// removedDimensions has the dimensions of the latest removed collections. It is not stored, and Apply never reads it.
type removedDimensions struct{ current, previous map[collection.ID]int }

func (d *removedDimensions) addCollection(c *Collection) {
	if d.current == nil || len(d.current) == minRemovedDimensionCount {
		d.current, d.previous = map[collection.ID]int{}, d.current
	}
	d.current[c.ID] = int(c.Stored.Dimension)
}

// findLastDimension returns the dimension of a hidden or recently deleted collection, which may be 0.
func (r *Registry) findLastDimension(id collection.ID) (dimension int, isKnown bool) {
	if c := r.collections.findCollection(id); c != nil {
		return int(c.Stored.Dimension), true
	}
	if dimension, isKnown = r.removedDimensions.current[id]; !isKnown {
		dimension, isKnown = r.removedDimensions.previous[id]
	}
	return dimension, isKnown
}
