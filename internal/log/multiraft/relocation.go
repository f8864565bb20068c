package multiraft

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// The entries of stalled replicas move from the oldest files to the end of the WAL, one chunk at a time, so that needs the space
// of two chunks. A slot takes the location of its copy only after the sync, and until then retains the original's file.

const (
	// A chunk passes through memory. It has at most maxRelocatedBytes and 1/relocationBudgetDivisor of the budget, or one entry.
	maxRelocatedBytes       = maxPendingWALBytes / 2
	relocationBudgetDivisor = 16
	// maxRelocationFactor bounds the copied bytes per byte of new entries, beyond one budget. An idle node therefore stops copying.
	maxRelocationFactor = 16
	// minReclaimShare is the least share of the budget that the other replicas may fill beside stalled ones.
	minReclaimShare = 1.0 / 16
)

// movedEntry is an entry of the chunk in progress.
type movedEntry struct {
	replica      *Replica
	index        uint64
	original     raftstore.Slot
	copyLocation wal.Location
}

// listStalledReplicas omits a lagging follower that retains more than one chunk, because its disk has to catch up.
func (w *walRetention) listStalledReplicas() (replicas []*Replica, bytesByFile map[wal.FileNumber]int64) {
	bytesByFile = map[wal.FileNumber]int64{}
	for _, r := range w.session.replicas {
		if !r.isActive || !r.isStalled() ||
			r.hasLiveLeader() && sumSlotBytes(r.log.GetSlots(r.checkpoint.RetainedIndex)) > maxLaggingRetainedBytes {
			continue
		}
		replicas = append(replicas, r)
		for _, run := range r.log.IterateRuns(r.checkpoint.RetainedIndex) {
			for len(run) > 0 {
				count := raftstore.CountSlotsBefore(run, run[0].Location.File+1)
				bytesByFile[run[0].Location.File] += sumSlotBytes(run[:count])
				run = run[count:]
			}
		}
	}
	return replicas, bytesByFile
}

func sumSlotBytes(slots []raftstore.Slot) (sizeBytes int64) {
	for i := range slots {
		sizeBytes += int64(slots[i].Location.Length)
	}
	return sizeBytes
}

// planRelocation sets stalledReplicas and relocationLimit. The other replicas get reclaimShare of the space that the stalled ones
// leave. Stalled entries do not count toward it, so copying them does not advance the limit.
func (w *walRetention) planRelocation(files []wal.FileInfo) {
	if w.stalledReplicas, w.relocationLimit = nil, 0; w.diskUsage < reclaimShare {
		return
	}
	replicas, bytesByFile := w.listStalledReplicas()
	otherFiles, stalledBytes := slices.Clone(files), int64(0)
	for i, file := range files {
		otherFiles[i].SizeBytes -= bytesByFile[file.Number]
		stalledBytes += bytesByFile[file.Number]
	}
	budget := float64(w.session.disk.budgetBytes.Load())
	keptBytes := max(reclaimShare*(budget-float64(stalledBytes)/statemachine.SharedDiskUsage), minReclaimShare*budget)
	w.stalledReplicas, w.relocationLimit = replicas, findReclaimFile(otherFiles, w.neededFile, int64(keptBytes))
}

// selectChunk returns entries from the oldest files below relocationLimit that only stalled replicas retain.
func (w *walRetention) selectChunk() (chunk []movedEntry) {
	s, budgetBytes := w.session, w.session.disk.budgetBytes.Load()
	w.relocatedBytes = max(0, w.relocatedBytes-maxRelocationFactor*s.disk.appendedBytes.Swap(0))
	if len(w.stalledReplicas) == 0 || w.relocatedBytes > budgetBytes || s.wal.IsFull() {
		return nil
	}
	isStalled := func(r *Replica) bool { return r.isActive && slices.Contains(w.stalledReplicas, r) }
	limit := min(w.relocationLimit, w.getOldestPinnedFile(w.getOldestReplicaFile(isStalled)))
	maxBytes := cmp.Or(s.config.relocationChunkBytes, min(maxRelocatedBytes, budgetBytes/relocationBudgetDivisor))
	var sizeBytes int64
	for file := w.neededFile; file < limit; file++ {
		for _, r := range w.stalledReplicas {
			for firstIndex, run := range r.log.IterateRuns(r.checkpoint.RetainedIndex) {
				for i := raftstore.CountSlotsBefore(run, file); i < len(run) && run[i].Location.File == file; i++ {
					if sizeBytes += int64(run[i].Location.Length); sizeBytes > maxBytes && len(chunk) > 0 || sizeBytes > s.disk.availableBytes/2 {
						return chunk
					}
					chunk = append(chunk, movedEntry{replica: r, index: firstIndex + uint64(i), original: run[i]})
				}
			}
		}
	}
	return chunk
}

// isCurrent is false once the entry was replaced or dropped.
func (m *movedEntry) isCurrent() bool {
	l := &m.replica.log
	return m.replica.isActive && m.index >= l.GetFirstIndex() && m.index <= l.GetLastIndex() &&
		l.GetSlots(m.index)[0] == m.original
}

// relocateStalledEntries finishes the previous chunk if it is synced, and then appends the next.
func (w *walRetention) relocateStalledEntries() error {
	s := w.session
	var chunk []movedEntry
	s.runLocked(func() {
		if w.relocationSequence > s.wal.GetSyncedSequence() {
			return
		}
		for _, moved := range w.relocation {
			if moved.isCurrent() {
				moved.replica.log.RelocateEntry(moved.index, moved.copyLocation)
			}
		}
		w.relocation, chunk = nil, w.selectChunk()
	})
	if len(chunk) == 0 {
		return nil
	}
	entries := make([]*raftpb.Entry, len(chunk))
	for i, moved := range chunk {
		var err error
		if entries[i], err = moved.replica.log.ReadEntry(s.wal, moved.index); errcode.GetCode(err) == errcode.Truncated {
			return nil // A new leader has shortened the log.
		} else if err != nil {
			return err
		}
	}
	s.runLocked(func() {
		var prefix [raftstore.EntryPrefixBytes]byte
		for i, moved := range chunk {
			if moved.isCurrent() {
				encodedPrefix := moved.replica.appendEntryPrefix(prefix[:0], raftstore.RecordMove, entries[i])
				moved.copyLocation, w.relocationSequence = s.wal.Append(encodedPrefix, entries[i].Data)
				w.relocation = append(w.relocation, moved)
				w.relocatedBytes += int64(moved.copyLocation.Length)
			}
		}
	})
	s.wal.Flush()
	return nil
}
