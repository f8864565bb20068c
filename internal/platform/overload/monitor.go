package overload

import (
	"sync/atomic"
	"time"
)

// sampleInterval is the least time between two measurements of the run delay.
const sampleInterval = 10 * time.Millisecond

// delayMonitor measures the run delay: how long a request that arrives now waits for a processor. It measures only
// while its result is asked for.
type delayMonitor struct {
	measureDelay func() time.Duration
	isMeasuring  atomic.Bool
	latest       atomic.Pointer[delaySample]
}

type delaySample struct {
	endTime  time.Time
	runDelay time.Duration
}

func newDelayMonitor(measureDelay func() time.Duration) *delayMonitor {
	m := &delayMonitor{measureDelay: measureDelay}
	m.latest.Store(&delaySample{})
	return m
}

// getSample returns the latest measurement, and starts the next one in the background if that is due.
func (m *delayMonitor) getSample() *delaySample {
	sample := m.latest.Load()
	if time.Since(sample.endTime) >= sampleInterval && m.isMeasuring.CompareAndSwap(false, true) {
		go func() {
			runDelay := m.measureDelay()
			m.latest.Store(&delaySample{endTime: time.Now(), runDelay: runDelay})
			m.isMeasuring.Store(false)
		}()
	}
	return sample
}

// measureRunDelay returns 0 from CPUSpare on. A long poll is then the wake-up of a thread, which less work would not shorten.
func (g *gate) measureRunDelay() time.Duration {
	if g.measureCPU() >= CPUSpare {
		return 0
	}
	startTime := time.Now()
	g.waitForPoll()
	return time.Since(startTime)
}
