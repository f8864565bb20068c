package compactor

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	// minTransferBytes is the least that a transfer counts, so that the latency of small ones is not taken for a slow link.
	minTransferBytes = 256 << 10
	// maxTransferGap is the longest computation within a transferPeriod.
	maxTransferGap = 50 * time.Millisecond
)

// transferMeter measures the rates of a compactor while its jobs wait for transfers. Its zero value is ready.
type transferMeter struct {
	mutex                       sync.Mutex // guards the fields below
	startedBytes, finishedBytes [shardproto.TransferKindCount]int64
	periods                     map[*jobRun]*[shardproto.TransferKindCount]transferPeriod
}

// transferPeriod is a time in which one job always has a transfer of one kind in progress.
type transferPeriod struct {
	runningCount       int
	startTime, endTime time.Time
	// earlierBytes is the meter's finishedBytes at startTime.
	earlierBytes int64
}

// addJob returns the context of the job's downloads. The caller must call removeJob.
func (m *transferMeter) addJob(ctx context.Context, run *jobRun) context.Context {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periods == nil {
		m.periods = map[*jobRun]*[shardproto.TransferKindCount]transferPeriod{}
	}
	m.periods[run] = new([shardproto.TransferKindCount]transferPeriod)
	run.job.ObserveLogRead = func(byteCount int) func() { return m.startTransfer(run, shardproto.TransferLogRead, byteCount) }
	return objectstore.WithReadObserver(ctx, func(byteCount int) func() { return m.startTransfer(run, shardproto.TransferDownload, byteCount) })
}

func (m *transferMeter) removeJob(run *jobRun) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	delete(m.periods, run)
}

func (m *transferMeter) startTransfer(run *jobRun, kind shardproto.TransferKind, byteCount int) (finish func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.periods[run] == nil {
		return func() {}
	}
	period, chargedBytes := &m.periods[run][kind], int64(max(byteCount, minTransferBytes))
	if period.runningCount == 0 && time.Since(period.endTime) > maxTransferGap {
		period.startTime, period.earlierBytes = time.Now(), m.finishedBytes[kind]
	}
	period.runningCount++
	m.startedBytes[kind] += chargedBytes
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		period.runningCount--
		period.endTime = time.Now()
		m.finishedBytes[kind] += chargedBytes
	}
}

// listSlowJobs returns the jobs of a shard for which a probe can show a faster compactor. Each rate counts the transfers
// in progress as complete, so it is an upper bound.
func (m *transferMeter) listSlowJobs(shardID statemachine.ShardID) (slowJobs []shardproto.SlowJob) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for run, periods := range m.periods {
		for kind := range shardproto.TransferKindCount {
			period := &periods[kind]
			duration := time.Since(period.startTime)
			if run.job.Shard != shardID || period.runningCount == 0 || duration < slowFlushDuration {
				continue
			}
			if rate := float64(m.startedBytes[kind]-period.earlierBytes) / duration.Seconds(); rate <= maxSlowRate {
				run.isReportedSlow.Store(true)
				slowJobs = append(slowJobs, shardproto.SlowJob{Epoch: run.job.Epoch, Kind: kind, MaxBytesPerSecond: uint32(rate)})
				break
			}
		}
	}
	return slowJobs
}
