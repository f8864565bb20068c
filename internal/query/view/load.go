package view

import (
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/stages"
)

const (
	// A load costs one unit per loadUnitBytes, so that MaxLoadCount also bounds the memory of running loads.
	loadUnitBytes = 1 << 20
	// maxLoadCostDivisor caps the cost of one load, so that a large one does not stop small ones.
	maxLoadCostDivisor = 8
	loadQueueFactor    = 8
	loadQueueTimeout   = time.Second
	// A view is also large if its deltas and small segments exceed maxSmallLoadBytes, as after a backfill.
	maxSmallLoadBytes = 4 << 20
	// maxLargeLoadQueueLength holds the partitions of the largest collection four times for one tenant.
	maxLargeLoadQueueLength = 8192
	// loadTimeout ends a load that makes no progress. A load outlives the request that started it, so that a
	// partition that takes longer than one deadline is ready for a later request.
	loadTimeout = 2 * time.Minute
	// residentFractionDivisor is the share of a large segment that its index keeps in memory: about 250 of
	// 2,100 bytes per row at 384 dimensions.
	residentFractionDivisor = 8
	// A prefetch may displace protected views only up to smallPrefetchBytes.
	smallPrefetchBytes = 4 << 20
	prefetchRetryDelay = 10 * time.Second
	updateRetryDelay   = time.Second
	// maxSwapDelay is how long a view downloads flushed segments before it swaps to them. Until then its queries
	// read no object, but its mutable rows grow: by 240,000 rows at 30,000 records per second. The download is paced
	// for pacedDownloadDuration, because a burst would queue in front of the log reads that queries wait for.
	maxSwapDelay          = 8 * time.Second
	pacedDownloadDuration = 3 * time.Second
)

// loadPriority is the reason for a barrier. It limits what the barrier may load.
type loadPriority uint8

const (
	priorityQuery loadPriority = iota
	// priorityAssigned loads what a split or the placement map requires, before a query needs it.
	priorityAssigned
	priorityPrefetch
	priorityHedge
)

var errPrefetchSkipped = errors.New("prefetch exceeds its share of the memory budget")

// manifestLoad is a running ApplyManifest. A view has at most one.
type manifestLoad struct {
	manifest *collection.Manifest
	done     chan struct{}
	// A background load may keep segments that the manifest has dropped, so it cannot repair a failed read.
	isBackground bool
	// skipDownload makes a background load swap without further delay, because a request waits for it.
	skipDownload context.CancelFunc
	// tier and err are valid once done is closed.
	tier Tier
	err  error
}

// loadInterval is the latest time in which a barrier has waited for a load, in Unix nanoseconds.
type loadInterval struct{ startTime, endTime atomic.Int64 }

// endBarrierWait ends span, in which a request has waited since startTime for a barrier on another goroutine.
func (i *loadInterval) endBarrierWait(span stages.Span, startTime time.Time) {
	now := time.Now()
	loadTime := time.Duration(max(0, min(i.endTime.Load(), now.UnixNano())-max(i.startTime.Load(), startTime.UnixNano())))
	span.EndWithStages(stages.Durations{stages.Load: loadTime, stages.Log: max(0, now.Sub(startTime)-loadTime)})
}

func newLoadLimiter(scheduler *overload.Scheduler, tier Tier, maxLoadCount int) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: tier.String() + " loads", Capacity: maxLoadCount, YieldsProcessors: tier == TierCold,
		MaxQueueLength: loadQueueFactor * maxLoadCount, QueueTimeout: loadQueueTimeout,
	})
}

// newLargeLoadLimiter queues the loads of large views beyond the deadline of a request. One query can need hundreds,
// and each refusal would send it to the end of the queue.
func newLargeLoadLimiter(scheduler *overload.Scheduler, tier Tier, maxLoadCount int) *overload.Limiter {
	return scheduler.NewLimiter(overload.LimiterConfig{
		Name: tier.String() + " loads of large views", Capacity: maxLoadCount, YieldsProcessors: tier == TierCold,
		MaxQueueLength: maxLargeLoadQueueLength, QueueTimeout: loadTimeout / 2,
	})
}

