package query

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/query/view"
)

// viewRead is a view that answers for one or more partitions of an operation.
type viewRead struct {
	key         view.Key
	quietOffset collection.Offset
	// isPartial is set if the operation omits some partitions of key, and so its snapshot omits their records.
	isPartial bool
}

// selectViews returns the views for the partitions of op. During a split, a parent stands for its partitions, unless
// that would add rows that op does not ask this node for.
func (e *executor) selectViews(op *operation) (reads []viewRead) {
	for remaining := op.partitions; len(remaining) > 0; {
		first := remaining[0].prefix
		read, count := viewRead{key: view.Key{Collection: op.key.Collection, Hashes: collection.HashRange{Prefix: first, Bits: op.partitionBits}}}, 1
		if parent := e.views.FindServingKey(read.key, 1); parent != read.key {
			shift, siblingCount := op.partitionBits-parent.Hashes.Bits, 1
			for siblingCount < len(remaining) && remaining[siblingCount].prefix>>shift == first>>shift {
				siblingCount++
			}
			if op.IDs != nil || siblingCount == 1<<shift {
				read.key, read.isPartial, count = parent, siblingCount < 1<<shift, siblingCount
			}
		}
		for _, partition := range remaining[:count] {
			read.quietOffset = max(read.quietOffset, partition.quietOffset)
		}
		reads, remaining = append(reads, read), remaining[count:]
	}
	return reads
}

// executePartitions brings the partitions of op to its snapshot, and reads them as one table.
func (e *executor) executePartitions(ctx context.Context, op *operation, now time.Time) (answer, error) {
	reads := e.selectViews(op)
	count := len(reads)
	views, tables, tiers := make([]*view.View, count), make(table.Group, count), make([]Tier, count)
	for index, read := range reads {
		views[index], _ = e.views.AcquireQueriedView(read.key, now)
		defer views[index].Release()
	}
	var logReads errgroup.Group
	var localErr error
	for index, partition := range reads {
		snapshot := &op.snapshot
		if partition.isPartial {
			// The view reads the log instead.
			snapshot = new(op.snapshot)
			snapshot.Batches, snapshot.BatchOffset, partition.quietOffset = nil, snapshot.HeadOffset, snapshot.HeadOffset
		}
		advance := func() (err error) {
			tables[index], tiers[index], err = advancePartition(ctx, views[index], op, snapshot, partition.quietOffset)
			return err
		}
		if count == 1 || views[index].CanAdvanceLocally(snapshot, partition.quietOffset) {
			localErr = cmp.Or(localErr, advance())
		} else {
			logReads.Go(advance)
		}
	}
	if err := cmp.Or(logReads.Wait(), localErr); err != nil {
		return answer{}, err
	}
	answered, err := e.readTables(ctx, views, tables, op)
	answered.tier = slices.Max(tiers)
	return answered, err
}

func advancePartition(ctx context.Context, partition *view.View, op *operation, snapshot *view.Snapshot, quietOffset collection.Offset) (*table.Table, Tier, error) {
	loadedTier, err := loadForHedge(ctx, partition, op)
	if err != nil {
		return nil, loadedTier, err
	}
	state, err := partition.AdvanceToSnapshot(ctx, snapshot, quietOffset)
	if err == nil && state.Table == nil {
		err = partition.NewSplitError(&state)
	}
	return state.Table, max(loadedTier, state.Tier), err
}
