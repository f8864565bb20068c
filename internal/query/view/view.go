package view

import (
	"context"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

// Tier is the slowest storage tier that an answer had to read.
type Tier uint8

const (
	// TierWarm means that the view was in memory. The log tail does not count.
	TierWarm Tier = iota
	// TierDisk means that the view was loaded from the disk cache or the log.
	TierDisk
	// TierCold means that the view was loaded from the object store.
	TierCold
	// TierCount is the number of tiers.
	TierCount
)

func (t Tier) String() string { return [...]string{"warm", "disk", "cold"}[t] }

// State is the result of a barrier.
type State struct {
	// Table holds at least [0, HeadOffset). It is nil if the view's hash range is split into narrower
	// partitions, and the view has stopped serving it.
	Table *table.Table
	Snapshot
	PartitionBits uint8
	Space         collection.Space
	Tier          Tier
	// quietOffsets and nextQuietOffsets are indexed by prefix. They hold the offset from which the log has no
	// operation on a partition, up to BatchOffset and HeadOffset. They are nil if that is unknown.
	quietOffsets, nextQuietOffsets []collection.Offset
	// deliveries is shared by the consecutive states of a coordinator. It may be nil.
	deliveries *deliveries
	// isContinuous is set if the Batches of a coordinator start at the head of its previous barrier.
	isContinuous bool
}

// Snapshot is what the barrier of a collection's owner tells the partitions.
type Snapshot struct {
	HeadOffset collection.Offset
	Version    collection.ManifestVersion
	// Batches is the log from BatchOffset to HeadOffset. It holds the writes since the owner's previous barrier
	// if they are small, so that a partition that has kept up needs no barrier of its own.
	BatchOffset collection.Offset
	Batches     []byte
	// HeadFingerprint and InstanceID are those of the barrier's shard.Tail.
	HeadFingerprint, InstanceID uint32
}

// View is the cached state of one hash range of a collection. It has at most one barrier in flight.
// Requests share it until its quorum round starts, and then the next one, so that no part of the log is transferred twice.
type View struct {
	cache *Cache
	key   Key
	residency

	// table is replaced only by the goroutine that runs a barrier, or once the view is removed and unpinned.
	table atomic.Pointer[table.Table]
	// reservedBytes is the expected size of a table that is loading, or the size of a coordinator's Snapshot.
	reservedBytes atomic.Int64
	// knownVersion is the newest manifest that the table has applied or does not need, and seenVersion the
	// newest that it has also started to apply.
	knownVersion, seenVersion atomic.Uint64
	// isManifestStale makes the next barrier apply the current manifest before it returns.
	isManifestStale atomic.Bool
	// hasRetiredFiles makes that barrier reopen the table's segments first. It stays set meanwhile.
	hasRetiredFiles atomic.Bool
	// isSplitting is set once narrower partitions begin to load, and isRetired once they answer instead of the table.
	isSplitting, isRetired atomic.Bool
	// isRoundPending is the statemachine.Address.IsRoundPending of the running barrier.
	isRoundPending atomic.Bool
	// One of these is set while RequestTextIndex runs, and after its success.
	isTextIndexRequested, isCaseFoldedTextRequested atomic.Bool
	// postponementTime, if not nil, is when startPostponement may start its next task.
	postponementTime atomic.Pointer[time.Time]
	// requiredOffset is the highest offset at which a coordinator has asked a partition to answer.
	requiredOffset atomic.Uint64
	// excerptCount counts the calls of RecordExcerptSearch.
	excerptCount atomic.Int32
	awaitedLoad  loadInterval
	// The fields up to mutex belong to the goroutine that runs a barrier.
	snapshotRetryTime, lastLargePageTime time.Time
	// hasUnfoldedRecords is set once the running barrier has found records that the table lacked.
	hasUnfoldedRecords bool
	// pageBuffer owns the first page of the running barrier, which the table copies when it folds the page.
	pageBuffer bufferpool.Buffer
	// onLargeReply returns largeReplyErr. The barriers share it, and so allocate no closure.
	onLargeReply  func() error
	largeReplyErr error

	mutex sync.Mutex // guards the fields below; acquired after the Cache's mutex
	// Barriers are numbered from 1. state and barrierErr are the result of barrier finishedNumber.
	sentNumber, finishedNumber uint64
	state                      State
	barrierErr                 error
	barrierTime                time.Time
	isBarrierRunning           bool
	// barrierDone is created by the first request that waits for the running barrier. The fold of a snapshot closes it too.
	barrierDone chan struct{}
	load        *manifestLoad
	// loadRetryTime delays background loads after a failure, or after a prefetch that did not fit.
	loadRetryTime time.Time
	// download is nil without large segments.
	download *download
	lineage  lineage
	// queuedSnapshots are in the order of their arrival. isFoldingQueue is set while a call folds them.
	queuedSnapshots []queuedSnapshot
	isFoldingQueue  bool
}

// GetKey returns the view's key.
func (v *View) GetKey() Key { return v.key }

// Synchronize returns a state of a root view that reflects every write acknowledged before the call. It returns
// errcode.NotFound only if the collection does not exist under the key's tenant and database.
func (v *View) Synchronize(ctx context.Context) (State, error) {
	if v.key.Hashes.Bits == 0 && !v.HasTable() && v.receivesBatches() && v.isBarrierBusy() {
		// No records travel with these barriers, so waiting for the running one would save nothing.
		if state, err := v.readHead(ctx); err != nil || state.PartitionBits > 0 {
			return state, err
		}
	}
	return v.synchronizeUntil(ctx, math.MaxUint64)
}

func (v *View) isBarrierBusy() bool {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.isBarrierRunning
}

// synchronizeUntil is Synchronize, but also accepts an earlier barrier that reached sufficientOffset.
func (v *View) synchronizeUntil(ctx context.Context, sufficientOffset collection.Offset) (State, error) {
	v.mutex.Lock()
	arrivalNumber := v.sentNumber
	if v.isRoundPending.Load() && !v.isManifestStale.Load() {
		arrivalNumber-- // The round of the running barrier starts after this request has arrived (I9).
	}
	return v.synchronizeAfterAndUnlock(ctx, arrivalNumber, sufficientOffset)
}

// synchronizeAfterAndUnlock is synchronizeUntil for a request that any barrier after arrivalNumber answers.
func (v *View) synchronizeAfterAndUnlock(ctx context.Context, arrivalNumber uint64, sufficientOffset collection.Offset) (State, error) {
	var tier Tier
	for v.isBarrierRunning && v.finishedNumber <= arrivalNumber {
		if err := v.waitForBarrierLocked(ctx); err != nil {
			v.mutex.Unlock()
			return State{}, err
		}
		if v.finishedNumber >= arrivalNumber {
			tier = max(tier, v.state.Tier)
		}
		if state := v.state; v.barrierErr == nil && state.Table != nil && state.HeadOffset >= sufficientOffset {
			v.mutex.Unlock()
			state.Tier = tier
			return state, nil
		}
	}
	state, err := v.state, v.barrierErr
	if v.finishedNumber > arrivalNumber {
		v.mutex.Unlock()
	} else {
		state, err = v.runBarrierAndUnlock(ctx, priorityQuery)
	}
	state.Tier = max(state.Tier, tier)
	return state, err
}

// GetLastState returns the result of the view's last successful barrier, which may be stale.
func (v *View) GetLastState() State {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.state
}

// HasTable reports whether the view has begun to load its rows.
func (v *View) HasTable() bool { return v.table.Load() != nil }

// IsSmall reports whether the view holds a whole collection that takes well under a millisecond to scan.
func (v *View) IsSmall() bool {
	rows := v.table.Load()
	return v.key.Hashes.Bits == 0 && rows != nil && rows.GetRowCount() < index.MinIndexedRowCount
}

// Refresh is Synchronize for optional work. It fails instead of loading a table that would displace views in use.
func (v *View) Refresh(ctx context.Context) (State, error) {
	return v.refreshAtPriority(ctx, priorityPrefetch)
}

// RefreshForHedge is Refresh that loads no large segment: the slow node answers long before such a load ends.
func (v *View) RefreshForHedge(ctx context.Context) (State, error) {
	return v.refreshAtPriority(ctx, priorityHedge)
}

func (v *View) refreshAtPriority(ctx context.Context, priority loadPriority) (State, error) {
	v.mutex.Lock()
	for v.isBarrierRunning {
		if err := v.waitForBarrierLocked(ctx); err != nil {
			v.mutex.Unlock()
			return State{}, err
		}
	}
	if v.table.Load() == nil && time.Now().Before(v.loadRetryTime) {
		v.mutex.Unlock()
		return State{}, errPrefetchSkipped
	}
	return v.runBarrierAndUnlock(ctx, priority)
}

// startRefresh fetches the manifest in the background, unless a barrier or a load is running.
func (v *View) startRefresh() {
	v.mutex.Lock()
	isBusy := v.isBarrierRunning || v.load != nil || time.Now().Before(v.loadRetryTime)
	v.mutex.Unlock()
	if !isBusy {
		v.startPinnedTask(func(ctx context.Context) { _, _ = v.Refresh(ctx) }) // A later query repeats it.
	}
}

func (v *View) waitForBarrierLocked(ctx context.Context) error {
	if v.barrierDone == nil {
		v.barrierDone = make(chan struct{})
	}
	done := v.barrierDone
	v.mutex.Unlock()
	defer v.mutex.Lock()
	defer v.awaitedLoad.endBarrierWait(stages.BeginSpan(ctx, stages.Delegated), time.Now())
	return v.cache.barrierWaiter.WaitForClose(ctx, done)
}

// errNeedsBackgroundBarrier ends a barrier that has a deadline before a large transfer. The log would complete a transfer that the
// deadline abandons, and the next one would wait behind it.
var errNeedsBackgroundBarrier = errcode.Errorf(errcode.Unavailable, "a large log read needs a background task, but the node is stopping")

// runBarrierAndUnlock runs the next barrier on the calling goroutine.
func (v *View) runBarrierAndUnlock(ctx context.Context, priority loadPriority) (State, error) {
	v.isBarrierRunning = true
	v.sentNumber++
	previous := v.state
	v.mutex.Unlock()

	startTime := time.Now()
	v.hasUnfoldedRecords = false
	state, err := v.readLog(ctx, &previous, priority)
	// One batch can take longer to transfer and fold than any request waits. The next barrier has no deadline, so
	// that later requests wait for it instead of starting again.
	if errors.Is(err, errNeedsBackgroundBarrier) {
		if waitForResult := v.startBackgroundBarrier(priority); waitForResult != nil {
			return waitForResult(ctx)
		}
	} else if err != nil && v.hasUnfoldedRecords && priority == priorityQuery && ctx.Err() != nil && v.startBackgroundBarrier(priority) != nil {
		return State{}, err
	}
	if errcode.GetCode(err) == errcode.NotFound {
		v.cache.RemoveView(v.key)
	} else if state.Table != nil && state.PartitionBits > v.key.Hashes.Bits {
		v.startSplit()
	}

	v.mutex.Lock()
	defer v.mutex.Unlock()
	// A failure that is due to this caller's context or priority is not the answer for other requests.
	if err == nil {
		v.finishedNumber, v.state, v.barrierErr, v.barrierTime = v.sentNumber, state, nil, startTime
	} else if ctx.Err() == nil && priority == priorityQuery {
		v.finishedNumber, v.barrierErr = v.sentNumber, err
	}
	v.isBarrierRunning = false
	v.wakeWaitersLocked()
	return state, err
}

// startBackgroundBarrier replaces the caller's running barrier with one that has no deadline. It returns nil if the cache is closed.
func (v *View) startBackgroundBarrier(priority loadPriority) (waitForResult func(context.Context) (State, error)) {
	var state State
	var err error
	done := make(chan struct{})
	if !v.startPinnedTask(func(ctx context.Context) {
		defer close(done)
		v.mutex.Lock()
		state, err = v.runBarrierAndUnlock(ctx, priority)
	}) {
		return nil
	}
	return func(ctx context.Context) (State, error) {
		defer v.awaitedLoad.endBarrierWait(stages.BeginSpan(ctx, stages.Delegated), time.Now())
		select {
		case <-done:
			return state, err
		case <-ctx.Done():
			return State{}, ctx.Err()
		}
	}
}

func (v *View) wakeWaitersLocked() {
	if v.barrierDone != nil {
		close(v.barrierDone)
		v.barrierDone = nil
	}
}

// FreeCacheSpace follows a read that has bypassed the full disk cache. It retires no file while reads still use retired
// ones, because a second reopening would wait for those reads. That read has succeeded, so no view is evicted during RetainFor.
func (v *View) FreeCacheSpace() {
	switch {
	case v.cache.freeDiskCache(false):
	case v.cache.config.Blobs.HasRetiredFiles():
		v.requestReopening()
	default:
		v.retireFiles()
	}
}

// retireFiles makes every view whose files overflow the disk cache reopen them, and reports whether there is one.
func (v *View) retireFiles() bool {
	hasRetired := v.cache.config.Blobs.RetireOverflowingFiles()
	return v.requestReopening() || hasRetired
}

// requestReopening makes every view that has retired files reopen them, and reports whether there is one.
func (v *View) requestReopening() (hasRetired bool) {
	c := v.cache
	c.mutex.Lock()
	views := slices.AppendSeq([]*View{v}, maps.Keys(c.mappedViews))
	c.mutex.Unlock()
	for _, view := range views {
		if rows := view.table.Load(); view.hasRetiredFiles.Load() || rows != nil && rows.HasDeletedSegment() {
			view.hasRetiredFiles.Store(true)
			view.isManifestStale.Store(true)
			hasRetired = true
		}
	}
	return hasRetired
}

// hasClosedTable reports whether a page fault has closed the view's table, whichever caller got that error.
func (v *View) hasClosedTable() bool {
	rows := v.table.Load()
	return rows != nil && rows.IsClosed()
}

// ConvertTableError returns errcode.Truncated for an error of the view's table that a retry from a new
// barrier can resolve, and any other error unchanged. After a missing object or a bad checksum, that barrier
// applies the current manifest. After a full disk cache, other views have released their files, or it reopens its own.
func (v *View) ConvertTableError(err error) error {
	switch code := errcode.GetCode(err); {
	case code == errcode.NotFound || code == errcode.Corruption:
		v.isManifestStale.Store(true)
	case errors.Is(err, blobcache.ErrFull) && v.cache.freeDiskCache(true), code == errcode.Overloaded && v.cache.evictMappedView(true):
	case errors.Is(err, pagefault.ErrUnreadable), errors.Is(err, table.ErrClosed) && v.hasClosedTable():
		v.cache.discardView(v)
	case errors.Is(err, blobcache.ErrFull) && v.retireFiles():
	case errors.Is(err, table.ErrClosed) && v.hasRetiredFiles.Load():
		v.isManifestStale.Store(true)
	case errors.Is(err, table.ErrClosed) || errors.Is(err, table.ErrOffsetNotRetained):
	default:
		return err
	}
	return errcode.Errorf(errcode.Truncated, "read collection %v: %v", v.key.Collection.ID, err)
}

func (v *View) startPinnedTask(task func(ctx context.Context)) bool {
	v.updateCharge(1)
	isStarted := v.cache.StartTask(func(ctx context.Context) {
		defer v.Release()
		task(ctx)
	})
	if !isStarted {
		v.Release()
	}
	return isStarted
}

func (v *View) closeTable() {
	if rows := v.table.Swap(nil); rows != nil {
		rows.Close()
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if v.download != nil && v.download.cancel != nil {
		v.download.cancel()
	}
}
