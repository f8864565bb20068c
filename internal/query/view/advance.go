package view

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
)

// reorderTimeout is how long a partition waits for the records of a snapshot that another has overtaken, before it reads the log.
const reorderTimeout = 5 * time.Millisecond

// AdvanceToSnapshot returns a state that holds at least [0, partial.HeadOffset). partial must come from a
// barrier for the same tenant and database. Logged records are immutable, so the caller waits for a barrier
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
	quietOffsets, batches := partial.selectRecords(v.key.Hashes)
	if rows.GetOffset() < quietOffsets.Start && !v.receivesBatches() && v.GetLastState().Table == rows {
		v.waitForOffset(ctx, rows, quietOffsets.Start, partial.HasPredecessors)
	}
	if rows.GetOffset() >= quietOffsets.Start {
		v.extendLineage(snapshot)
	}
	if err := rows.SkipOffsets(ctx, quietOffsets); err != nil {
		return State{}, v.ConvertTableError(err)
	}
	if len(batches) > 0 && rows.GetOffset() >= quietOffsets.End {
		if err := rows.ApplyBatches(ctx, quietOffsets.End, batches); err != nil {
			return State{}, v.ConvertTableError(err)
		}
		v.mutex.Lock()
		v.wakeWaitersLocked()
		v.mutex.Unlock()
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
	quietOffsets, _ := partial.selectRecords(v.key.Hashes)
	rows := v.table.Load()
	return rows != nil && !v.isManifestStale.Load() && rows.GetOffset() >= quietOffsets.Start && v.matchLineage(&partial.Snapshot)
}

// waitForOffset returns once rows has reached offset, or neither a running barrier nor, if isSent, an earlier snapshot will take it there.
func (v *View) waitForOffset(ctx context.Context, rows *table.Table, offset collection.Offset, isSent bool) {
	reorderContext, cancel := context.WithTimeout(ctx, reorderTimeout)
	defer cancel()
	v.mutex.Lock()
	defer v.mutex.Unlock()
	for rows.GetOffset() < offset && (v.isBarrierRunning || isSent) {
		waitContext := ctx
		if !v.isBarrierRunning {
			waitContext = reorderContext
		}
		if v.waitForBarrierLocked(waitContext) != nil {
			return
		}
	}
}
