package lognode

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// busyRequestRate is the commands and barriers per second from which a node paces background reads.
	busyRequestRate = 1000
	// A busy node serves background reads at backgroundRateFactor times the rate of its commands, plus
	// minBackgroundRate bytes per second. Compaction therefore always gains on the writers.
	backgroundRateFactor = 2
	minBackgroundRate    = 16 << 20
	// maxPacedDiskUsage is the share of the WAL budget above which freeing space comes before latency.
	maxPacedDiskUsage = 0.7
	// maxBackgroundDelay keeps a paced read well within its request's timeout.
	maxBackgroundDelay = 2 * time.Second
	rateWindow         = 500 * time.Millisecond
)

// backgroundPacer spreads the log reads of compactors over time. Busy collections become due together,
// and reading them at full speed takes the CPU of this node, the compactors and the object store for
// seconds, which sets the p99 of all requests (journal/decisions/hot-path.md).
type backgroundPacer struct {
	requestCount, commandBytes atomic.Int64 // since windowStartTime

	mutex           sync.Mutex // guards the fields below
	windowStartTime time.Time
	// bytesPerSecond is 0 while reads are not paced.
	bytesPerSecond float64
	nextReadTime   time.Time
}

func (p *backgroundPacer) countRequest(commandBytes int) {
	p.requestCount.Add(1)
	p.commandBytes.Add(int64(commandBytes))
}

// reserveRead returns how long a background read of byteCount bytes waits.
func (p *backgroundPacer) reserveRead(now time.Time, byteCount int) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if elapsed := now.Sub(p.windowStartTime); elapsed >= rateWindow {
		p.bytesPerSecond = minBackgroundRate + backgroundRateFactor*float64(p.commandBytes.Swap(0))/elapsed.Seconds()
		if float64(p.requestCount.Swap(0))/elapsed.Seconds() < busyRequestRate {
			p.bytesPerSecond = 0
		}
		p.windowStartTime = now
	}
	if p.bytesPerSecond == 0 {
		return 0
	}
	delay := min(max(p.nextReadTime.Sub(now), 0), maxBackgroundDelay)
	p.nextReadTime = now.Add(delay + time.Duration(float64(byteCount)/p.bytesPerSecond*float64(time.Second)))
	return delay
}
