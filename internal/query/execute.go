package query

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/query/accounting"
	"github.com/nerola/logvec/internal/query/attempt"
	"github.com/nerola/logvec/internal/query/poolagent"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/storage/blobcache"
)

const (
	// maxResolveCount bounds the barriers of one operation. Each retry needs a new compaction, deletion or
	// split to fail again, unless a segment is permanently unreadable.
	maxResolveCount = 5
	// maxHedgedRecordCount is the length of a partition's log above which a hedge does not load it.
	// Under overload such hedges would add more work than they remove.
	maxHedgedRecordCount = 1 << 16
)

var errHedgeRefused = errcode.Errorf(errcode.Overloaded, "the collection is too large for a hedged read")

// errDiskFull has a code after which the caller asks the next node.
var errDiskFull = errcode.Errorf(errcode.Unavailable, "the disk of a query node is full")

// executor answers operations from this node's views, and coordinates those of partitioned collections.
type executor struct {
	config                              *Config
	router                              *routing.Router
	views                               *view.Cache
	poolAgent                           *poolagent.Agent
	forwarder                           *forwarder
	prefetcher                          *prefetcher
	scheduler                           *overload.Scheduler
	scanLimiter, scatterLimiter         *overload.Limiter
	earlierTableLimiter, excerptLimiter *overload.Limiter
	uncachedTableLimiter                *overload.Limiter
	searchWorkerSlots                   *semaphore.Weighted
	recall                              recallSampler
	recorder                            accounting.Recorder
	distances                           distanceHistory
	metrics                             *metrics
}

// needsNewBarrier reports whether err is errcode.Truncated, or errcode.Fenced from a partition that was split.
func needsNewBarrier(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Truncated || code == errcode.Fenced
}

// executeOperation answers op from this node's views. Partitions return the errors that need a new barrier
// to the coordinator.
func (e *executor) executeOperation(ctx context.Context, op *operation) (_ answer, err error) {
	defer panics.Recover(&err)
	defer func() {
		if errors.Is(err, blobcache.ErrFull) && e.config.Blobs.IsDiskFull() {
			err = fmt.Errorf("%w: %w", errDiskFull, err)
		}
	}()
	now := time.Now()
	if len(op.snapshot.Partitions) > 0 {
		return e.executePartitions(ctx, op, now)
	}
	slowestTier := TierWarm
	for attemptCount := 1; ; attemptCount++ {
		root := e.acquireQueriedView(op.key, now)
		answered, err := e.executeCollection(ctx, root, op, now)
		root.Release()
		slowestTier = max(slowestTier, answered.tier)
		if !needsNewBarrier(err) {
			answered.tier = slowestTier
			return answered, err
		}
		if attemptCount == maxResolveCount {
			// A cache that is configured too small also ends here, but a failover would only evict the next node's views.
			if e.isStalled(ctx, op.key.Collection) {
				err = errcode.Errorf(errcode.Unavailable, "a query node cannot use its disk or its storage: %v", err)
			}
			return answer{}, err
		}
		e.metrics.resolveCount.Inc()
	}
}

func (e *executor) acquireQueriedView(key view.Key, now time.Time) *view.View {
	cached, isBusy := e.views.AcquireQueriedView(key, now)
	if isBusy {
		e.prefetcher.sendHint(e.router.SelectStandby(key.Collection.ID), prefetch.Hint{Kind: prefetch.HintStandby, Key: key})
	}
	return cached
}

// loadForHedge loads the view of a hedge like a prefetch. Otherwise overload would add second copies, which evict the first ones.
func loadForHedge(ctx context.Context, cached *view.View, op *operation) (Tier, error) {
	if op.isHedge && cached.IsFarBehind(ctx, op.snapshot.HeadOffset) {
		return TierWarm, errHedgeRefused
	}
	if !op.isHedge || cached.HasTable() {
		return TierWarm, nil
	}
	if op.snapshot.HeadOffset>>op.snapshot.PartitionBits > maxHedgedRecordCount {
		return TierWarm, errHedgeRefused
	}
	loaded, err := cached.RefreshForHedge(ctx)
	return loaded.Tier, err
}

// canHedgeCoordinator reports whether a second coordinator can avoid the first one's node. Otherwise it would only repeat
// the scans of the same owners, which turns a short stall into an overload.
func (e *executor) canHedgeCoordinator(id collection.ID) bool {
	assignment := e.router.GetMap().Collections[id]
	return assignment == nil || assignment.Demand.RowCount>>assignment.Demand.PartitionBits <= maxHedgedRecordCount ||
		assignment.Slices[0].HasWholeStandby()
}

func (e *executor) executeCollection(ctx context.Context, root *view.View, op *operation, startTime time.Time) (answered answer, err error) {
	if op.isHedge && op.Vectors != nil && !e.canHedgeCoordinator(op.key.Collection.ID) {
		return answer{}, errHedgeRefused
	}
	loadedTier, err := loadForHedge(ctx, root, op)
	if err != nil {
		return answer{}, err
	}
	if !root.HasTable() && op.canSearchEarly() && root.HasRecentState() {
		return e.searchEarly(ctx, root, op, startTime)
	}
	state, err := e.takeBarrier(ctx, root, op, startTime)
	if err != nil {
		return answer{}, err
	}
	if state.Table == nil {
		defer e.metrics.observeStage(stageCoordination, op, startTime)
	}
	if len(op.Searches) > 0 {
		answered, err = e.runSearches(ctx, root, state, op, startTime)
	} else {
		answered, err = e.readCollection(ctx, root, &state, op)
	}
	answered.tier = max(answered.tier, loadedTier, state.Tier)
	return answered, err
}

// takeBarrier returns the state of root at which op may be answered.
func (e *executor) takeBarrier(ctx context.Context, root *view.View, op *operation, startTime time.Time) (view.State, error) {
	state, err := root.Synchronize(ctx)
	if err == nil && op.token != 0 {
		err = op.token.CheckIssued(state.HeadOffset)
	}
	if err != nil {
		return view.State{}, err
	}
	if state.Table == nil {
		if e.metrics.observeStage(stageBarrier, op, startTime); op.isHedge && e.router.IsEnteringPool(op.key.Collection.ID) {
			return view.State{}, errHedgeRefused // The owner would have to load the partitions.
		}
	}
	e.poolAgent.ObserveBarrier(root, &state, 1, op.countFullScans())
	return state, nil
}

// handleExecute runs another node's operation here, whether or not this node is its owner.
func (e *executor) handleExecute(ctx context.Context, method rpc.Method, body []byte) (_ []byte, err error) {
	defer panics.Recover(&err)
	timer := new(stages.Timer)
	ctx = timer.AttachTo(ctx, time.Now())
	op, forwarded, err := decodeForwardedOperation(method, body)
	if err != nil {
		return nil, err
	}
	answered, err := e.admitAndExecuteOperation(ctx, &op)
	if attempt.IsAnswer(err) {
		err = cmp.Or(e.config.verifyForwardedReceipt(ctx, forwarded, op.key.Collection.ID), err)
	}
	if err != nil {
		return nil, err
	}
	if e.config.IsScaleOutActive != nil && e.config.IsScaleOutActive() {
		_, answered.stageDurations = timer.Measure()
	}
	return encodeAnswer(&answered), nil
}
