package view

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// maxIdleDuration bounds how long an unused view keeps deleted records, or a partition that moved to
	// another node, in memory.
	maxIdleDuration = time.Hour
	sweepBatchSize  = 1024
	// maxObsoleteIdleDuration is how long an unused view that will not apply a newer manifest keeps deleted blobs.
	maxObsoleteIdleDuration = 5 * time.Second
)

func (c *Cache) runSweeper(ctx context.Context) {
	clock.RunPeriodically(ctx, c.config.SweepInterval, func(ctx context.Context) {
		c.pushed.RemoveExpired()
		c.sweepViews(ctx)
	})
}

// ReleaseFiles closes the files that the disk cache should erase or evict. Call it periodically.
func (c *Cache) ReleaseFiles() {
	c.releaseStandbys()
	c.releaseObsoleteSegments()
}

// releaseObsoleteSegments makes unused views close the segments that their manifest has dropped. These may hold
// deleted records, and the disk cache cannot erase an open file. A view in use learns of the manifest by itself.
func (c *Cache) releaseObsoleteSegments() {
	c.mutex.Lock()
	idleDurations := make(map[*View]time.Duration, len(c.mappedViews))
	for view := range c.mappedViews {
		idleDurations[view] = time.Since(view.lastUseTime)
	}
	c.mutex.Unlock()
	for view, idleDuration := range idleDurations {
		switch rows := view.table.Load(); {
		case rows == nil || !rows.HasObsoleteSegment():
		case view.GetLastState().PartitionBits <= view.key.Hashes.Bits && !view.isSecondary():
			view.startRefresh()
		case idleDuration >= maxObsoleteIdleDuration && rows.HasDeletedSegment():
			c.discardView(view)
		}
	}
}

// ReleaseLargeViews removes the unused partitions and views of large segments for which shouldRelease returns true.
// shouldRelease must not call the Cache.
func (c *Cache) ReleaseLargeViews(shouldRelease func(key Key, idleDuration time.Duration) bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	for view := range c.mappedViews {
		if view.pinCount == 0 && shouldRelease(view.key, now.Sub(view.lastUseTime)) {
			c.removeLocked(view)
		}
	}
}

// sweepViews removes the views of deleted collections. A view that was used during the last interval is
// skipped, because its own barrier detects a deletion. The work is proportional to the cache, not to the cluster.
func (c *Cache) sweepViews(ctx context.Context) {
	for keys := range slices.Chunk(c.collectIdleKeys(), sweepBatchSize) {
		references := make([]collection.Reference, len(keys))
		for index, key := range keys {
			references[index] = key.Collection
		}
		descriptions, err := c.config.Shards.DescribeCollections(ctx, references)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			c.config.Logger.Warn("check for deleted collections failed", "view_count", len(keys), "error", err)
			continue
		}
		for index, description := range descriptions {
			if !description.Exists {
				c.RemoveView(keys[index])
			}
		}
	}
}

// collectIdleKeys removes the views that were unused for maxIdleDuration, and returns the keys of the
// others that were unused for one interval.
func (c *Cache) collectIdleKeys() []Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	var keys []Key
	for key, view := range c.views {
		if idleDuration := now.Sub(view.lastUseTime); idleDuration >= maxIdleDuration {
			c.removeLocked(view)
		} else if idleDuration >= c.config.SweepInterval {
			keys = append(keys, key)
		}
	}
	return keys
}
