package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// A replica that applies nothing releases nothing, and its oldest entry retains all later files of the shared WAL. That is a
// replica that was removed, has no leader, needs a snapshot or is on a full disk. Under disk pressure it gives up the entries that
// its group has released, and the others are copied to the end of the WAL. Its term, vote and last position never change.

const (
	// releasePollDiskUsage is the share of the budget from which a follower that retains old files asks what its group has released.
	releasePollDiskUsage = 0.6
	// maxRelocatedBytes bounds the entries of one replica that are copied, because they pass through memory as one batch.
	maxRelocatedBytes = 128 << 20
)

// releasePoint says that the state of a group needs no entry below RetainedIndex from AppliedIndex on.
type releasePoint struct{ RetainedIndex, AppliedIndex uint64 }

func (s *replicaState) getReleasePoint() releasePoint {
	return releasePoint{s.RetainedIndex, max(s.AppliedIndex, s.CompleteIndex)}
}

func (r *Replica) recordReleasePoint(point releasePoint) {
	if point.RetainedIndex > r.groupRelease.RetainedIndex {
		r.groupRelease = point
	}
}

func (r *Replica) retainsOldFiles() bool { return r.reclaimIndex > r.checkpoint.RetainedIndex }

func (r *Replica) needsReleasePoint() bool {
	return r.leaderID != r.id && r.retainsOldFiles() && r.session.retention.diskUsage >= releasePollDiskUsage
}

// adoptReleasePoint raises the retained index of state toward that of the group. A diverged replica has other entries than its group.
func (r *Replica) adoptReleasePoint(state replicaState) replicaState {
	index := min(r.groupRelease.RetainedIndex, state.AppliedIndex+1)
	if index > state.RetainedIndex && r.retainsOldFiles() && !r.restart.isDiverged {
		state.RetainedIndex, state.CompleteIndex = index, max(state.CompleteIndex, r.groupRelease.AppliedIndex)
	}
	return state
}

func (r *Replica) isStalled() bool {
	return !r.hasLiveLeader() || r.groupRelease.RetainedIndex > r.appliedIndex
}

func (r *Replica) getRetainedSlots() []slot {
	return r.log.slots[r.checkpoint.RetainedIndex-r.log.firstIndex:]
}

// selectRelocatedReplica returns the stalled replica with the oldest entry, if copying releases at least twice what it writes.
func (w *walRetention) selectRelocatedReplica(files []wal.FileInfo) (selected *Replica) {
	s := w.session
	if w.diskUsage < reclaimShare || s.wal.IsFull() || w.relocationSequence > s.wal.GetSyncedSequence() {
		return nil
	}
	isCandidate := func(r *Replica) bool { return r.isActive && r.isStalled() && r.retainsOldFiles() }
	otherFile := w.getOldestPinnedFile(w.getOldestReplicaFile(isCandidate))
	oldestFile := otherFile
	var totalBytes, selectedBytes int64
	for _, r := range s.replicas {
		file := r.log.getOldestFile(r.checkpoint.RetainedIndex, otherFile)
		if file == otherFile {
			continue
		}
		var sizeBytes int64
		for _, retained := range r.getRetainedSlots() {
			sizeBytes += int64(retained.location.Length)
		}
		if totalBytes += sizeBytes; file < oldestFile {
			selected, selectedBytes, oldestFile = r, sizeBytes, file
		}
	}
	if 2*totalBytes > sumFileBytes(files, oldestFile)-sumFileBytes(files, otherFile) || selectedBytes > min(maxRelocatedBytes, s.disk.availableBytes/2) {
		return nil
	}
	return selected
}

// relocateStalledEntries writes the retained entries of at most one replica again. They share a batch, because at recovery
// the first of them replaces all of the originals.
func (w *walRetention) relocateStalledEntries(files []wal.FileInfo) error {
	s := w.session
	var r *Replica
	var firstIndex uint64
	var slots []slot
	s.runLocked(func() {
		if r = w.selectRelocatedReplica(files); r != nil {
			firstIndex, slots = r.checkpoint.RetainedIndex, slices.Clone(r.getRetainedSlots())
		}
	})
	if r == nil {
		return nil
	}
	entries := make([]*raftpb.Entry, len(slots))
	for i := range entries {
		var err error
		if entries[i], err = r.log.readEntry(s.wal, firstIndex+uint64(i)); errcode.GetCode(err) == errcode.Truncated {
			return nil // A new leader has shortened the log.
		} else if err != nil {
			return err
		}
	}
	s.runLocked(func() {
		if !r.isActive || !slices.Equal(slots, r.getRetainedSlots()) {
			return
		}
		records := make([]wal.Record, len(entries))
		for i, entry := range entries {
			records[i] = wal.Record{Prefix: r.appendEntryPrefix(nil, entry), Body: entry.Data}
		}
		locations, sequence := s.wal.AppendAtomically(records)
		r.log.relocateEntries(entries, locations)
		w.relocatedFile, w.relocationSequence = slots[0].location.File, sequence
	})
	s.wal.Flush()
	return nil
}
