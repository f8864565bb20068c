package multiraft

import (
	"math"
	"sync/atomic"

	"github.com/nerola/logvec/internal/log/wal"
)

const (
	// New entries never use the last maxReserveBytes of a disk, or 1/reserveDivisor of a small one, because releasing a WAL file needs
	// a checkpoint, and so does a start. The budget ends at twice that distance, which leaves room for the commands that free the log.
	maxReserveBytes = 32 << 20
	reserveDivisor  = 64
	// minBudgetFileCount is the number of files into which a reduced budget is divided, because space is reclaimed by whole files.
	minBudgetFileCount = 16
	unlimitedBytes     = math.MaxInt64 / 2
)

// diskSpace fits the WAL to its file system. After the start, only runRetention calls measureSpace, and uses the fields that are not atomic.
type diskSpace struct {
	// budgetBytes is Config.WALBytes, or less if the disk lacks the space.
	budgetBytes atomic.Int64
	// entryBytes is what further entries may use until the next measurement. It is negative once the reserve is reached.
	entryBytes atomic.Int64
	// spoolBytes is what an entrySpool may use until the next measurement, without reducing the budget.
	spoolBytes atomic.Int64
	// appendedBytes counts the entries since the last selectChunk.
	appendedBytes atomic.Int64
	// electionBytes counts the entries that admitAppend has accepted since the disk became full.
	electionBytes  atomic.Int64
	availableBytes int64
	hasWarned      bool
}

func (s *session) isDiskFull() bool {
	return s.wal.IsFull() || s.wal.IsUsingReserve() || s.disk.entryBytes.Load() < 0
}

func (s *session) measureSpace(files []wal.FileInfo) {
	d, fileBytes, pendingBytes := &s.disk, s.config.getWALFileBytes(), s.wal.GetPendingBytes()
	usage, err := s.config.FS.GetDiskUsage(s.config.Directory)
	if d.availableBytes = int64(usage.AvailBytes) - pendingBytes; err != nil || usage.TotalBytes == 0 {
		d.availableBytes = unlimitedBytes // A write still reports a full disk.
	}
	reserveBytes := int64(min(maxReserveBytes, usage.TotalBytes/reserveDivisor))
	unusedBytes := d.availableBytes + int64(s.wal.GetSpareCount())*fileBytes - 2*reserveBytes
	capacityBytes := sumFileBytes(files, 0) + pendingBytes + unusedBytes
	budgetBytes := max(1, min(s.config.WALBytes, capacityBytes))
	d.spoolBytes.Store(min(capacityBytes-s.config.WALBytes, d.availableBytes-2*reserveBytes))
	d.budgetBytes.Store(budgetBytes)
	d.entryBytes.Store(d.availableBytes - reserveBytes)
	if d.availableBytes >= reserveBytes {
		s.wal.RefillReserve(reserveBytes/2, d.availableBytes-2*reserveBytes)
	}
	if !s.isDiskFull() {
		d.electionBytes.Store(0)
	}
	isReduced := budgetBytes < s.config.WALBytes
	s.wal.SetLowOnSpace(isReduced && budgetBytes < minBudgetFileCount*fileBytes || unusedBytes < (wal.MaxSpareCount+1)*fileBytes)
	if isReduced && !d.hasWarned {
		d.hasWarned = true
		s.logger.Warn("the disk lacks space for --wal-bytes, so the WAL uses a smaller budget", "available_bytes", usage.AvailBytes, "budget_bytes", budgetBytes)
	}
}

// exceedsReducedBudget reports whether the active file is too large a share of the budget, and the disk has space for another.
func (s *session) exceedsReducedBudget(active wal.FileInfo) bool {
	budgetBytes := s.disk.budgetBytes.Load()
	return budgetBytes < s.config.WALBytes && active.SizeBytes > max(budgetBytes/minBudgetFileCount, minWALFileBytes) && s.disk.availableBytes > minWALFileBytes/2
}
