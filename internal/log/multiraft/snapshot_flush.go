package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

// Retained entries are most of a snapshot's bytes. So a leader first asks its Application to release them, through
// LogStatus.ReclaimIndex, and then sends what is left (journal/decisions/fast-replacement.md).

const (
	// Fewer than minSnapshotFlushBytes of entries are sent sooner than they are flushed.
	minSnapshotFlushBytes = 1 << 20
	// The wait for a flush that makes progress ends after maxSnapshotFlushFactor times its timeout.
	maxSnapshotFlushFactor = 5
	// maxFlushSpacing bounds the time between the flush requests of two groups, and what pacing adds to the timeout.
	maxFlushSpacing = 4 * time.Second
)

// getMinSnapshotFlushBytes is lower for a WAL of which minSnapshotFlushBytes would be a large share.
func (c *Config) getMinSnapshotFlushBytes() int64 { return min(minSnapshotFlushBytes, c.WALBytes/64) }

// snapshotFlushSchedule spreads the flushes of all groups, which use the same link as the catch-up.
type snapshotFlushSchedule struct {
	nextRequestTime time.Time
	// progressTime is when a flush last released entries for which a snapshot waits.
	progressTime time.Time
}

// getSnapshotFlushIndex returns the index below which the Application should release its entries for remote, or 0.
func (r *remoteReplica) getSnapshotFlushIndex() uint64 {
	if r.lag == nil || r.lag.snapshot.stage != stageFlushing {
		return 0
	}
	return r.lag.snapshot.flushIndex
}

// getRetainedIndex returns the first entry of a checkpoint of the current state.
func (r *Replica) getRetainedIndex() uint64 {
	index, isRetained := r.application.GetRetainedIndex()
	if !isRetained {
		return r.appliedIndex + 1
	}
	// What an earlier checkpoint has released may be deleted already.
	return max(r.checkpoint.RetainedIndex, min(r.appliedIndex+1, uint64(index)))
}

// requestFlush leaves f in stageQueued while the previous flushes have not had their time.
func (q *catchUpQueue) requestFlush(f *laggingFollower, retainedBytes int64) {
	r, choice, now := f.leader, &f.snapshot, time.Now()
	choice.flushTimeout = q.session.config.SnapshotFlushTimeout
	if q.getFlow().IsPaced() {
		if now.Before(q.flushes.nextRequestTime) {
			choice.stage = stageQueued
			return
		}
		getDuration := func(byteCount int64, class overload.Class) time.Duration {
			seconds := float64(byteCount) / q.session.config.Controller.GetFlow(class).GetRate()
			return min(time.Duration(seconds*float64(time.Second)), maxFlushSpacing)
		}
		q.flushes.nextRequestTime = now.Add(getDuration(retainedBytes, overload.ClassCatchUp))
		choice.flushTimeout += getDuration(2*retainedBytes, overload.ClassFlush) // A compactor in another process also reads them.
	}
	choice.stage, choice.flushStartTime = stageFlushing, now
	choice.flushIndex, choice.retainedIndex = r.appliedIndex+1, r.getRetainedIndex()
}

// isFlushInProgress is false once the flush of f has ended, or is too slow. Groups share their compactor, so the progress of any
// of them extends the wait.
func (q *catchUpQueue) isFlushInProgress(f *laggingFollower) bool {
	r, choice, timeout := f.leader, &f.snapshot, f.snapshot.flushTimeout
	if index := r.getRetainedIndex(); index > choice.retainedIndex {
		choice.retainedIndex, q.flushes.progressTime = index, time.Now()
	}
	elapsed := time.Since(choice.flushStartTime)
	return min(elapsed, time.Since(q.flushes.progressTime)) < timeout && elapsed < maxSnapshotFlushFactor*timeout &&
		r.sumLogBytes(choice.retainedIndex, choice.flushIndex) >= q.session.config.getMinSnapshotFlushBytes()
}
