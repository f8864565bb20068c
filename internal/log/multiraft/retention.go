package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	retentionInterval = 100 * time.Millisecond
	// reclaimShare is the share of the budget that the newest entries may fill before the Applications are
	// asked to release older ones. The rest absorbs writes until they have.
	reclaimShare = 0.5
	// Above the budget, only the groups that retain one of the oldest blockingFileCount files ask for further entries.
	blockingFileCount = 4
	// checkpointShare is the share of the budget that a checkpoint must be able to release to run early.
	checkpointShare = 1.0 / 16
	// Above reclaimShare, checkpoints look for released entries after reclaimCheckpointInterval. A busy log stays at that
	// share, so only a relocation or a usage of pressureShare selects pressureCheckpointInterval.
	reclaimCheckpointInterval, pressureCheckpointInterval = 2 * time.Second, 500 * time.Millisecond
	pressureShare                                         = reclaimShare + 2*checkpointShare
	// Files that are not needed may fill releasedShare of the needed bytes, or minReleasedBytes. A follower
	// that lacks more is served as fast by a snapshot. And until files are recycled, each new one must be zeroed first.
	releasedShare    = 0.5
	minReleasedBytes = 512 << 20
	// maxPinnedShare is the share of the budget that a transfer may retain. It is below statemachine.ReservedDiskUsage.
	maxPinnedShare = 0.75
	// spoolShare is the share of the budget at which the pin of a CheckpointReader is asked to spool its entries.
	spoolShare = pressureShare
	// Behind maxExpiredFileCount needed files the log does not rotate by age. That would delete nothing, and a preallocated
	// file uses its whole size.
	maxExpiredFileCount = 4
)

// filePin keeps the WAL files from file on, for a snapshot or backup in transit. Changes need the loopLock.
type filePin struct {
	file wal.FileNumber
	// stagedBytes is the size of the entries that a received snapshot has written.
	stagedBytes int64
	// isCanceled means that the files may be deleted. Reads then return errcode.Truncated, and a received snapshot is refused.
	isCanceled bool
	// spoolDemand, if not nil, asks the owner to copy the entries and to remove the pin. That depends only on the local disk,
	// so the pin is not canceled.
	spoolDemand signal
}

// walRetention deletes WAL files and reports disk pressure. It is guarded by the loopLock.
type walRetention struct {
	session *session
	// replayFile is the oldest file with records that the stored checkpoint may not cover.
	replayFile wal.FileNumber
	// neededFile is the oldest file that the last releaseFiles had to keep.
	neededFile wal.FileNumber
	// The entries of stalledReplicas in files below relocationLimit are due for relocation.
	stalledReplicas []*Replica
	relocationLimit wal.FileNumber
	// relocation is the chunk whose copies end at relocationSequence, or nil.
	relocation         []movedEntry
	relocationSequence wal.Sequence
	// relocatedBytes counts copies, minus maxRelocationFactor times the bytes of new entries.
	relocatedBytes int64
	pins           map[*filePin]struct{}
	diskUsage      float64
	isWALFull      bool
	// releaseTimes records since when each file has been unneeded.
	releaseTimes           map[wal.FileNumber]time.Time
	lastPressureCheckpoint time.Time
}

func (w *walRetention) pinFiles(file wal.FileNumber) *filePin {
	pin := &filePin{file: file}
	w.pins[pin] = struct{}{}
	return pin
}

// runRetention deletes WAL files. It is separate from runCheckpoints, which waits for it on a full disk.
func (w *walRetention) runRetention() error {
	s := w.session
	for clock.SleepFor(s.ctx, retentionInterval) {
		files := s.wal.GetFiles()
		if s.measureSpace(files); len(files) == 0 {
			continue
		}
		var limit wal.FileNumber
		var needsRotation bool
		s.runLocked(func() {
			s.snapshots.expireStagedSnapshots()
			limit, needsRotation = w.releaseFiles(files), w.needsRotation(files[len(files)-1])
		})
		if needsRotation {
			s.wal.Rotate()
		}
		if err := s.wal.DeleteFilesBefore(limit); err != nil {
			return err
		}
		if err := w.relocateStalledEntries(); err != nil {
			return err
		}
	}
	return nil
}

