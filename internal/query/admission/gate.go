// Package admission bounds the work of a query node and divides it between tenants. A Gate refuses
// requests at once; a Limiter queues expensive work for a bounded time. Both refuse with errcode.Overloaded.
package admission

import (
	"runtime"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// tenantBucketCount bounds the memory of a Gate. Tenants that share a bucket share one fair share.
	tenantBucketCount = 4096
	// A window shows overload if it has minWindowSampleCount requests and even the fastest of them took
	// overloadLatency, half of the p99 target. A log failover or a burst of cold loads delays only some requests.
	windowDuration       = 100 * time.Millisecond
	minWindowSampleCount = 16
	overloadLatency      = 25 * time.Millisecond
	// After sustainedWindowCount such windows the limit drops below the current load at once. A pause is shorter.
	sustainedWindowCount = 3
	// minLimitPerProcessor keeps enough requests in flight to use every core while others wait for barriers.
	// Under overload those waits include the node's refusals, so a lower limit would lose throughput and not shorten them.
	// A processor serves that many in about 50 ms.
	minLimitPerProcessor = 192
	retryDelay           = time.Second
)

// Gate limits the requests in flight. The limit starts at a maximum that absorbs a log failover, and
// falls while requests queue for the CPU. Above half of the limit, it admits only tenants within their fair share.
type Gate struct {
	minLimit, maxInFlightCount int

	mutex             sync.Mutex // guards the fields below
	limit             int
	inFlightCount     int
	activeBucketCount int
	bucketCounts      [tenantBucketCount]int32
	windowStartTime   time.Time
	windowSampleCount int
	windowMinLatency  time.Duration
	// overloadedWindowCount counts consecutive windows.
	overloadedWindowCount int
}

// Ticket identifies an admitted request.
type Ticket struct{ bucketIndex uint64 }

// NewGate returns a Gate that never has more than maxInFlightCount requests in flight.
func NewGate(maxInFlightCount int) *Gate {
	return &Gate{minLimit: minLimitPerProcessor * max(2, runtime.GOMAXPROCS(0)), maxInFlightCount: maxInFlightCount, limit: maxInFlightCount}
}

// AdmitRequest admits one request of tenant without waiting. The caller must pass the Ticket to FinishRequest.
func (g *Gate) AdmitRequest(tenant string) (Ticket, error) {
	bucketIndex := xxhash.Sum64String(tenant) % tenantBucketCount
	g.mutex.Lock()
	defer g.mutex.Unlock()
	tenantCount := int(g.bucketCounts[bucketIndex])
	if sharedLimit := g.limit / 2; g.inFlightCount >= sharedLimit {
		fairShare := max(1, sharedLimit/max(1, g.activeBucketCount))
		if tenantCount >= fairShare || g.inFlightCount >= g.limit {
			return Ticket{}, newOverloadedError("query node is overloaded: tenant %q has %d of %d requests in flight, limit=%d",
				tenant, tenantCount, g.inFlightCount, g.limit)
		}
	}
	if tenantCount == 0 {
		g.activeBucketCount++
	}
	g.bucketCounts[bucketIndex]++
	g.inFlightCount++
	return Ticket{bucketIndex}, nil
}

// FinishRequest releases ticket at now. latency is the request's duration if its data was in memory, and
// otherwise negative, because the time of a load or a failure does not measure CPU overload.
func (g *Gate) FinishRequest(ticket Ticket, now time.Time, latency time.Duration) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.inFlightCount--
	if g.bucketCounts[ticket.bucketIndex]--; g.bucketCounts[ticket.bucketIndex] == 0 {
		g.activeBucketCount--
	}
	if latency >= 0 {
		if g.windowSampleCount == 0 || latency < g.windowMinLatency {
			g.windowMinLatency = latency
		}
		g.windowSampleCount++
	}
	if now.Sub(g.windowStartTime) < windowDuration {
		return
	}
	if g.windowSampleCount >= minWindowSampleCount && g.windowMinLatency >= overloadLatency {
		if g.overloadedWindowCount++; g.overloadedWindowCount >= sustainedWindowCount {
			g.limit = min(g.limit, 2*g.inFlightCount) // Refusals begin at half of the limit.
		}
		g.limit = max(g.minLimit, g.limit*3/4)
	} else {
		g.overloadedWindowCount = 0
		g.limit += g.limit/8 + 1
	}
	g.limit = min(g.limit, g.maxInFlightCount)
	g.windowStartTime, g.windowSampleCount = now, 0
}

func newOverloadedError(format string, arguments ...any) error {
	err := errcode.Errorf(errcode.Overloaded, format, arguments...)
	err.RetryAfter = retryDelay
	return err
}
