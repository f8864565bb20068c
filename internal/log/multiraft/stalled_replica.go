package multiraft

import (
	"cmp"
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
	// maxRelocatedBytes bounds the entries that are copied at once, because they pass through memory as one batch.
	// It is also how far copies may exceed the budget.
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
	if w.diskUsage < reclaimShare || s.wal.IsFull() {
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
	// A leader's appends would cancel a relocation of several chunks.
	maxBytes := s.config.getRelocationChunkBytes()
	if selected != nil && !selected.hasLiveLeader() {
		maxBytes += int64((1 - w.diskUsage) * float64(s.disk.budgetBytes.Load()))
	}
	if 2*totalBytes > sumFileBytes(files, oldestFile)-sumFileBytes(files, otherFile) || selectedBytes > min(maxBytes, s.disk.availableBytes/2) {
		return nil
	}
	return selected
}

func (c *Config) getRelocationChunkBytes() int64 {
	return cmp.Or(c.relocationChunkBytes, maxRelocatedBytes)
}

// copyRun holds the copies of consecutive entries.
type copyRun struct {
	firstIndex uint64
	slots      []slot
}

func (c *copyRun) appendSlot(index uint64, copied slot) {
	if index != c.firstIndex+uint64(len(c.slots)) {
		*c = copyRun{firstIndex: index}
	}
	c.slots = append(c.slots, copied)
}

// recoverRelocation replays the copies from firstIndex on. Earlier ones belong to a canceled relocation.
func (r *Replica) recoverRelocation(firstIndex uint64) error {
	copies := r.recoveredCopies
	r.recoveredCopies = copyRun{}
	for i, copied := range copies.slots {
		if index := copies.firstIndex + uint64(i); index >= firstIndex {
			if err := r.log.recoverSlot(index, copied); err != nil {
				return err
			}
		}
	}
	return nil
}

// relocation copies the retained entries of a replica. Any change of those cancels it.
type relocation struct {
	replica       *Replica
	firstIndex    uint64
	originalSlots []slot
	copyLocations []wal.Location
}

// readChunk returns the next entries to copy: at least one, and otherwise at most maxBytes.
func (m *relocation) readChunk(maxBytes int64) (entries []*raftpb.Entry, _ error) {
	for i := len(m.copyLocations); i < len(m.originalSlots); i++ {
		if maxBytes -= int64(m.originalSlots[i].location.Length); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entry, err := m.replica.log.readEntry(m.replica.session.wal, m.firstIndex+uint64(i))
		if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// relocateStalledEntries copies one chunk of the retained entries of at most one replica.
func (w *walRetention) relocateStalledEntries(files []wal.FileInfo) error {
	s := w.session
	var current *relocation
	s.runLocked(func() {
		if w.relocationSequence > s.wal.GetSyncedSequence() {
			return
		}
		if current, w.relocation = w.relocation, nil; current != nil {
			return
		}
		if r := w.selectRelocatedReplica(files); r != nil {
			current = &relocation{replica: r, firstIndex: r.checkpoint.RetainedIndex, originalSlots: slices.Clone(r.getRetainedSlots())}
		}
	})
	if current == nil {
		return nil
	}
	entries, err := current.readChunk(s.config.getRelocationChunkBytes())
	if errcode.GetCode(err) == errcode.Truncated {
		return nil // A new leader has shortened the log.
	} else if err != nil {
		return err
	}
	s.runLocked(func() {
		if r := current.replica; r.isActive && slices.Equal(current.originalSlots, r.getRetainedSlots()) {
			w.writeChunk(current, entries)
		}
	})
	s.wal.Flush()
	return nil
}

// writeChunk appends entries, and after the last chunk gives the replica their new locations. An only chunk is one batch of
// recordEntry, because at recovery the first of those replaces all of the originals.
func (w *walRetention) writeChunk(current *relocation, entries []*raftpb.Entry) {
	r, log, kind := current.replica, w.session.wal, uint8(recordCopy)
	if len(entries) == len(current.originalSlots) {
		kind = recordEntry
	}
	records := make([]wal.Record, len(entries))
	for i, entry := range entries {
		records[i] = wal.Record{Prefix: r.appendEntryPrefix(nil, kind, entry), Body: entry.Data}
	}
	locations, sequence := log.AppendAtomically(records)
	current.copyLocations, w.relocationSequence = append(current.copyLocations, locations...), sequence
	first := current.originalSlots[0]
	w.relocatedFile = first.location.File
	if len(current.copyLocations) < len(current.originalSlots) {
		w.relocation = current
		return
	}
	if kind == recordCopy {
		firstEntry := newEntry(first.term, current.firstIndex, first.entryType, nil)
		_, w.relocationSequence = log.Append(r.appendEntryPrefix(nil, recordRelocation, firstEntry), nil)
	}
	r.log.relocateEntries(entries, current.copyLocations)
}
