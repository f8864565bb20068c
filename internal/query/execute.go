package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/routing"
	"github.com/nerola/logvec/internal/query/view"
)

const (
	// maxResolveCount bounds the barriers of one operation. Each retry needs a new compaction, deletion or
	// split to fail again, unless a segment is permanently unreadable.
	maxResolveCount = 5
	// maxHedgedRecordCount is the length of a partition's log above which a hedge neither loads it nor
	// makes a second plan for its collection. Under overload such hedges would add more work than they remove.
	maxHedgedRecordCount = 1 << 16
)

var errHedgeRefused = errcode.Errorf(errcode.Overloaded, "the collection is too large for a hedged read")

func hasLargePartitions(state *view.State) bool {
	return state.PartitionBits > 0 && state.HeadOffset>>state.PartitionBits > maxHedgedRecordCount
}

// needsNewBarrier reports whether err is errcode.Truncated, or errcode.Fenced from a partition that was split.
func needsNewBarrier(err error) bool {
	code := errcode.GetCode(err)
	return code == errcode.Truncated || code == errcode.Fenced
}

// executeOperation answers op from this node's views. Partitions return the errors that need a new barrier
// to the coordinator.
func (s *Service) executeOperation(ctx context.Context, op *operation) (answer, error) {
	now := time.Now()
	if len(op.partitions) > 0 {
		return s.executePartitions(ctx, op, now)
	}
	slowestTier := TierWarm
	for attemptCount := 1; ; attemptCount++ {
		root := s.acquireQueriedView(op.key, now)
		answered, err := s.executeCollection(ctx, root, op)
		if err == nil && answered.tier == TierWarm && root.IsSmall() {
			s.fillPacer.ObserveQuery(time.Since(now))
		}
		root.Release()
		slowestTier = max(slowestTier, answered.tier)
		if !needsNewBarrier(err) || attemptCount == maxResolveCount {
			answered.tier = slowestTier
			return answered, err
		}
		s.metrics.resolveCount.Inc()
	}
}

func (s *Service) acquireQueriedView(key view.Key, now time.Time) *view.View {
	cached, isBusy := s.views.AcquireQueriedView(key, now)
	if isBusy {
		s.sendHint(s.router.SelectStandby(key.Collection.ID, key.Hashes), prefetch.Hint{Kind: prefetch.HintStandby, Key: key})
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
	if last := cached.GetLastState(); op.snapshot.HeadOffset>>op.partitionBits > maxHedgedRecordCount || hasLargePartitions(&last) {
		return TierWarm, errHedgeRefused
	}
	loaded, err := cached.RefreshForHedge(ctx)
	return loaded.Tier, err
}

func (s *Service) executeCollection(ctx context.Context, root *view.View, op *operation) (answered answer, err error) {
	loadedTier, err := loadForHedge(ctx, root, op)
	if err != nil {
		return answer{}, err
	}
	state, err := root.Synchronize(ctx)
	if err != nil {
		return answer{}, err
	}
	if op.isHedge && hasLargePartitions(&state) {
		return answer{}, errHedgeRefused
	}
	placement := s.selectPlacement(root, &state)
	if placement != nil && placement.Bits <= op.partitionBits {
		placement = s.abandonPartitions(root, state.PartitionBits)
	}
	if placement == nil {
		answered, err = s.readTables(ctx, []*view.View{root}, table.Group{state.Table}, op)
	} else {
		answered.plan = createPlan(placement, &state)
	}
	answered.tier = max(loadedTier, state.Tier)
	return answered, err
}

func createPlan(placement *routing.Placement, state *view.State) *scatterPlan {
	count := len(placement.Routes)
	plan := &scatterPlan{snapshot: state.Snapshot, ownerAddresses: make([]string, count), quietOffsets: make([]collection.Offset, count)}
	for prefix, route := range placement.Routes {
		plan.ownerAddresses[prefix], plan.quietOffsets[prefix] = route.Owner.Address, state.GetQuietOffset(placement.GetHashes(prefix))
	}
	return plan
}

// executePartitions brings the partitions of op to its snapshot, and reads them as one table.
func (s *Service) executePartitions(ctx context.Context, op *operation, now time.Time) (answer, error) {
	count := len(op.partitions)
	views, tables, tiers := make([]*view.View, count), make(table.Group, count), make([]Tier, count)
	for index, partition := range op.partitions {
		views[index] = s.acquireQueriedView(view.Key{
			Collection: op.key.Collection, Hashes: collection.HashRange{Prefix: partition.prefix, Bits: op.partitionBits},
		}, now)
		defer views[index].Release()
	}
	var logReads errgroup.Group
	var localErr error
	for index, partition := range op.partitions {
		advance := func() (err error) {
			tables[index], tiers[index], err = advancePartition(ctx, views[index], op, partition.quietOffset)
			return err
		}
		if count == 1 || views[index].CanAdvanceLocally(&op.snapshot, partition.quietOffset) {
			localErr = cmp.Or(localErr, advance())
		} else {
			logReads.Go(advance)
		}
	}
	if err := cmp.Or(logReads.Wait(), localErr); err != nil {
		return answer{}, err
	}
	answered, err := s.readTables(ctx, views, tables, op)
	answered.tier = slices.Max(tiers)
	return answered, err
}

func advancePartition(ctx context.Context, partition *view.View, op *operation, quietOffset collection.Offset) (*table.Table, Tier, error) {
	loadedTier, err := loadForHedge(ctx, partition, op)
	if err != nil {
		return nil, loadedTier, err
	}
	state, err := partition.AdvanceToSnapshot(ctx, &op.snapshot, quietOffset)
	if err == nil && state.Table == nil {
		err = errcode.Errorf(errcode.Fenced, "partition %+v of collection %v was split: partition_bits=%d",
			partition.GetKey().Hashes, op.key.Collection.ID, state.PartitionBits)
	}
	return state.Table, max(loadedTier, state.Tier), err
}
