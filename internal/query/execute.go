package query

import (
	"context"
	"runtime"
	"time"

	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/filter"
	"github.com/nerola/logvec/internal/query/admission"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/table"
)

const (
	// maxResolveCount bounds the barriers of one operation. Each retry needs a new compaction, deletion or
	// split to fail again, unless a segment is permanently unreadable.
	maxResolveCount = 5

	// An operation that reads less than scanUnitBytes of a view takes well under a millisecond, and is not
	// queued. Each further scanUnitBytes costs unitsPerScan, and each core has unitsPerCore.
	scanUnitBytes = 16 << 20
	unitsPerCore  = 64
	unitsPerScan  = 4
	// A search of one vector costs at most maxSharedScanCost, because concurrent searches share one pass on
	// the Searcher's bounded workers. Other scans occupy their own goroutine, and at most half of the cores.
	maxSharedScanCost = 1
	maxScanCost       = 2 * unitsPerCore
	// rowReadBytes is the cost of returning one row, in bytes of a scan.
	rowReadBytes       = 16 << 10
	maxScanQueueLength = 2048
	scanQueueTimeout   = 2 * time.Second
	// maxHedgedRecordCount is the length of a partition's log above which a hedge neither loads it nor
	// coordinates a second scan of it. Under overload such hedges would add more work than they remove.
	maxHedgedRecordCount = 1 << 16

	// The scan cost does not know the size of rows, so the results being encoded have their own limit. The
	// gateway accounts for a result from then on. One below resultUnitBytes is not queued.
	resultUnitBytes  = 1 << 20
	maxEncodingBytes = 2 * MaxResultBytes
)

var errHedgeRefused = errcode.Errorf(errcode.Overloaded, "the collection is too large for a hedged read")

func hasLargePartitions(state *view.State) bool {
	return state.PartitionBits > 0 && state.HeadOffset>>state.PartitionBits > maxHedgedRecordCount
}

