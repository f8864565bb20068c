package multiraft

import (
	"slices"
	"sync/atomic"
	"time"
)

// A frame or a sync costs far more CPU than the entries in it (journal/raft-batching.md). So a node has one batch in
// flight, with the proposals and read rounds of all its groups, and the next batch takes whatever queued meanwhile. A
// request on an idle node never waits, and batches grow with the latency of the network, the disks and the scheduler.

const (
	// A batch with minBusyRequestCount reads and entries lasts at least busyRoundTripCount round trips. Packets are
	// expensive where round trips are long, and on a single machine these grow only when its cores are busy.
	minBusyRequestCount, busyRoundTripCount = 4, 4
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
	timer      *time.Timer

	// The loopLock guards the rest.
	roundTrip    time.Duration // to the nearest quorum
	replicas     []*Replica    // with incomplete requests
	startTime    time.Time
	lastBusyTime time.Time
	minDuration  time.Duration
}

func (b *batcher) startBatch(requestCount int) {
	if b.removeIdleReplicas(); len(b.replicas) == 0 {
		return
	}
	b.startTime, b.minDuration = time.Now(), 0
	if requestCount >= minBusyRequestCount {
		b.minDuration, b.lastBusyTime = min(busyRoundTripCount*b.roundTrip, b.maxDuration), b.startTime
	}
	b.isInFlight.Store(true)
	b.timer.Reset(b.maxDuration)
}

// isBusy reports whether a batch of the last second had minBusyRequestCount.
func (b *batcher) isBusy() bool { return time.Since(b.lastBusyTime) < time.Second }

func (b *batcher) removeIdleReplicas() {
	b.replicas = slices.DeleteFunc(b.replicas, func(r *Replica) bool {
		return len(r.reads.issued) == 0 && (r.uncommittedBytes == 0 || r.isBulkLoading)
	})
}

// tryEndBatch reports whether the next batch may start. It starts early to share a sync that is due anyway, which
// also aligns the batches of the nodes that follow each other.
func (b *batcher) tryEndBatch(isSyncDue bool) bool {
	if !b.isInFlight.Load() {
		return true
	}
	wasComplete, age := len(b.replicas) == 0, time.Since(b.startTime)
	b.removeIdleReplicas()
	switch {
	case age >= b.maxDuration:
	case len(b.replicas) > 0:
		return false
	case age < b.minDuration/2 || age < b.minDuration && !isSyncDue:
		if !wasComplete {
			b.timer.Reset(b.minDuration - age)
		}
		return false
	}
	b.replicas = slices.Delete(b.replicas, 0, len(b.replicas))
	b.timer.Stop()
	b.isInFlight.Store(false)
	return true
}

// startRequests starts the waiting proposals and read rounds, unless a batch is in flight. A proposal that Raft cannot
// take yet is tried again in each later iteration.
func (s *session) startRequests() {
	isBatchDue, requestCount := s.batcher.tryEndBatch(s.hasAppendedRecords), 0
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
	if isBatchDue {
		s.batcher.startBatch(requestCount)
	}
}
