package view

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// A split is local to a node. The parent view keeps answering from the log alone, while the node opens the
// new partitions from its own disk. No query waits for a download (journal/measurements/bulk-load-latency.md).

const (
	// The parent cannot use new segments, so its mutable rows grow. It is released after splitTimeout, or
	// after maxSplitRecordCount more records, which take 3.5 GB over all nodes at 384 dimensions.
	splitTimeout        = 2 * time.Minute
	maxSplitRecordCount = 1_500_000
	splitPollInterval   = 250 * time.Millisecond
	splitRetryDelay     = time.Second
	// Partitions have caught up when one round of log reads takes less than caughtUpRoundDuration. The limit
	// grows by that much with each round, for networks that are slower.
	caughtUpRoundDuration = 25 * time.Millisecond
	// A collection that is leaving may fill Config.MemoryBytes / leavingMemoryDivisor with mutable rows.
	leavingMemoryDivisor  = 2
	maxPartitionLoadCount = 8
)

// ListPartitions returns the keys of width partitionBits within k.
func (k Key) ListPartitions(partitionBits uint8) []Key {
	shift := partitionBits - min(partitionBits, k.Hashes.Bits)
	keys := make([]Key, 1<<shift)
	for index := range keys {
		keys[index] = Key{k.Collection, collection.HashRange{Prefix: k.Hashes.Prefix<<shift + uint32(index), Bits: k.Hashes.Bits + shift}}
	}
	return keys
}

// FindServingKey returns the key of a loaded parent of at least minBits that still answers for key, or else key.
func (c *Cache) FindServingKey(key Key, minBits uint8) Key {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for bits := minBits; bits < key.Hashes.Bits; bits++ {
		parent := Key{key.Collection, collection.HashRange{Prefix: key.Hashes.Prefix >> (key.Hashes.Bits - bits), Bits: bits}}
		if view := c.views[parent]; view != nil && view.IsServing() {
			return parent
		}
	}
	return key
}

// IsServing reports whether the view has finished loading, and answers for its hash range.
func (v *View) IsServing() bool { return !v.isRetired.Load() && v.GetLastState().Table != nil }

// IsWarm reports whether loaded views cover the partitions of key.
func (c *Cache) IsWarm(key Key, partitionBits uint8) bool {
	for _, partition := range key.ListPartitions(partitionBits) {
		partition = c.FindServingKey(partition, 0)
		c.mutex.Lock()
		view := c.views[partition]
		c.mutex.Unlock()
		if view == nil || !view.IsServing() {
			return false
		}
	}
	return true
}

// skipsSegments reports whether a root view keeps new rows in memory until its collection has moved.
func (v *View) skipsSegments(isSplit bool) bool {
	config, rows := &v.cache.config, v.table.Load()
	return v.key.Hashes.Bits == 0 && config.IsLeaving != nil && config.IsLeaving(v.key.Collection.ID, isSplit) &&
		rows != nil && rows.GetMemoryBytes() < config.MemoryBytes/leavingMemoryDivisor
}

// IsSplitting reports whether the root view of a collection is opening its partitions.
func (c *Cache) IsSplitting(id collection.ID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.rootViews[id]
	return view != nil && view.isSplitting.Load() && !view.isRetired.Load()
}

// startSplit replaces the view with its partitions in the background. A copy of another node's view is left to expire.
func (v *View) startSplit() {
	if v.isSplitting.Load() || v.isSecondary() || v.skipsSegments(true) || v.isSplitting.Swap(true) {
		return
	}
	v.startPinnedTask(func(ctx context.Context) {
		if err := v.loadSplitPartitions(ctx); err != nil && ctx.Err() == nil {
			v.cache.config.Logger.Warn("switching to partitions that are not loaded", "collection_id", v.key.Collection.ID, "error", err)
		}
		v.retireView()
	})
}

// retireView makes the view's partitions answer instead of its table.
func (v *View) retireView() {
	if v.isRetired.Store(true); v.key.Hashes.Bits > 0 {
		v.cache.discardView(v)
	}
}

// loadSplitPartitions repeats a load that fails before splitTimeout, or while the object store is stalled. The parent still
// answers then, and its partitions could not.
func (v *View) loadSplitPartitions(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	endOffset := v.GetLastState().HeadOffset + maxSplitRecordCount
	v.cache.StartTask(func(context.Context) {
		defer cancel()
		for v.HasTable() && v.GetLastState().HeadOffset < endOffset && clock.SleepFor(ctx, splitPollInterval) {
		}
	})
	for {
		loadContext, cancelLoad := context.WithTimeout(ctx, splitTimeout)
		_, err := v.cache.LoadPartitions(loadContext, v.key, v.GetLastState().PartitionBits)
		isFinal := err == nil || loadContext.Err() != nil && !v.cache.config.Blobs.IsStoreStalled() || errcode.GetCode(err) == errcode.NotFound
		if cancelLoad(); isFinal || !clock.SleepFor(ctx, splitRetryDelay) {
			return err
		}
	}
}

// LoadPartitions returns once the partitions of key are in memory, downloaded, and close to the head of the log.
// During a bulk load, each round folds what was written during the previous one. It returns the head offset.
func (c *Cache) LoadPartitions(ctx context.Context, key Key, partitionBits uint8) (collection.Offset, error) {
	var views []*View
	for _, partition := range key.ListPartitions(partitionBits) {
		view := c.AcquireView(partition)
		defer view.releaseUsed()
		views = append(views, view)
	}
	for maxDuration := caughtUpRoundDuration; ; maxDuration += caughtUpRoundDuration {
		startTime := time.Now()
		var loads errgroup.Group
		loads.SetLimit(maxPartitionLoadCount)
		for _, view := range views {
			loads.Go(func() error { return view.loadAndDownload(ctx) })
		}
		if err := loads.Wait(); err != nil || time.Since(startTime) < maxDuration {
			return views[0].GetLastState().HeadOffset, err
		}
	}
}

// releaseUsed is Release after a long use, from whose end the view is idle.
func (v *View) releaseUsed() {
	v.cache.mutex.Lock()
	v.lastUseTime = time.Now()
	v.cache.mutex.Unlock()
	v.Release()
}

func (v *View) loadAndDownload(ctx context.Context) error {
	state, err := v.refreshAtPriority(ctx, priorityAssigned)
	if err != nil {
		return err
	}
	if state.Table == nil {
		return v.NewSplitError(&state)
	}
	// Without the download the view still answers, but only while the object store does.
	if err := state.Table.Prefetch(ctx); v.hasStoreFailed(ctx, err) {
		return err
	}
	return ctx.Err()
}

// NewSplitError returns the errcode.Fenced for a state of the view that has no table.
func (v *View) NewSplitError(state *State) error {
	return errcode.Errorf(errcode.Fenced, "partition %+v of collection %v was split: partition_bits=%d", v.key.Hashes, v.key.Collection.ID, state.PartitionBits)
}
