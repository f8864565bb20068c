package overload

import "time"

const (
	// targetDelay is the queueing delay from which a request cannot meet the latency target.
	targetDelay = 50 * time.Millisecond
	// A queue grows if its length rises by a growthDivisor-th within trendInterval.
	trendInterval = 100 * time.Millisecond
	growthDivisor = 32
	// maxBurstDuration is how long a queue may stay above targetDelay without shrinking by a drainDivisor-th.
	// Chroma's clients do not retry, so a burst or the backlog of a pause waits for as long as it drains.
	maxBurstDuration = time.Second
	drainDivisor     = 4
	// A standing queue's excess falls at a standingDecayDivisor-th of the usual rate. A load near the capacity empties
	// the queue between two flushes, and would otherwise get the delays of a new burst each time.
	standingDecayDivisor = 4
	// maxStandingDelay is the delay that a standing queue is cut to. A refusal without any wait would let a client
	// that repeats its request spend the CPU on refusals.
	maxStandingDelay = 75 * time.Millisecond
)

// QueueState says whether a queue absorbs a burst or hides an overload.
type QueueState uint8

const (
	// QueueShort has a delay below targetDelay.
	QueueShort QueueState = iota
	// QueueDraining has a longer delay, but does not grow.
	QueueDraining
	// QueueGrowing has grown during a trendInterval, and not shrunk since.
	QueueGrowing
	// QueueStanding has not drained for maxBurstDuration. The state lasts while the delay reaches targetDelay for a
	// fifth of the time, and ends at most 4 s after the last such delay.
	QueueStanding
)

// QueueMonitor classifies the queue of one resource. It reads no clock, and its zero value is ready for use.
type QueueMonitor struct {
	state QueueState
	// excess is the time at or above targetDelay minus the time below it, between 0 and maxBurstDuration.
	excess          time.Duration
	observationTime time.Time
	wasDelayed      bool
	// burstPeak is the largest length since excess was 0, trendPeak that since trendTime, and previousPeak that of the
	// trendInterval before.
	trendTime                          time.Time
	burstPeak, trendPeak, previousPeak int
}

// ObserveQueue takes the wait of the queue's oldest element and the queue's length, in any unit. While the queue is not
// empty, it expects a call at least once per 100 ms, and takes a longer gap for a pause of the process.
func (m *QueueMonitor) ObserveQueue(now time.Time, delay time.Duration, length int) QueueState {
	switch elapsed := now.Sub(m.observationTime); {
	case m.wasDelayed:
		m.excess = min(m.excess+min(elapsed, trendInterval), maxBurstDuration)
	case m.state == QueueStanding:
		m.excess -= min(m.excess, elapsed/standingDecayDivisor)
	default:
		m.excess -= min(m.excess, elapsed)
	}
	if m.excess == 0 && !m.wasDelayed {
		*m = QueueMonitor{trendTime: now, previousPeak: length}
	}
	m.observationTime, m.wasDelayed = now, delay >= targetDelay
	m.burstPeak, m.trendPeak = max(m.burstPeak, length), max(m.trendPeak, length)
	switch {
	case m.state == QueueStanding:
	case !m.wasDelayed:
		m.state = QueueShort
	case now.Sub(m.trendTime) >= trendInterval:
		m.finishTrendInterval(now)
	default:
		m.state = max(m.state, QueueDraining)
	}
	return m.state
}

// finishTrendInterval compares peaks, because the length fluctuates with each pause of the clients.
func (m *QueueMonitor) finishTrendInterval(now time.Time) {
	// A queue also stops growing when it holds all connections of its clients.
	if margin := m.previousPeak / growthDivisor; m.trendPeak > m.previousPeak+margin {
		m.state = QueueGrowing
	} else if m.state != QueueGrowing || m.trendPeak < m.previousPeak-margin {
		m.state = QueueDraining
	}
	switch {
	case m.excess < maxBurstDuration:
	case max(m.trendPeak, m.previousPeak) >= m.burstPeak-m.burstPeak/drainDivisor:
		m.state = QueueStanding
	default:
		m.excess, m.burstPeak = 0, 0
	}
	m.trendTime, m.trendPeak, m.previousPeak = now, 0, m.trendPeak
}
