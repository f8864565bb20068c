package blobcache

import "github.com/nerola/logvec/internal/model/collection"

// A secondary copy is a segment that another node owns. It was read for a standby, a hedge or a failover, or its
// ownership has moved. Secondary copies are evicted before any other. The mark is not stored: a scan restores it.

// Occupancy divides the content of a Cache by ownership.
type Occupancy struct {
	// PrimaryBytes is all that is not a secondary copy.
	PrimaryBytes int64
	// OpenSecondaryBytes is the size of the secondary files that cannot be evicted, once they are fetched whole.
	OpenSecondaryBytes int64
	CapacityBytes      int64
}

// GetOccupancy returns the zero Occupancy for a cache without a directory.
func (c *Cache) GetOccupancy() Occupancy {
	if c.directory == "" {
		return Occupancy{}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	occupancy := Occupancy{PrimaryBytes: c.usedBytes - c.secondaryRangeBytes, CapacityBytes: c.capacityBytes}
	for _, file := range c.secondaryFiles {
		if occupancy.PrimaryBytes -= file.storedBytes; file.referenceCount > 0 {
			occupancy.OpenSecondaryBytes += file.getExpectedBytes()
		}
	}
	return occupancy
}

// SetSecondary sets whether a range or file is a secondary copy. It does nothing if the cache lacks it.
func (c *Cache) SetSecondary(object collection.ObjectID, position, length int64, isSecondary bool) {
	if c.directory == "" {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := rangeKey{object, position, length}
	c.setSecondaryRangeLocked(key, isSecondary && c.hasRangeLocked(key))
	if file := c.files[key]; file != nil && isSecondary {
		c.secondaryFiles[key] = file
	} else {
		delete(c.secondaryFiles, key)
	}
}

func (c *Cache) setSecondaryRangeLocked(key rangeKey, isSecondary bool) {
	switch _, wasSecondary := c.secondaryRanges[key]; {
	case isSecondary && !wasSecondary:
		c.secondaryRanges[key] = struct{}{}
		c.secondaryRangeBytes += key.length + rangeOverheadBytes
	case wasSecondary && !isSecondary:
		delete(c.secondaryRanges, key)
		c.secondaryRangeBytes -= key.length + rangeOverheadBytes
	}
}

// evictSecondaryLocked evicts the oldest closed secondary file, or else any secondary range. It returns false if there is none.
func (c *Cache) evictSecondaryLocked() bool {
	if file := findOldestClosedFile(c.secondaryFiles); file != nil {
		c.removeSharedFileLocked(file)
		return true
	}
	for key := range c.secondaryRanges {
		c.removeRangeLocked(key)
		return true
	}
	return false
}
