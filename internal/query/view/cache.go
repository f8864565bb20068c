// Package view keeps the tables of recently used collections and partitions in memory, and brings one up
// to date with the log before it is read.
//
// Invariants:
//  1. Synchronize returns only after a read barrier that was sent after the call began.
//  2. A view is keyed by tenant, database and collection ID, and every barrier carries all three. A request
//     that names another tenant therefore shares neither a table nor a barrier with the collection's owner.
//  3. A table holds exactly the log prefix [0, offset). A truncated log, a missing object or a bad checksum
//     makes the view resolve the manifest again, or fail. A view that is not a prefix of the log is discarded.
//  4. Views exceed the memory budget only while they are in use, or during RetainFor.
//  5. An idle view has no goroutine, and no timer after RetainFor has ended.
package view

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/lazy"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/push"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// viewOverheadBytes covers a View, its key and its map entry.
	viewOverheadBytes = 768
	// probationDivisor gives views that were used at most once a tenth of the budget, as in S3-FIFO.
	probationDivisor = 10
	maxUseCount      = 3
	// A view is busy if it gets busyQueryRate queries per second for busyWindow. A view of
	// slowReloadBytes or more is busy at any rate above one query per maxBusyInterval.
	busyWindow      = 2 * time.Second
	busyQueryRate   = 10
	slowReloadBytes = 16 << 20
	maxBusyInterval = 30 * time.Second
	// A view whose collection gets more than maxStandbyWriteRate records per second is not busy: a standby
	// would double the log reads and the downloads of a bulk load.
	maxStandbyWriteRate = 4000
)