func estimateMemoryBytes(segments []collection.Segment) (sizeBytes int64) {
	for index := range segments {
		if entry := &segments[index]; segment.IsSmall(entry) {
			sizeBytes += int64(entry.Length)
		} else {
			sizeBytes += int64(entry.Length) / residentFractionDivisor
		}
	}
	return sizeBytes
}

// admitPrefetch reports whether the view may load manifest without a query that needs it.
func (v *View) admitPrefetch(manifest *collection.Manifest, priority loadPriority) bool {
	cache, segments := v.cache, manifest.SelectSegments(v.key.Hashes)
	isLarge := hasLargeSegment(segments)
	// While queries wait for loads, a hedge would load their collections twice, and a prefetch would delay them.
	hasWaiters := cache.loadLimiters[TierCold].HasWaiters() ||
		estimateMemoryBytes(segments) > maxSmallLoadBytes && cache.largeLoadLimiters[TierCold].HasWaiters()
	if (isLarge && priority == priorityHedge) || (!isLarge && hasWaiters) {
		return false
	}
	cache.mutex.Lock()
	allowedBytes := max(cache.budgetBytes-cache.protected.sizeBytes, min(smallPrefetchBytes, cache.budgetBytes/probationDivisor))
	cache.mutex.Unlock()
	if estimateMemoryBytes(segments) <= allowedBytes && (!isLarge || v.hasDiskSpace(segments)) {
		return true
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.loadRetryTime = time.Now().Add(prefetchRetryDelay)
	return false
}

// loadManifest waits until rows has applied manifest or a later one.
func (v *View) loadManifest(ctx context.Context, rows *table.Table, manifest *collection.Manifest, priority loadPriority) (Tier, error) {
	defer stages.BeginSpan(ctx, stages.Load).End()
	v.awaitedLoad.endTime.Store(math.MaxInt64)
	v.awaitedLoad.startTime.Store(time.Now().UnixNano())
	defer func() { v.awaitedLoad.endTime.Store(time.Now().UnixNano()) }()
	for {
		load, isStarted := v.startLoad(rows, manifest, false)
		load.skipDownload()
		select {
		case <-load.done:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
		if isStarted || (load.err == nil && !load.isBackground && load.manifest.Version >= manifest.Version) {
			return load.tier, load.err
		}
	}
}

// updateManifest applies manifest in the background. If it cannot start yet, a later barrier repeats the call.
func (v *View) updateManifest(rows *table.Table, manifest *collection.Manifest) (isStarted bool) {
	v.mutex.Lock()
	isDelayed := time.Now().Before(v.loadRetryTime)
	v.mutex.Unlock()
	if !isDelayed && !v.skipsSegments(false) {
		_, isStarted = v.startLoad(rows, manifest, true)
	}
	return isStarted
}

// startLoad returns the running load, or else starts one.
func (v *View) startLoad(rows *table.Table, manifest *collection.Manifest, isBackground bool) (load *manifestLoad, isStarted bool) {
	v.mutex.Lock()
	if running := v.load; running != nil {
		v.mutex.Unlock()
		return running, false
	}
	downloadContext, skipDownload := context.WithTimeout(v.cache.ctx, maxSwapDelay)
	load = &manifestLoad{manifest: manifest, done: make(chan struct{}), skipDownload: skipDownload, isBackground: isBackground}
	v.load = load
	v.mutex.Unlock()

	if !v.startPinnedTask(func(ctx context.Context) {
		loadContext, cancel := context.WithTimeout(ctx, loadTimeout)
		defer cancel()
		var err error
		tier := TierCold
		applied, postponed := manifest, []collection.Segment(nil)
		if isBackground {
			applied, postponed = v.postponeMerges(rows, manifest)
		}
		if !isBackground {
			tier, err = v.applyNow(loadContext, rows, manifest)
		} else if err = v.downloadAndApply(downloadContext, rows, manifest, applied); err != nil && !v.hasStoreFailed(downloadContext, err) {
			// The table swaps without the whole download, and queries fetch the blocks that they lack.
			err = v.ConvertTableError(rows.ApplyManifest(loadContext, applied))
		}
		if err == nil {
			v.knownVersion.Store(uint64(manifest.Version))
			v.startDownload(manifest, postponed)
		}
		if err != nil && isBackground && ctx.Err() == nil && errcode.GetCode(err) != errcode.Truncated {
			v.cache.loadWarnings.Do(func() {
				v.cache.config.Logger.Warn("background load of a manifest failed", "collection_id", v.key.Collection.ID, "version", manifest.Version, "error", err)
			})
		}
		v.finishLoad(load, tier, err)
	}) {
		v.finishLoad(load, 0, errcode.Errorf(errcode.Unavailable, "query node is shutting down"))
	}
	return load, true
}

// hasStoreFailed reports whether err, from a download with ctx, is an outage of the object store. The view then keeps its
// present rows, because queries could not fetch the blocks that the download lacks.
func (v *View) hasStoreFailed(ctx context.Context, err error) bool {
	isLocal := errors.Is(err, table.ErrClosed) || errors.Is(err, pagefault.ErrUnreadable)
	return err != nil && !isLocal && (v.cache.config.Blobs.IsStoreStalled() || ctx.Err() == nil && errcode.GetCode(err) == errcode.Unavailable)
}

// downloadAndApply applies applied, an equivalent of manifest, once its new segments are on the disk.
func (v *View) downloadAndApply(ctx context.Context, rows *table.Table, manifest, applied *collection.Manifest) error {
	// Until its first split has ended, one node gets the whole of a bulk load, for a shorter time than the pacer needs to adapt.
	if manifest.PartitionBits == 0 || len(segment.FindSharedObjects(manifest.Segments)) > 0 {
		return rows.PrefetchAndApplyManifest(ctx, applied)
	}
	pacedContext, cancel := context.WithTimeout(v.cache.config.Blobs.WithPacing(ctx), pacedDownloadDuration)
	defer cancel()
	if err := rows.PrefetchAndApplyManifest(pacedContext, applied); err == nil || pacedContext.Err() == nil || ctx.Err() != nil {
		return err
	}
	return rows.PrefetchAndApplyManifest(ctx, applied)
}

func (v *View) finishLoad(load *manifestLoad, tier Tier, err error) {
	load.skipDownload()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if err != nil {
		v.loadRetryTime = time.Now().Add(updateRetryDelay)
		v.seenVersion.Store(0)
	}
	v.load, load.tier, load.err = nil, tier, err
	close(load.done)
}

// findLoadTier returns TierDisk if the disk cache has all of segments that a table at cursor lacks, and otherwise TierCold.
func (v *View) findLoadTier(segments []collection.Segment, cursor collection.Offset) Tier {
	for _, entry := range segments {
		if entry.Offsets.End > cursor && !v.cache.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)) {
			return TierCold
		}
	}
	return TierDisk
}

