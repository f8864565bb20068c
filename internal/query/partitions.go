package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/query/view"
)

// selectViews returns the views for the partitions of op. During a split, a parent stands for its partitions, unless
// that would add rows that op does not ask this node for.
func selectViews(op *operation, findServingKey func(key view.Key, minBits uint8) view.Key) (keys []view.Key) {
	for remaining := op.snapshot.Partitions; len(remaining) > 0; {
		first := remaining[0].Prefix
		key, count := view.Key{Collection: op.key.Collection, Hashes: collection.HashRange{Prefix: first, Bits: op.snapshot.PartitionBits}}, 1
		if parent := findServingKey(key, 1); parent != key {
			shift, siblingCount := key.Hashes.Bits-parent.Hashes.Bits, 1
			for siblingCount < len(remaining) && remaining[siblingCount].Prefix>>shift == first>>shift {
				siblingCount++
			}
			// The parent may have begun to serve after an earlier partition of it was selected, whose rows it also has.
			overlapsPrevious := len(keys) > 0 && keys[len(keys)-1].Hashes.OverlapsRange(parent.Hashes)
			if op.IDs != nil && !overlapsPrevious || siblingCount == 1<<shift {
				key, count = parent, siblingCount
			}
		}
		keys, remaining = append(keys, key), remaining[count:]
	}
	return keys
}

// executePartitions brings the partitions of op to its snapshot, and reads them as one table.
func (e *executor) executePartitions(ctx context.Context, op *operation, now time.Time) (answer, error) {
	keys := selectViews(op, e.views.FindServingKey)
	count := len(keys)
	op.snapshot.Batches = slices.Clone(op.snapshot.Batches) // A queue can outlive the request's buffer.
	views, tables, tiers := make([]*view.View, count), make(table.Group, count), make([]Tier, count)
	for index, key := range keys {
		views[index], _ = e.views.AcquireQueriedView(key, now)
		defer views[index].Release()
		views[index].QueueSnapshot(&op.snapshot)
	}
	if shouldSearchExcerpts(views, op) {
		if answered, isAnswered, err := e.searchExcerpts(ctx, views, op); isAnswered || err != nil {
			return answered, err
		}
	}
	var logReads errgroup.Group
	var localErr error
	for index, partition := range views {
		advance := func() (err error) {
			defer panics.Recover(&err)
			tables[index], tiers[index], err = advancePartition(ctx, partition, op)
			return err
		}
		if count == 1 || partition.CanAdvanceLocally(&op.snapshot) {
			localErr = cmp.Or(localErr, advance())
		} else {
			logReads.Go(advance)
		}
	}
	if err := cmp.Or(logReads.Wait(), localErr); err != nil {
		return answer{}, err
	}
	if deadline, hasDeadline := ctx.Deadline(); op.leasesOffset && hasDeadline {
		for index, rows := range tables {
			rows.LeaseOffset(op.snapshot.HeadOffset, deadline)
			defer views[index].RetainFor(maxStepGap)
		}
	}
	e.metrics.observeStage(stageFold, op, now)
	defer e.metrics.observeStage(stageRead, op, time.Now())
	answered, err := e.readAtToken(ctx, views, tables, op)
	if answered.tier = slices.Max(tiers); answered.tier == TierWarm && op.countFullScans() == 1 && op.Limit <= maxEarlyResultCount {
		e.poolAgent.ObserveScan(time.Since(now))
	}
	return answered, err
}

func advancePartition(ctx context.Context, partition *view.View, op *operation) (*table.Table, Tier, error) {
	loadedTier, err := loadForHedge(ctx, partition, op)
	if err != nil {
		return nil, loadedTier, err
	}
	state, err := partition.AdvanceToSnapshot(ctx, &op.snapshot)
	if err == nil && state.Table == nil {
		err = partition.NewSplitError(&state)
	}
	return state.Table, max(loadedTier, state.Tier), err
}