// Config holds the dependencies and limits of a Cache. Only Registerer may be zero.
type Config struct {
	Shards    *shardclient.Client
	Blobs     *blobcache.Cache
	Searcher  *index.Searcher
	Scheduler *overload.Scheduler
	// HasLocalFollower, if not nil, reports whether this machine has a replica of a collection's shard that does not lead it.
	HasLocalFollower func(collection.ID) bool
	// IsOwner reports whether this node is the first choice for a collection or a partition.
	IsOwner func(collection.ID, collection.HashRange) bool
	// IsPartial, if not nil, reports whether this node is the partial standby of a partition.
	IsPartial func(collection.ID, collection.HashRange) bool
	// IsLeaving, if not nil, reports whether a collection will soon move to other nodes, so that its segments are not worth a download.
	IsLeaving   func(id collection.ID, isSplit bool) bool
	MemoryBytes int64
	// MaxLoadCount bounds the concurrent loads of small collections from each tier.
	MaxLoadCount int
	// SweepInterval is the period of the check for deleted collections.
	SweepInterval time.Duration
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Cache holds views within a memory budget. A new view enters the probation queue, and moves to the
// protected queue only if it is queried again before it reaches the front. A scan over many collections, or
// a prefetch, therefore evicts only other views on probation.
type Cache struct {
	barrierWaiter lazy.Waiter
	config        Config
	loadLimiters  [TierCount]*overload.Limiter
	// largeLoadLimiters replace loadLimiters for large views.
	largeLoadLimiters [TierCount]*overload.Limiter
	// coldFoldLimiter replaces foldLimiter for a fold that loads from the object store, so that an outage stops no other fold.
	foldLimiter, coldFoldLimiter *foldLimiter
	// A paced download takes one of pacedDownloadSlots, so that one that queries need does not wait behind it.
	downloadSlots, pacedDownloadSlots chan struct{}
	pushed                            push.Buffer
	loadWarnings                      rate.Sometimes
	evictionCount                     prometheus.Counter
	pushedCount                       prometheus.Counter
	ctx                               context.Context
	cancel                            context.CancelFunc
	goroutines                        sync.WaitGroup

	mutex                sync.Mutex // guards the fields below and every residency, and orders new goroutines before Close
	views                map[Key]*View
	probation, protected viewQueue
	// mappedViews are the partitions, and the other views with open files, which the disk cache cannot evict.
	mappedViews map[*View]struct{}
	// rootViews holds the root views that have created a table, and so have passed the check of their tenant.
	rootViews map[collection.ID]*View
	// budgetBytes is at most config.MemoryBytes.
	budgetBytes int64
	// pinnedBytes is the sum of chargedBytes of the pinned views. indexBytes is what TryReserveIndexMemory has reserved.
	pinnedBytes, indexBytes int64
	heapSamples             heapSamples
}

// residency is the part of a View that the Cache's mutex guards.
type residency struct {
	// queue is nil once the view is removed from the cache.
	queue          *viewQueue
	previous, next *View
	chargedBytes   int64
	pinCount       int
	// retentionEndTime is set by RetainFor.
	retentionEndTime time.Time
	// useCount is -1 until the first query, so that a prefetch followed by one query counts as one use.
	useCount          int8
	lastUseTime       time.Time
	windowStartTime   time.Time
	windowQueryCount  int
	windowStartOffset collection.Offset
}

// NewCache returns an empty cache.
func NewCache(config Config) *Cache {
	metrics := promauto.With(config.Registerer)
	cache := &Cache{
		config: config, views: map[Key]*View{}, mappedViews: map[*View]struct{}{},
		rootViews: map[collection.ID]*View{}, budgetBytes: config.MemoryBytes,
		loadWarnings:       rate.Sometimes{Interval: time.Second},
		downloadSlots:      make(chan struct{}, maxDownloadCount),
		pacedDownloadSlots: make(chan struct{}, maxDownloadCount),
		pushedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "logvec_query_pushed_batches_total", Help: "Batches of a bulk load that partitions took from a gateway instead of the log.",
		}),
		evictionCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "logvec_query_view_evictions_total", Help: "Views evicted to stay within the memory budget.",
		}),
	}
	cache.ctx, cache.cancel = context.WithCancel(context.Background())
	for _, tier := range []Tier{TierDisk, TierCold} {
		cache.loadLimiters[tier] = newLoadLimiter(config.Scheduler, tier, config.MaxLoadCount)
		cache.largeLoadLimiters[tier] = newLargeLoadLimiter(config.Scheduler, tier, config.MaxLoadCount)
	}
	cache.foldLimiter = newFoldLimiter(config.Scheduler, "large folds", config.MemoryBytes)
	cache.coldFoldLimiter = newFoldLimiter(config.Scheduler, "large folds of cold views", config.MemoryBytes)
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_query_views", Help: "Views in memory."},
		func() float64 { return float64(cache.GetUsage().ViewCount) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_query_view_bytes", Help: "Memory charged to views."},
		func() float64 { return float64(cache.GetUsage().MemoryBytes) })
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "logvec_query_view_budget_bytes", Help: "Memory that the rest of the heap leaves to views."},
		func() float64 { return float64(cache.getBudgetBytes()) })
	cache.StartTask(cache.runSweeper)
	return cache
}

// Close stops the background tasks and removes every view.
func (c *Cache) Close() {
	c.mutex.Lock()
	c.cancel()
	for _, view := range c.views {
		c.removeLocked(view)
	}
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// StartTask runs task on a goroutine that Close cancels and waits for. After Close it returns false.
func (c *Cache) StartTask(task func(ctx context.Context)) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.ctx.Err() != nil {
		return false
	}
	c.goroutines.Go(func() { task(c.ctx) })
	return true
}

// Usage is the content of a Cache.
type Usage struct {
	ViewCount   int
	MemoryBytes int64
}

// GetUsage returns the current content of the cache.
func (c *Cache) GetUsage() Usage {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return Usage{ViewCount: len(c.views), MemoryBytes: c.probation.sizeBytes + c.protected.sizeBytes}
}

// AcquireView returns the pinned view of key, which is empty if it is new. The caller must call Release.
func (c *Cache) AcquireView(key Key) *View {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.pinLocked(key, time.Now())
}

