package table

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	// segmentIdleTime exceeds the interval between the flushes of a written collection at the default flush age.
	segmentIdleTime = 75 * time.Second
	// maxCachedSegmentCount covers 100 partitions, and stays far below the limits on mappings and open files.
	maxCachedSegmentCount = 2048
)

// SegmentCache keeps the segments open against which flushes resolve their IDs. Opening a segment verifies all
// its IDs, so without the cache each flush costs as much as the collection is large. The zero value is
// empty, and nil caches nothing. It is safe for concurrent use.
type SegmentCache struct {
	mutex    sync.Mutex // guards segments
	segments map[segmentKey]cachedSegment
}

type segmentKey struct {
	object   collection.ObjectID
	position uint64
}

type cachedSegment struct {
	*openSegment
	lastUseTime time.Time
}

// acquireSegment returns the segment of entry with a new reference, or nil.
func (c *SegmentCache) acquireSegment(entry *collection.Segment) *openSegment {
	if c == nil {
		return nil
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := segmentKey{entry.Object, entry.Position}
	cached, isFound := c.segments[key]
	if !isFound || !cached.retainReference() {
		return nil
	}
	c.segments[key] = cachedSegment{cached.openSegment, time.Now()}
	return cached.openSegment
}

// addSegment adds a reference to a mapped segment, unless the cache is full or has it.
func (c *SegmentCache) addSegment(s *openSegment) {
	if c == nil || s.file == nil {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := segmentKey{s.entry.Object, s.entry.Position}
	if _, isFound := c.segments[key]; !isFound && len(c.segments) < maxCachedSegmentCount && s.retainReference() {
		if c.segments == nil {
			c.segments = map[segmentKey]cachedSegment{}
		}
		c.segments[key] = cachedSegment{s, time.Now()}
	}
}

// PreloadSegments opens the mapped indexed segments of entries that the cache lacks, in parallel, and fetches
// their columns. It ignores failures, which the Compact that needs the segment reports.
func (c *SegmentCache) PreloadSegments(ctx context.Context, fetcher Fetcher, entries []collection.Segment, columns segment.Columns) {
	var group errgroup.Group
	group.SetLimit(maxConcurrentLoads)
	for index := range entries {
		entry := &entries[index]
		if entry.Kind != collection.SegmentIndexed || entry.Length <= maxWholeLookupBytes {
			continue
		}
		if s := c.acquireSegment(entry); s != nil {
			s.releaseReference()
			continue
		}
		group.Go(func() (err error) {
			defer pagefault.Recover(pagefault.Enable(), &err)
			s, err := openIndexed(ctx, &Config{Fetcher: fetcher}, entry, true)
			if err != nil {
				return err
			}
			defer s.releaseReference()
			if err = s.FetchColumns(ctx, columns); err == nil {
				c.addSegment(s)
			}
			return err
		})
	}
	_ = group.Wait()
}

// ReleaseIdleSegments closes the segments that no recent flush has used, or that a merge has replaced. Call it periodically.
func (c *SegmentCache) ReleaseIdleSegments() { c.releaseUnusedSince(time.Now().Add(-segmentIdleTime)) }

// Close releases every segment.
func (c *SegmentCache) Close() { c.releaseUnusedSince(time.Now()) }

func (c *SegmentCache) releaseUnusedSince(cutoff time.Time) {
	var released []part
	c.mutex.Lock()
	for key, cached := range c.segments {
		if !cached.lastUseTime.After(cutoff) || cached.isObsolete() {
			released = append(released, part{segment: cached.openSegment})
			delete(c.segments, key)
		}
	}
	c.mutex.Unlock()
	releaseSegments(released)
}
