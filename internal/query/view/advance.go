package view

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The calls of a coordinator run in any order, and each new record travels with only one of them. So a partition queues the
// records on arrival, and one call folds all that are queued. If each call folded its own, a node that lacks CPU would
// wait for the scheduler once per barrier of its backlog (journal/measurements/large-query-stages.md).

const (
	// reorderTimeout is how long a partition waits for the records of a snapshot that another has overtaken, before it reads the log.
	reorderTimeout = 20 * time.Millisecond
	// maxQueuedSnapshotCount covers a stall of half a second.
	maxQueuedSnapshotCount = 64
)

// queuedSnapshot is the part of a PartialSnapshot that concerns one view.
type queuedSnapshot struct {
	Snapshot
	// The log has no operation on the view from quietOffset to BatchOffset.
	quietOffset collection.Offset
}

// QueueSnapshot keeps the records of partial for AdvanceToSnapshot. Its Batches must not change afterwards.
func (v *View) QueueSnapshot(partial *PartialSnapshot) {
	rows := v.table.Load()
	quietOffsets, batches := partial.selectRecords(v.key.Hashes)
	if rows == nil || max(rows.GetOffset(), quietOffsets.Start) >= partial.HeadOffset {
		return
	}
	queued := queuedSnapshot{partial.Snapshot, quietOffsets.Start}
	queued.BatchOffset, queued.Batches = quietOffsets.End, batches
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if len(v.queuedSnapshots) == maxQueuedSnapshotCount {
		v.queuedSnapshots = slices.Delete(v.queuedSnapshots, 0, 1)
	}
	v.queuedSnapshots = append(v.queuedSnapshots, queued)
}

// AdvanceToSnapshot follows QueueSnapshot, and returns a state that holds at least [0, partial.HeadOffset). partial must
// come from a barrier for the same tenant and database. Logged records are immutable, so the caller waits for a barrier
// of this view only if it lacks records.
func (v *View) AdvanceToSnapshot(ctx context.Context, partial *PartialSnapshot) (State, error) {
	snapshot := &partial.Snapshot
	for required := v.requiredOffset.Load(); required < uint64(snapshot.HeadOffset); required = v.requiredOffset.Load() {
		v.requiredOffset.CompareAndSwap(required, uint64(snapshot.HeadOffset))
	}
	rows := v.table.Load()
	if rows == nil || v.isManifestStale.Load() || !v.matchLineage(snapshot) {
		return v.Synchronize(ctx)
	}
	if err := v.foldQueuedSnapshots(ctx, rows, partial); err != nil {
		return State{}, err
	}
	if rows.GetOffset() < snapshot.HeadOffset && v.receivesBatches() {
		v.extendLineage(snapshot)
		v.applyPushedBatches(ctx, rows, snapshot.HeadOffset)
	}
	if rows.GetOffset() < snapshot.HeadOffset {
		state, err := v.synchronizeUntil(ctx, snapshot.HeadOffset)
		if ctx.Err() != nil {
			v.startRefresh() // Otherwise hedges could cancel every attempt to catch up.
		}
		return state, err
	}
	if v.seenVersion.Load() < uint64(snapshot.Version) {
		v.startRefresh()
	}
	return State{Table: rows}, nil
}

// CanAdvanceLocally reports whether AdvanceToSnapshot will probably return without reading the log.
func (v *View) CanAdvanceLocally(partial *PartialSnapshot) bool {
	rows := v.table.Load()
	if rows == nil || v.isManifestStale.Load() || !v.matchLineage(&partial.Snapshot) {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	offset := rows.GetOffset()
	for next := v.findQueuedLocked(offset, partial.InstanceID); next != nil; next = v.findQueuedLocked(offset, partial.InstanceID) {
		offset = next.HeadOffset
	}
	return offset >= partial.HeadOffset
}

// findQueuedLocked returns a snapshot that takes a table beyond offset, or nil. Those of another instance of the log's
// replica may have records that the log has lost.
func (v *View) findQueuedLocked(offset collection.Offset, instanceID uint32) *queuedSnapshot {
	for index := range v.queuedSnapshots {
		if queued := &v.queuedSnapshots[index]; queued.quietOffset <= offset && offset < queued.HeadOffset && queued.InstanceID == instanceID {
			return queued
		}
	}
	return nil
}

// foldQueuedSnapshots returns once rows has reached partial, or neither a running barrier nor a snapshot that was sent will take it there.
func (v *View) foldQueuedSnapshots(ctx context.Context, rows *table.Table, partial *PartialSnapshot) error {
	if rows.GetOffset() >= partial.HeadOffset {
		return nil
	}
	mayWait := !v.receivesBatches() && v.GetLastState().Table == rows
	reorderContext, cancel := context.WithTimeout(ctx, reorderTimeout)
	defer cancel()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for rows.GetOffset() < partial.HeadOffset {
		var err error
		switch {
		case !v.isFoldingQueue && v.findQueuedLocked(rows.GetOffset(), partial.InstanceID) != nil:
			err = v.foldQueueLocked(ctx, rows, partial.InstanceID)
		case v.isFoldingQueue, mayWait && v.isBarrierRunning:
			err = v.waitForBarrierLocked(ctx)
		case mayWait && partial.HasPredecessors && reorderContext.Err() == nil:
			_ = v.waitForBarrierLocked(reorderContext) // The next iteration sees a timeout.
		default:
			return nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// foldQueueLocked folds what the queue has at its start, also for later calls, and wakes those. It unlocks the mutex meanwhile.
func (v *View) foldQueueLocked(ctx context.Context, rows *table.Table, instanceID uint32) (err error) {
	v.isFoldingQueue = true
	defer func() {
		v.isFoldingQueue = false
		v.queuedSnapshots = slices.DeleteFunc(v.queuedSnapshots, func(queued queuedSnapshot) bool { return queued.HeadOffset <= rows.GetOffset() })
		v.wakeWaitersLocked()
	}()
	for count := len(v.queuedSnapshots); count > 0 && err == nil; count-- {
		next := v.findQueuedLocked(rows.GetOffset(), instanceID)
		if next == nil {
			break
		}
		err = v.foldSnapshotLocked(ctx, rows, *next)
	}
	return err
}

// foldSnapshotLocked unlocks the mutex meanwhile.
func (v *View) foldSnapshotLocked(ctx context.Context, rows *table.Table, queued queuedSnapshot) error {
	v.mutex.Unlock()
	defer v.mutex.Lock()
	v.extendLineage(&queued.Snapshot)
	err := rows.SkipOffsets(ctx, collection.OffsetRange{Start: queued.quietOffset, End: queued.BatchOffset})
	if err == nil && len(queued.Batches) > 0 {
		err = rows.ApplyBatches(ctx, queued.BatchOffset, queued.Batches)
	}
	if err == nil && rows.GetOffset() < queued.HeadOffset {
		err = errcode.Errorf(errcode.Internal, "a snapshot with head_offset=%d ends at offset=%d", queued.HeadOffset, rows.GetOffset())
	}
	return v.ConvertTableError(err)
}
