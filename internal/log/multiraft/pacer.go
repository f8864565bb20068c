package multiraft

import (
	"sync/atomic"
	"time"
)

const (
	// minPacedRequestCount is the number of requests between two batches from which the next batch is delayed.
	minPacedRequestCount = 4
	// unpacedEntryBytes is the entry size from which copying costs more than frames and syncs. Delaying
	// such entries would only limit a bulk load.
	unpacedEntryBytes = 512 << 10
)

// batchPacer spaces the batches of a busy node by up to maxInterval. Proposals and read rounds of all
// groups then start together and share frames (journal/raft-batching.md). It affects only latency.
//
// An interval is at most 1.25 times as long as requests kept arriving in the previous one. It therefore
// grows under open-loop traffic, and stays short for clients that all wait for their replies.
type batchPacer struct {
	maxInterval time.Duration
	epoch       time.Time
	// requestCount and lastArrival, which is relative to epoch, cover the time since batchTime.
	requestCount, lastArrival atomic.Int64
	// isHolding promises a loop iteration at holdEndTime, so a new request need not wake the loop.
	isHolding atomic.Bool

	// The loopLock guards the rest.
	batchTime, holdEndTime time.Time
	hasLargeEntry          bool // in the current batch
}

// RecordArrival counts one client request towards Config.BatchInterval. Any goroutine may call it.
func (r *Replica) RecordArrival() { r.session.pacer.recordArrival(time.Now()) }

func (p *batchPacer) recordArrival(now time.Time) {
	p.requestCount.Add(1)
	p.lastArrival.Store(int64(now.Sub(p.epoch)))
}

// recordBatch decides how long the batch after the one that starts at now is held back.
func (p *batchPacer) recordBatch(now time.Time) {
	arrivalSpan := p.epoch.Add(time.Duration(p.lastArrival.Load())).Sub(p.batchTime)
	interval := min(p.maxInterval, min(arrivalSpan, p.maxInterval)*5/4)
	if p.requestCount.Swap(0) >= minPacedRequestCount && interval > 0 && !p.hasLargeEntry {
		p.holdEndTime = now.Add(interval)
		p.isHolding.Store(true)
	}
	p.batchTime, p.hasLargeEntry = now, false
}