// needsRotation reports whether the log must leave its active file, because only a file that is no longer written can be deleted.
func (w *walRetention) needsRotation(active wal.FileInfo) bool {
	s := w.session
	if active.FirstRecordTime.IsZero() || s.wal.GetPendingBytes() > 0 || s.wal.IsFull() {
		return false
	}
	isExpired := time.Since(active.FirstRecordTime) > s.config.RetentionPeriod/2
	return isExpired && active.Number < w.neededFile+maxExpiredFileCount || s.exceedsReducedBudget(active)
}

// getOldestReplicaFile returns the oldest file that the stored checkpoint needs, without the replicas that satisfy isSkipped.
func (w *walRetention) getOldestReplicaFile(isSkipped func(*Replica) bool) wal.FileNumber {
	file := w.replayFile
	for _, replicas := range []map[statemachine.ShardID]*Replica{w.session.replicas, w.session.replacedReplicas} {
		for _, r := range replicas {
			if r != nil && !isSkipped(r) {
				file = r.log.GetOldestFile(r.checkpoint.RetainedIndex, file)
			}
		}
	}
	return file
}

func (w *walRetention) getOldestPinnedFile(limit wal.FileNumber) wal.FileNumber {
	for pin := range w.pins {
		limit = min(limit, pin.file)
	}
	return limit
}

// cancelSlowPins ends the transfers that would soon stop the writes of all groups. The replicas need the files from replicaFile on.
func (w *walRetention) cancelSlowPins(files []wal.FileInfo, replicaFile wal.FileNumber) {
	if len(w.session.replacedReplicas) > 0 {
		return // A checkpoint that is being stored may name the entries of a pin.
	}
	budget := float64(w.session.disk.budgetBytes.Load())
	limitBytes := int64(maxPinnedShare * budget)
	for pin := range w.pins {
		limitBytes += pin.stagedBytes
	}
	for pin := range w.pins {
		if pinnedBytes := sumFileBytes(files, pin.file); pin.spoolDemand != nil {
			if float64(pinnedBytes) >= spoolShare*budget {
				pin.spoolDemand.send()
			}
		} else if pinnedBytes >= limitBytes && sumFileBytes(files, replicaFile) < limitBytes {
			pin.isCanceled = true
			delete(w.pins, pin)
		}
	}
}

func sumFileBytes(files []wal.FileInfo, first wal.FileNumber) (size int64) {
	for _, file := range files {
		if file.Number >= first {
			size += file.SizeBytes
		}
	}
	return size
}

// releaseFiles removes the deletable files from the replicas' logs, and returns the first file to keep.
func (w *walRetention) releaseFiles(files []wal.FileInfo) wal.FileNumber {
	s := w.session
	replicaFile := w.getOldestReplicaFile(func(*Replica) bool { return false })
	w.cancelSlowPins(files, replicaFile)
	neededFile := w.getOldestPinnedFile(replicaFile)
	w.neededFile = neededFile
	if isWALFull := s.isDiskFull(); isWALFull != w.isWALFull {
		w.isWALFull = isWALFull
		s.logger.Warn("disk space for the WAL changed", "is_full", isWALFull)
	}
	isFull := s.store.TakeFullDiskFlag() || w.isWALFull
	w.updatePressure(files, neededFile, isFull)

	totalBytes := sumFileBytes(files, 0)
	s.host.metrics.walBytes.Set(float64(totalBytes))
	// Spares and the writes until the next call count toward the budget.
	excessBytes := totalBytes + (wal.MaxSpareCount+2)*s.config.getWALFileBytes() - s.disk.budgetBytes.Load()
	neededBytes := sumFileBytes(files, neededFile)
	maxReleasedBytes := max(int64(releasedShare*float64(neededBytes)), minReleasedBytes)
	// A checkpoint releases several files at once. Deleting more than can become spares would need zeroed ones later.
	if totalBytes-neededBytes > maxReleasedBytes && s.wal.GetSpareCount() < wal.MaxSpareCount {
		excessBytes = max(excessBytes, files[0].SizeBytes)
	}
	limit := files[0].Number
	for i, file := range files[:len(files)-1] {
		if file.Number >= neededFile {
			break
		}
		if _, ok := w.releaseTimes[file.Number]; !ok {
			w.releaseTimes[file.Number] = time.Now()
		}
		if limit == file.Number && (isFull || excessBytes > 0 || time.Since(w.releaseTimes[file.Number]) >= s.config.RetentionPeriod) {
			delete(w.releaseTimes, file.Number)
			limit, excessBytes = min(files[i+1].Number, neededFile), excessBytes-file.SizeBytes
		}
	}
	if limit != files[0].Number {
		for _, r := range s.replicas {
			r.leaveSteadyLeader() // Its replay needs the entries.
			r.log.DropFilesBefore(limit)
			r.statusFirstIndex.Store(r.log.GetFirstIndex())
		}
	}
	return limit
}

