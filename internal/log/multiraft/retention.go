package multiraft

import (
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/wal"
	"github.com/nerola/logvec/internal/platform/clock"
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
	// pressureCheckpointInterval is how often checkpoints look for released entries above reclaimShare.
	pressureCheckpointInterval = 500 * time.Millisecond
	// Files that are not needed may fill releasedShare of the needed bytes, or minReleasedBytes. A follower
	// that lacks more is served as fast by a snapshot. And until files are recycled, each new one must be zeroed first.
	releasedShare    = 0.5
	minReleasedBytes = 512 << 20
)

// filePin keeps the WAL files from file on, for a snapshot in transit.
type filePin struct{ file wal.FileNumber }

// walRetention deletes WAL files and reports disk pressure. It is guarded by the loopLock.
type walRetention struct {
	session *session
	// replayFile is the oldest file with records that the stored checkpoint may not cover.
	replayFile wal.FileNumber
	pins       map[*filePin]struct{}
	diskUsage  float64
	isWALFull  bool
	// releaseTimes records since when each file has been unneeded.
	releaseTimes           map[wal.FileNumber]time.Time
	lastPressureCheckpoint time.Time
}

func (w *walRetention) pinFiles(file wal.FileNumber) *filePin {
	pin := &filePin{file}
	w.pins[pin] = struct{}{}
	return pin
}

// runRetention deletes WAL files. It is separate from runCheckpoints, which waits for it on a full disk.
func (w *walRetention) runRetention() error {
	s := w.session
	for clock.SleepFor(s.ctx, retentionInterval) {
		files := s.wal.GetFiles()
		if len(files) == 0 {
			continue
		}
		// Only a file that is no longer written can be deleted, so an idle log must leave its last one.
		if first := files[len(files)-1].FirstRecordTime; !first.IsZero() &&
			time.Since(first) > s.config.RetentionPeriod/2 && s.wal.GetPendingBytes() == 0 && !s.wal.IsFull() {
			s.wal.Rotate()
		}
		var limit wal.FileNumber
		s.runLocked(func() {
			s.snapshots.expireStagedSnapshots()
			if len(s.replacedReplicas) == 0 {
				limit = w.releaseFiles(files)
			}
		})
		if err := s.wal.DeleteFilesBefore(limit); err != nil {
			return err
		}
	}
	return nil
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
	neededFile := w.replayFile
	for _, r := range s.replicas {
		neededFile = r.log.getOldestFile(r.checkpoint.RetainedIndex, neededFile)
	}
	for pin := range w.pins {
		neededFile = min(neededFile, pin.file)
	}
	if isWALFull := s.wal.IsFull(); isWALFull != w.isWALFull {
		w.isWALFull = isWALFull
		s.logger.Warn("disk space for the WAL changed", "is_full", isWALFull)
	}
	isFull := s.store.fs.hasBeenFull.Swap(false) || w.isWALFull
	w.updatePressure(files, neededFile, isFull)

	totalBytes := sumFileBytes(files, 0)
	s.host.metrics.walBytes.Set(float64(totalBytes))
	// Spares and the writes until the next call count toward the budget.
	excessBytes := totalBytes + (wal.MaxSpareCount+2)*s.config.getWALFileBytes() - s.config.WALBytes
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
			r.log.dropFilesBefore(limit)
			r.statusFirstIndex.Store(r.log.firstIndex)
		}
	}
	return limit
}

func (w *walRetention) updatePressure(files []wal.FileInfo, neededFile wal.FileNumber, isFull bool) {
	s := w.session
	budget := float64(s.config.WALBytes)
	w.diskUsage = min(1, float64(sumFileBytes(files, neededFile))/budget)
	keptBytes := int64(budget * reclaimShare)
	if isFull {
		w.diskUsage, keptBytes = 1, 0
	}
	s.host.metrics.diskUsage.Set(w.diskUsage)

	var reclaimFile wal.FileNumber
	for i := len(files) - 1; i > 0 && reclaimFile == 0 && files[i].Number > neededFile; i-- {
		if keptBytes -= files[i].SizeBytes; keptBytes < files[i-1].SizeBytes {
			reclaimFile = files[i].Number
		}
	}
	for _, r := range s.replicas {
		r.reclaimIndex = 0
		if reclaimFile != 0 {
			r.reclaimIndex = r.log.findFirstIndexFrom(reclaimFile)
		}
		r.isYieldingWAL = w.diskUsage >= 1 && !isFull && r.checkpoint.RetainedIndex >= r.log.findFirstIndexFrom(neededFile+blockingFileCount)
	}
	hasLongReplay := float64(sumFileBytes(files, w.replayFile+1)) > budget*checkpointShare
	if hasLongReplay || (reclaimFile != 0 && time.Since(w.lastPressureCheckpoint) >= pressureCheckpointInterval) {
		w.lastPressureCheckpoint = time.Now()
		s.checkpointer.wakeSignal.send()
	}
}

// publishLogStatus combines the local disk pressure with the followers' reports.
func (r *Replica) publishLogStatus() {
	s := r.session
	reclaimIndex, diskUsage := r.reclaimIndex, s.retention.diskUsage
	if r.leadership.IsLeader {
		usages := append(make([]float64, 0, 8), diskUsage)
		voterCount := 0
		for _, m := range r.config.Members {
			if !m.IsLearner {
				voterCount++
			}
			if remote := r.remotes[m.ReplicaID]; remote != nil && s.isRecent(remote.lastHeardTick) {
				reclaimIndex = max(reclaimIndex, remote.report.reclaimIndex)
				if !m.IsLearner {
					usages = append(usages, remote.peer.diskUsage)
				}
			}
		}
		// A quorum is the leader and the emptiest followers.
		slices.Sort(usages[1:])
		diskUsage = max(diskUsage, usages[min(voterCount/2, len(usages)-1)])
	}
	r.statusFirstIndex.Store(r.log.firstIndex)
	r.statusReclaimIndex.Store(reclaimIndex)
	r.diskUsageBits.Store(math.Float64bits(diskUsage))
}
