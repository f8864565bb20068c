package multiraft

import (
	"slices"
	"sync/atomic"
	"time"
)

// A frame or a sync costs far more CPU than the entries in it (journal/decisions/raft-batching.md). So a node has one batch in
// flight, with the proposals and read rounds of all its groups, and the next batch takes whatever queued meanwhile. A
// request on an idle node never waits, and batches grow with the latency of the network, the disks and the scheduler.

const (
	// A batch with minBusyRequestCount reads and entries lasts at least durationPerArrivalRate for each request per second
	// of the arrivalMeter: 2 ms at 1,000 requests per second. A busier node thus trades more latency for CPU time.
	minBusyRequestCount    = 4
	durationPerArrivalRate = 2 * time.Microsecond
	// timerResolution is that of the runtime. With a batch interval up to it, no timer extends a batch.
	timerResolution = time.Millisecond
	// minAlignedDuration is the batch duration from which nodes align their batches. A shorter
	// wait for a peer could not be ended in time.
	minAlignedDuration = 2 * timerResolution
	// bulkEntryBytes is the entry size from which copying costs more than frames and syncs. A group with such entries
	// proposes outside the batches, so that neither limits the other.
	bulkEntryBytes = 512 << 10
)

// batcher decides when a batch starts. It affects only latency.
type batcher struct {
	// maxDuration also ends a batch that a slow group keeps from completing.
	maxDuration time.Duration
	// isInFlight promises a loop iteration at the end of the batch, so a new request need not wake the loop.
	isInFlight atomic.Bool
	// isPaced is set while each batch directly follows an aligned one.
	isPaced  atomic.Bool
	arrivals arrivalMeter
	probe    extensionProbe

	// The loopLock guards the rest.
	roundTrip   time.Duration // to the nearest quorum
	replicas    []*Replica    // with incomplete requests
	startTime   time.Time
	minDuration time.Duration
}

// startBatch reports whether the batch lasts long enough to be aligned. If it joins a peer's batch, it counts from the
// start of that one, so that both nodes start their next batches together.
func (b *batcher) startBatch(requestCount int, isJoining bool) (isAligned bool) {
	if b.removeIdleReplicas(); len(b.replicas) == 0 {
		return false
	}
	b.startTime, b.minDuration = time.Now(), 0
	b.arrivals.startSample(b.startTime)
	if (requestCount >= minBusyRequestCount || isJoining) && b.maxDuration > timerResolution {
		b.minDuration = min(time.Duration(b.arrivals.getRate())*durationPerArrivalRate, b.maxDuration)
	}
	if b.minDuration > timerResolution && !b.probe.allowsExtension(b.startTime) {
		b.minDuration = 0
	}
	if isJoining {
		b.startTime = b.startTime.Add(-min(b.roundTrip/2, b.minDuration/4))
	}
	b.arrivals.polls.SetBatch(b.startTime, b.minDuration)
	b.isInFlight.Store(true)
	return b.isAligned()
}

func (b *batcher) isAligned() bool { return b.isInFlight.Load() && b.minDuration >= minAlignedDuration }

func (b *batcher) removeIdleReplicas() {
	previousCount := len(b.replicas)
	b.replicas = slices.DeleteFunc(b.replicas, func(r *Replica) bool {
		return len(r.reads.issued) == 0 && (r.uncommittedBytes == 0 || r.isBulkLoading)
	})
	if len(b.replicas) < previousCount {
		b.arrivals.finishSample()
	}
}

// getEndTime returns when the batch in flight ends, unless its requests complete or a peer starts an epoch.
func (b *batcher) getEndTime() time.Time {
	if len(b.replicas) > 0 {
		return b.startTime.Add(b.maxDuration)
	}
	return b.startTime.Add(b.minDuration)
}

// tryEndBatch reports whether the next batch may start.
func (b *batcher) tryEndBatch(isJoining bool) bool {
	if b.removeIdleReplicas(); b.isInFlight.Load() && !isJoining && time.Now().Before(b.getEndTime()) {
		return false
	}
	b.arrivals.finishSample()
	b.replicas = slices.Delete(b.replicas, 0, len(b.replicas))
	b.isInFlight.Store(false)
	return true
}

// startRequests starts the waiting proposals and read rounds, unless a batch is in flight. A proposal that Raft cannot
// take yet is tried again in each later iteration.
func (s *session) startRequests() {
	isBatchDue, requestCount := s.batcher.tryEndBatch(s.aligner.hasNewEpoch), 0
	for _, r := range *s.host.replicas.Load() {
		previousCount := requestCount
		if isBatchDue {
			requestCount += r.issueReads()
		}
		if (isBatchDue || r.isBulkLoading) && r.buildProposal() {
			requestCount++
		}
		if requestCount > previousCount {
			r.markDirty()
			s.batcher.replicas = append(s.batcher.replicas, r)
		}
	}
	s.advanceReplicas()
	if isBatchDue && s.batcher.startBatch(requestCount, s.aligner.hasNewEpoch) {
		s.aligner.announceBatch(&s.transport, s.batcher.minDuration)
	}
	s.aligner.hasNewEpoch = false
	s.batcher.isPaced.Store(s.batcher.isAligned())
}

// IsPaced reports whether the node sends batches at a steady rate, so that a further entry costs no frame and no sync.
func (r *Replica) IsPaced() bool { return r.session.batcher.isPaced.Load() }

// scheduleIteration sets the loop's timer to the end of the batch in flight, or of an earlier wait for a sync.
func (s *session) scheduleIteration() {
	var dueTime time.Time
	if s.batcher.isInFlight.Load() {
		dueTime = s.batcher.getEndTime()
	}
	if s.hasAppendedRecords && (dueTime.IsZero() || s.aligner.syncDeadline.Before(dueTime)) {
		dueTime = s.aligner.syncDeadline
	}
	switch {
	case dueTime.Equal(s.timerDueTime):
	case dueTime.IsZero():
		s.timer.Stop()
	default:
		s.timer.Reset(time.Until(dueTime))
	}
	s.timerDueTime = dueTime
}