// findReclaimFile returns the oldest of the newest files that fit keptBytes, or 0 if all from neededFile on do.
func findReclaimFile(files []wal.FileInfo, neededFile wal.FileNumber, keptBytes int64) wal.FileNumber {
	for i := len(files) - 1; i > 0 && files[i].Number > neededFile; i-- {
		if keptBytes -= files[i].SizeBytes; keptBytes < files[i-1].SizeBytes {
			return files[i].Number
		}
	}
	return 0
}

func (w *walRetention) updatePressure(files []wal.FileInfo, neededFile wal.FileNumber, isFull bool) {
	s := w.session
	budget := float64(s.disk.budgetBytes.Load())
	w.diskUsage = min(1, float64(sumFileBytes(files, neededFile))/budget)
	keptBytes := int64(budget * reclaimShare)
	if isFull {
		w.diskUsage, keptBytes = 1, 0
	}
	s.host.metrics.diskUsage.Set(w.diskUsage)

	if w.diskUsage >= pressureShare {
		s.config.Controller.GetFlow(overload.ClassFlush).SuspendRateLimit(pressureCheckpointInterval)
	}
	w.planRelocation(files)
	reclaimFile := max(findReclaimFile(files, neededFile, keptBytes), w.relocationLimit)
	for _, r := range s.replicas {
		r.reclaimIndex = 0
		if reclaimFile != 0 {
			r.reclaimIndex = r.log.FindFirstIndexFrom(reclaimFile)
		}
		r.isYieldingWAL = w.diskUsage >= 1 && !isFull && r.checkpoint.RetainedIndex >= r.log.FindFirstIndexFrom(neededFile+blockingFileCount)
	}
	hasLongReplay := float64(sumFileBytes(files, w.replayFile+1)) > budget*checkpointShare
	interval := reclaimCheckpointInterval
	if w.diskUsage >= pressureShare || w.relocationLimit != 0 {
		interval = pressureCheckpointInterval
	}
	if hasLongReplay || (reclaimFile != 0 && time.Since(w.lastPressureCheckpoint) >= interval) {
		w.lastPressureCheckpoint = time.Now()
		s.checkpointer.wakeSignal.send()
	}
}

// publishLogStatus combines the local disk pressure with the followers' reports.
func (r *Replica) publishLogStatus() {
	s := r.session
	reclaimIndex, diskUsage := r.reclaimIndex, s.retention.diskUsage
	var flushIndex uint64
	maxDiskUsage := diskUsage
	if r.leadership.IsLeader {
		usages := append(make([]float64, 0, 8), diskUsage)
		voterCount := 0
		for _, m := range r.config.Members {
			if !m.IsLearner {
				voterCount++
			}
			remote := r.remotes[m.ReplicaID]
			if remote == nil {
				continue
			}
			flushIndex = max(flushIndex, remote.getSnapshotFlushIndex())
			if s.isRecent(remote.lastHeardTick) {
				if remote.report.reclaimIndex > r.checkpoint.RetainedIndex { // A lagging follower also asks for released entries.
					reclaimIndex, maxDiskUsage = max(reclaimIndex, remote.report.reclaimIndex), max(maxDiskUsage, remote.peer.diskUsage)
				}
				if !m.IsLearner {
					usages = append(usages, remote.peer.diskUsage)
				}
			}
		}
		// A quorum is the leader and the emptiest followers.
		slices.Sort(usages[1:])
		diskUsage = max(diskUsage, usages[min(voterCount/2, len(usages)-1)])
	}
	r.statusFirstIndex.Store(r.log.GetFirstIndex())
	r.statusReclaimIndex.Store(max(reclaimIndex, flushIndex))
	r.isReclaimPaced.Store(reclaimIndex == 0 || maxDiskUsage < pressureShare)
	r.diskUsageBits.Store(math.Float64bits(diskUsage))
}