// AcquireQueriedView is AcquireView for a query that arrived at now. isBusy is true, once per measurement
// window, for a view that should be kept warm on a second node.
func (c *Cache) AcquireQueriedView(key Key, now time.Time) (view *View, isBusy bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view = c.pinLocked(key, now)
	view.useCount = min(view.useCount+1, maxUseCount)
	view.windowQueryCount++
	if elapsed := now.Sub(view.windowStartTime); elapsed >= busyWindow {
		isBusy = float64(view.windowQueryCount) >= busyQueryRate*elapsed.Seconds() ||
			(view.chargedBytes >= slowReloadBytes && elapsed < maxBusyInterval)
		view.windowStartTime, view.windowQueryCount = now, 0
		if rows := view.table.Load(); rows != nil && view.chargedBytes >= slowReloadBytes {
			offset := rows.GetOffset()
			isBusy = isBusy && float64(offset-view.windowStartOffset) <= maxStandbyWriteRate*elapsed.Seconds()
			view.windowStartOffset = offset
		}
	}
	return view, isBusy
}

func (c *Cache) pinLocked(key Key, now time.Time) *View {
	view := c.views[key]
	if view == nil {
		view = &View{cache: c, key: key.Clone(), residency: residency{useCount: -1, windowStartTime: now}}
		c.views[view.key] = view
		c.probation.pushView(view)
	}
	if view.pinCount++; view.pinCount == 1 {
		c.pinnedBytes += view.chargedBytes
	}
	view.lastUseTime = now
	return view
}

// Release removes one pin.
func (v *View) Release() { v.updateCharge(-1) }

// RetainFor keeps the view in memory for duration. Unlike a pin, it yields to a read that has failed on a full disk cache.
func (v *View) RetainFor(duration time.Duration) {
	cache := v.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	v.retentionEndTime = time.Now().Add(duration)
	time.AfterFunc(duration, func() {
		cache.mutex.Lock()
		defer cache.mutex.Unlock()
		cache.evictLocked()
	})
}

func (v *View) isRetainedLocked() bool { return time.Now().Before(v.retentionEndTime) }

// updateCharge charges the view's present size to the budget, and evicts views that no longer fit.
func (v *View) updateCharge(pinCountChange int) {
	cache := v.cache
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if v.pinCount > 0 {
		cache.pinnedBytes -= v.chargedBytes
	}
	if v.pinCount += pinCountChange; v.pinCount > 0 {
		defer func() { cache.pinnedBytes += v.chargedBytes }()
	}
	if v.queue == nil {
		if v.pinCount == 0 {
			v.closeTable()
		}
		return
	}
	sizeBytes := v.reservedBytes.Load()
	if rows := v.table.Load(); rows != nil {
		sizeBytes = max(sizeBytes, rows.GetMemoryBytes())
	}
	sizeBytes += viewOverheadBytes
	v.queue.sizeBytes += sizeBytes - v.chargedBytes
	v.chargedBytes = sizeBytes
	cache.evictLocked()
}

func (c *Cache) evictLocked() {
	// These counts stop the loop when a queue holds only pinned views.
	var pinnedProbationCount, pinnedProtectedCount int
	for c.probation.sizeBytes+c.protected.sizeBytes+c.indexBytes > c.budgetBytes {
		hasProbation, hasProtected := pinnedProbationCount < c.probation.length, pinnedProtectedCount < c.protected.length
		queue, pinnedCount := &c.protected, &pinnedProtectedCount
		if hasProbation && (!hasProtected || c.probation.sizeBytes > c.budgetBytes/probationDivisor) {
			queue, pinnedCount = &c.probation, &pinnedProbationCount
		} else if !hasProtected {
			return
		}
		switch view := queue.front; {
		case view.useCount > 0:
			view.useCount--
			queue.removeView(view)
			c.protected.pushView(view)
		case view.pinCount > 0 || view.isRetainedLocked():
			*pinnedCount++
			queue.removeView(view)
			queue.pushView(view)
		default:
			c.removeLocked(view)
			c.evictionCount.Inc()
		}
	}
}

func (c *Cache) markMapped(view *View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.queue != nil {
		c.mappedViews[view] = struct{}{}
	}
}

func (c *Cache) addRootView(view *View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.queue != nil {
		c.rootViews[view.key.Collection.ID] = view
	}
}

