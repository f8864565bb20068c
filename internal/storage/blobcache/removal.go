package blobcache

import (
	"maps"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// deletionMemory is how long the cache refuses ranges of a deleted blob. It exceeds the longest fetch.
const deletionMemory = 2 * sharedFetchTimeout

type deletedObject struct {
	object     collection.ObjectID
	deleteTime time.Time
}

func makeSegmentKey(entry *collection.Segment) rangeKey {
	return rangeKey{entry.Object, int64(entry.Position), int64(entry.Length)}
}

// removeKeyLocked removes an open file when it is closed.
func (c *Cache) removeKeyLocked(key rangeKey, isDeleted bool) {
	c.removeRangeLocked(key)
	if file := c.files[key]; file != nil {
		if file.isObsolete, file.isDeleted = true, file.isDeleted || isDeleted; file.referenceCount == 0 {
			c.removeSharedFileLocked(file)
		}
	}
}

// RemoveSegments erases segments that no manifest lists any more.
func (c *Cache) RemoveSegments(segments []collection.Segment) {
	for index := range segments {
		c.mutex.Lock()
		c.removeKeyLocked(makeSegmentKey(&segments[index]), false)
		c.mutex.Unlock()
	}
	c.eraseRemovedRanges()
}

// RemoveObject erases everything of a blob that was deleted from the object store, also what running fetches return later.
func (c *Cache) RemoveObject(object collection.ObjectID) {
	defer c.eraseRemovedRanges()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for len(c.deletionQueue) > 0 && now.Sub(c.deletionQueue[0].deleteTime) > deletionMemory {
		delete(c.deletedObjects, c.deletionQueue[0].object)
		c.deletionQueue = c.deletionQueue[1:]
	}
	c.deletedObjects[object], c.deletionQueue = struct{}{}, append(c.deletionQueue, deletedObject{object, now})
	for cached := range c.packs[object] {
		c.removeRangeLocked(rangeKey{object, cached.position, cached.length})
	}
	for key := range c.files {
		if key.object == object {
			c.removeKeyLocked(key, true)
		}
	}
}

// CountSegmentsByShard omits the shards of which the cache holds no segment.
func (c *Cache) CountSegmentsByShard() map[uint32]int {
	shards := map[uint32]int{}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key := range c.files {
		shards[key.object.Shard]++
	}
	for object, ranges := range c.packs {
		shards[object.Shard] += len(ranges)
	}
	return shards
}

// Sweep finds the cached segments of one shard that no manifest lists. It is not safe for concurrent use.
type Sweep struct {
	cache    *Cache
	unlisted map[rangeKey]struct{}
}

// BeginSweep must precede the scan of the shard's manifests. Segments that are cached later are kept.
func (c *Cache) BeginSweep(shard uint32) *Sweep {
	sweep := &Sweep{cache: c, unlisted: map[rangeKey]struct{}{}}
	var objects []collection.ObjectID
	c.mutex.Lock()
	for key := range c.files {
		if key.object.Shard == shard {
			sweep.unlisted[key] = struct{}{}
		}
	}
	for object := range c.packs {
		if object.Shard == shard {
			objects = append(objects, object)
		}
	}
	c.mutex.Unlock()
	for _, object := range objects {
		c.mutex.Lock()
		for cached := range c.packs[object] {
			sweep.unlisted[rangeKey{object, cached.position, cached.length}] = struct{}{}
		}
		c.mutex.Unlock()
	}
	return sweep
}

// IsEmpty reports whether FinishSweep would remove nothing.
func (s *Sweep) IsEmpty() bool { return len(s.unlisted) == 0 }

// KeepSegment marks a segment as listed, and reports whether the cache had it when the sweep began. It reports each segment once.
func (s *Sweep) KeepSegment(entry *collection.Segment) (isCached bool) {
	key := makeSegmentKey(entry)
	_, isCached = s.unlisted[key]
	delete(s.unlisted, key)
	return isCached
}

// KeepObjects marks all segments of objects as listed.
func (s *Sweep) KeepObjects(objects []collection.ObjectID) {
	isKept := make(map[collection.ObjectID]bool, len(objects))
	for _, object := range objects {
		isKept[object] = true
	}
	maps.DeleteFunc(s.unlisted, func(key rangeKey, _ struct{}) bool { return isKept[key.object] })
}

// FinishSweep erases the segments that were not marked.
func (s *Sweep) FinishSweep() {
	for key := range s.unlisted {
		s.cache.mutex.Lock()
		s.cache.removeKeyLocked(key, true)
		s.cache.mutex.Unlock()
	}
	s.cache.eraseRemovedRanges()
}