// applyNow applies a manifest that a request waits for. Each tier has its own limiter, so that a load from
// the disk cache does not wait behind the object store.
func (v *View) applyNow(ctx context.Context, rows *table.Table, manifest *collection.Manifest) (Tier, error) {
	config := &v.cache.config
	segments := manifest.SelectSegments(v.key.Hashes)
	tier := v.findLoadTier(segments, rows.GetOffset())
	sizeBytes := estimateMemoryBytes(segments)
	cost := 1 + min(int(sizeBytes/loadUnitBytes), config.MaxLoadCount/maxLoadCostDivisor)
	limiter := v.cache.loadLimiters[tier]
	if v.key.Hashes.Bits > 0 || hasLargeSegment(segments) || sizeBytes > maxSmallLoadBytes {
		limiter = v.cache.largeLoadLimiters[tier]
	}
	release, err := limiter.AcquireCapacity(ctx, v.key.Collection.Tenant, cost)
	if err != nil {
		return tier, err
	}
	defer release()
	v.reservedBytes.Store(sizeBytes)
	defer v.reservedBytes.Store(0)
	v.updateCharge(0)
	if v.hasRetiredFiles.Load() {
		err := rows.ReopenSegments(ctx)
		if v.hasRetiredFiles.Store(false); err != nil {
			return tier, v.discardForRetry(err.Error())
		}
	}
	return tier, v.ConvertTableError(rows.ApplyManifest(ctx, manifest))
}
