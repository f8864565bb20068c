package overload

import (
	"os"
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
	if measureDelay == nil {
		measureDelay = measureRunDelay
	}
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

// measureRunDelay makes a pipe readable, and waits until the network poller reports that. The lateness of a timer
// would miss most of the delay: a busy Go process polls rarely, so its backlog is in the kernel's list of ready
// sockets. It returns 0 if the process has no free file descriptor.
func measureRunDelay() time.Duration {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0
	}
	defer func() { _, _ = reader.Close(), writer.Close() }()
	descriptor, err := reader.SyscallConn()
	if err != nil {
		return 0
	}
	startTime, isWritten := time.Now(), false
	_ = descriptor.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, err := writer.Write([]byte{0})
		isWritten = true
		return err != nil
	})
	return time.Since(startTime)
}
