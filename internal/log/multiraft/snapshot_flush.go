package multiraft

import (
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// Retained entries are most of a snapshot's bytes. So a leader first asks its Application to release them, through
// LogStatus.ReclaimIndex, and then sends what is left (journal/decisions/fast-replacement.md).

const (
	// Fewer than minSnapshotFlushBytes of entries are sent sooner than they are flushed.
	minSnapshotFlushBytes = 1 << 20
	// The wait for a flush that makes progress ends after maxSnapshotFlushFactor times Config.SnapshotFlushTimeout.
	maxSnapshotFlushFactor    = 5
	snapshotFlushPollInterval = 50 * time.Millisecond
)

// requestSnapshotFlush sets remote.snapshotFlushIndex, which holds until the end of the snapshot.
func (r *Replica) requestSnapshotFlush(remote *remoteReplica) {
	if r.session.config.SnapshotFlushTimeout > 0 && r.needsSnapshotFlush(r.getRetainedIndex(), r.appliedIndex+1) {
		remote.snapshotFlushIndex = r.appliedIndex + 1
	}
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

// needsSnapshotFlush reports whether the entries in [startIndex, endIndex) have minSnapshotFlushBytes.
func (r *Replica) needsSnapshotFlush(startIndex, endIndex uint64) bool {
	if startIndex >= endIndex {
		return false
	}
	byteCount := 0
	for _, slot := range r.log.GetSlots(startIndex)[:endIndex-startIndex] {
		byteCount += int(slot.Location.Length)
		if byteCount >= minSnapshotFlushBytes {
			return true
		}
	}
	return false
}

// waitForFlush returns when the requested flush has ended, or is too slow. Groups share their compactor, so the
// progress of any of them extends the wait.
func (w *snapshotSender) waitForFlush(term uint64) {
	r, s := w.replica, w.replica.session
	startTime, timeout := time.Now(), s.config.SnapshotFlushTimeout
	var previousIndex uint64
	needsWait := func() bool {
		if w.remote.snapshotFlushIndex == 0 || !r.isActive || r.term != term || r.leaderID != r.id {
			return false
		}
		retainedIndex := r.getRetainedIndex()
		if previousIndex != 0 && retainedIndex > previousIndex {
			s.snapshotFlushProgressTime = time.Now()
		}
		previousIndex = retainedIndex
		elapsed := time.Since(startTime)
		return min(elapsed, time.Since(s.snapshotFlushProgressTime)) < timeout &&
			elapsed < maxSnapshotFlushFactor*timeout && r.needsSnapshotFlush(retainedIndex, w.remote.snapshotFlushIndex)
	}
	for {
		isWaiting := false
		s.runLocked(func() { isWaiting = needsWait() })
		if !isWaiting || !clock.SleepFor(s.ctx, snapshotFlushPollInterval) {
			return
		}
	}
}
