package multiraft

import (
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/rawsocket"
)

// sampleDecay is the weight that earlier samples keep at each new one. The estimate covers about 32 batches.
const sampleDecay = 31.0 / 32

// arrivalMeter estimates the rate of the requests that a longer batch would collect. It counts only those that arrive
// between the start of a batch and its first reply. Clients that wait for their replies send none in that interval once they
// share a batch, so they keep the batches short and their throughput high (journal/decisions/rounds.md).
type arrivalMeter struct {
	sampleCount atomic.Int64
	// polls counts the requests that are still in their sockets.
	polls *rawsocket.PollSchedule

	// The loopLock guards the rest. sampleStartTime is zero between samples.
	sampleStartTime                time.Time
	weightedCount, weightedSeconds float64
}

// CountArrival adds a request to the rate that sets the duration of the node's batches. ReadIndex calls it. An application
// omits the commands that run in a sequence, because each of them would wait for a batch.
func (r *Replica) CountArrival() {
	r.session.batcher.arrivals.sampleCount.Add(1)
	r.session.batcher.probe.arrivalCount.Add(1)
}

func (m *arrivalMeter) startSample(now time.Time) {
	m.sampleCount.Store(0)
	m.sampleStartTime = now
}

// finishSample does nothing between samples.
func (m *arrivalMeter) finishSample() {
	if m.sampleStartTime.IsZero() {
		return
	}
	count, duration := float64(m.sampleCount.Load()), time.Since(m.sampleStartTime)
	if readyCount, elapsed := m.polls.PollEarly(); readyCount > 0 {
		count += float64(readyCount) * float64(duration) / float64(max(duration, elapsed, 1))
	}
	m.weightedCount = sampleDecay*m.weightedCount + count
	m.weightedSeconds = sampleDecay*m.weightedSeconds + duration.Seconds()
	m.sampleStartTime = time.Time{}
}

// getRate returns requests per second.
func (m *arrivalMeter) getRate() float64 {
	return m.weightedCount / max(m.weightedSeconds, timerResolution.Seconds())
}