// GetResidentOffset returns the offset up to which an unpartitioned collection is in memory, or 0.
func (c *Cache) GetResidentOffset(id collection.ID) collection.Offset {
	c.mutex.Lock()
	view := c.rootViews[id]
	c.mutex.Unlock()
	if view != nil {
		if rows := view.table.Load(); rows != nil {
			return rows.GetOffset()
		}
	}
	return 0
}

// evictMappedView evicts the least recently used idle view with open files, and reports whether there was one.
// It skips the views within RetainFor unless includesRetained is set.
func (c *Cache) evictMappedView(includesRetained bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var oldest *View
	for view := range c.mappedViews {
		if view.pinCount == 0 && (includesRetained || !view.isRetainedLocked()) && (oldest == nil || view.lastUseTime.Before(oldest.lastUseTime)) {
			oldest = view
		}
	}
	if oldest != nil {
		c.removeLocked(oldest)
		c.evictionCount.Inc()
	}
	return oldest != nil
}

// freeDiskCache evicts idle views until all open files fit the disk cache whole, and reports whether there was one.
func (c *Cache) freeDiskCache(includesRetained bool) (hasEvicted bool) {
	_, capacityBytes := c.config.Blobs.GetUsage()
	for (!hasEvicted || c.config.Blobs.GetOpenBytes() > capacityBytes) && c.evictMappedView(includesRetained) {
		hasEvicted = true
	}
	return hasEvicted
}

// RemoveView removes the view of key, if there is one. Requests that use it finish normally.
func (c *Cache) RemoveView(key Key) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view := c.views[key]; view != nil {
		c.removeLocked(view)
	}
}

// discardView is RemoveView that never removes a successor of view.
func (c *Cache) discardView(view *View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if view.queue != nil {
		c.removeLocked(view)
	}
}

func (c *Cache) removeLocked(view *View) {
	delete(c.views, view.key)
	delete(c.mappedViews, view)
	if c.rootViews[view.key.Collection.ID] == view {
		delete(c.rootViews, view.key.Collection.ID)
	}
	view.queue.removeView(view)
	if view.pinCount == 0 {
		view.closeTable()
	}
}

// IsStandbyFor reports whether key's view is small, loaded, and busy at queryRate queries per second. Such a
// view follows the log anyway, so answering from it saves the call to the owner and adds no fold.
func (c *Cache) IsStandbyFor(key Key, queryRate int) bool {
	if queryRate < busyQueryRate {
		return false
	}
	// A view without a recent barrier is still loading, or may have to load again.
	if barrierTime, _ := c.GetBarrierTime(key); time.Since(barrierTime) > 2*busyWindow {
		return false
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	view := c.views[key]
	return view != nil && view.HasTable() && view.chargedBytes < slowReloadBytes
}

// GetBarrierTime returns when the last successful barrier of key's view was sent, and false if there is no view.
func (c *Cache) GetBarrierTime(key Key) (barrierTime time.Time, isResident bool) {
	c.mutex.Lock()
	view := c.views[key]
	c.mutex.Unlock()
	if view == nil {
		return time.Time{}, false
	}
	view.mutex.Lock()
	defer view.mutex.Unlock()
	return view.barrierTime, true
}

// viewQueue is an intrusive FIFO queue.
type viewQueue struct {
	front, back *View
	length      int
	sizeBytes   int64
}

func (q *viewQueue) pushView(view *View) {
	view.queue, view.previous = q, q.back
	if q.back == nil {
		q.front = view
	} else {
		q.back.next = view
	}
	q.back = view
	q.length++
	q.sizeBytes += view.chargedBytes
}

func (q *viewQueue) removeView(view *View) {
	if view.previous == nil {
		q.front = view.next
	} else {
		view.previous.next = view.next
	}
	if view.next == nil {
		q.back = view.previous
	} else {
		view.next.previous = view.previous
	}
	view.queue, view.previous, view.next = nil, nil, nil
	q.length--
	q.sizeBytes -= view.chargedBytes
}