func newScanLimiter() *admission.Limiter {
	return admission.NewLimiter(admission.LimiterConfig{
		Name: "large scans", Capacity: unitsPerCore * runtime.GOMAXPROCS(0),
		MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

func newResultLimiter() *admission.Limiter {
	return admission.NewLimiter(admission.LimiterConfig{
		Name: "large results", Capacity: maxEncodingBytes / resultUnitBytes,
		MaxQueueLength: maxScanQueueLength, QueueTimeout: scanQueueTimeout,
	})
}

// executeOperation answers op from this node's view. errcode.Truncated asks for a new barrier, and
// errcode.Fenced reports a partition that was split. Only a coordinator can act on either, so a partition
// returns them.
func (s *Service) executeOperation(ctx context.Context, op *operation) (answer, error) {
	now := time.Now()
	slowestTier := TierWarm
	for attemptCount := 1; ; attemptCount++ {
		cached, isBusy := s.views.AcquireQueriedView(op.key, now)
		if isBusy {
			s.sendHint(s.router.SelectStandby(op.key.Collection.ID, op.key.Hashes), prefetch.Hint{Kind: prefetch.HintStandby, Key: op.key})
		}
		answered, err := s.executeOnView(ctx, cached, op)
		if err == nil && answered.tier == TierWarm && cached.IsSmall() {
			s.fillPacer.ObserveQuery(time.Since(now))
		}
		cached.Release()
		slowestTier = max(slowestTier, answered.tier)
		code := errcode.GetCode(err)
		if (code != errcode.Truncated && code != errcode.Fenced) || op.key.Hashes.Bits > 0 || attemptCount == maxResolveCount {
			answered.tier = slowestTier
			return answered, err
		}
		s.metrics.resolveCount.Inc()
	}
}

func (s *Service) executeOnView(ctx context.Context, cached *view.View, op *operation) (answered answer, err error) {
	// A hedge loads like a prefetch. Otherwise overload would add second copies, which evict the first ones.
	var loaded view.State
	if op.isHedge && !cached.HasTable() {
		last := cached.GetLastState()
		if op.snapshot.HeadOffset>>op.key.Hashes.Bits > maxHedgedRecordCount || hasLargePartitions(&last) {
			return answer{}, errHedgeRefused
		}
		if loaded, err = cached.RefreshForHedge(ctx); err != nil {
			return answer{}, err
		}
	}
	if op.key.Hashes.Bits > 0 {
		answered, err = s.executePartition(ctx, cached, op)
	} else {
		answered, err = s.executeCollection(ctx, cached, op)
	}
	answered.tier = max(answered.tier, loaded.Tier)
	return answered, err
}

func (s *Service) executeCollection(ctx context.Context, root *view.View, op *operation) (answered answer, err error) {
	state, err := root.Synchronize(ctx)
	if err != nil {
		return answer{}, err
	}
	if op.isHedge && hasLargePartitions(&state) {
		return answer{}, errHedgeRefused
	}
	if placement := s.selectPlacement(root, &state); placement == nil {
		answered, err = s.readTable(ctx, root, state.Table, op)
	} else {
		answered, err = s.coordinateOperation(ctx, op, placement, state.Snapshot)
		if errcode.GetCode(err) == errcode.Fenced {
			s.abandonPartitions(root, state.PartitionBits)
		}
	}
	answered.tier = max(answered.tier, state.Tier)
	return answered, err
}

func (s *Service) executePartition(ctx context.Context, partition *view.View, op *operation) (answer, error) {
	state, err := partition.AdvanceToSnapshot(ctx, &op.snapshot)
	if err != nil {
		return answer{}, err
	}
	if state.Table == nil {
		return answer{}, errcode.Errorf(errcode.Fenced, "partition %+v of collection %v was split: partition_bits=%d",
			op.key.Hashes, op.key.Collection.ID, state.PartitionBits)
	}
	answered, err := s.readTable(ctx, partition, state.Table, op)
	answered.tier = state.Tier
	return answered, err
}

// estimateScanCost returns the admission cost of op on a table of tableBytes, or 0 if it is cheap.
func estimateScanCost(op *operation, tableBytes int64) int {
	scannedBytes, returnedBytes := tableBytes, tableBytes
	if op.IDs != nil {
		scannedBytes = min(tableBytes, int64(len(op.IDs))*rowReadBytes)
		returnedBytes = scannedBytes
	} else if op.kind != kindSearch && len(op.Filter) == 0 {
		scannedBytes = 0
	}
	if op.limit != NoLimit {
		returnedBytes = min(returnedBytes, int64(min(op.limit, MaxResultBytes))*rowReadBytes)
	}
	cost := unitsPerScan * int((scannedBytes+returnedBytes)*int64(max(1, len(op.vectors)))/scanUnitBytes)
	if len(op.vectors) == 1 && returnedBytes < scanUnitBytes {
		return min(cost, maxSharedScanCost)
	}
	return min(cost, maxScanCost)
}

// readTable answers op from rows, the table of cached.
func (s *Service) readTable(ctx context.Context, cached *view.View, rows *table.Table, op *operation) (answered answer, err error) {
	selector := table.Selector{
		IDs: op.IDs, InsertionOffsets: op.insertionOffsets, AtOffset: op.snapshot.HeadOffset, HasOffset: op.key.Hashes.Bits > 0,
	}
	if selector.Filter, err = filter.Decode(op.Filter); err != nil {
		return answer{}, errcode.Errorf(errcode.InvalidArgument, "decode filter: %v", err)
	}
	if cost := estimateScanCost(op, rows.GetMemoryBytes()); cost > 0 {
		release, err := s.scanLimiter.AcquireCapacity(ctx, op.key.Collection.Tenant, cost)
		if err != nil {
			return answer{}, err
		}
		defer release()
	}
	// A partition may return four times an even share, which bounds the coordinator's memory.
	maxResultBytes := min(MaxResultBytes, max(MaxResultBytes/8, 4*MaxResultBytes>>op.key.Hashes.Bits))
	tenantName, isResultRefused := op.key.Collection.Tenant, false
	admitResult := func(sizeBytes int) (func(), error) {
		if sizeBytes < resultUnitBytes {
			return func() {}, nil
		}
		release, err := s.resultLimiter.AcquireCapacity(ctx, tenantName, sizeBytes/resultUnitBytes)
		isResultRefused = err != nil
		return release, err
	}
	switch op.kind {
	case kindSearch:
		request := table.SearchRequest{
			Selector: selector, Vectors: op.vectors, ResultCount: op.limit, Include: op.include,
			MaxResultBytes: maxResultBytes, AdmitResult: admitResult,
		}
		if answered.lists, err = rows.Search(ctx, &request); err == nil {
			s.sampleRecall(rows, &request)
		}
	case kindGet:
		answered.lists = make([]table.Rows, 1)
		answered.lists[0], err = rows.Get(ctx, &table.GetRequest{
			Selector: selector, SkipCount: op.skipCount, Limit: op.limit, Include: op.include,
			MaxResultBytes: maxResultBytes, AdmitResult: admitResult,
		})
	case kindCount:
		answered.count, err = rows.Count(ctx, &selector)
	case kindCountRemoved:
		var isKnown bool
		if answered.count, isKnown = rows.GetRemovedCount(op.deleteOffset); !isKnown {
			err = errcode.Errorf(errcode.Unavailable, "the delete at offset=%d was compacted before this node read it", op.deleteOffset)
		}
	case kindLoad:
		// Without the download the view still answers, so a failure is not reported.
		_ = rows.Prefetch(ctx)
	}
	if isResultRefused {
		return answer{}, err // ConvertTableError would evict a view, which does not help.
	}
	if err != nil {
		return answer{}, cached.ConvertTableError(err)
	}
	return answered, nil
}
