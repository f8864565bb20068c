package gateway

import (
	"sync/atomic"
	"time"
)

const (
	// The interval between two polls of the client sockets is a request's median duration over pollsPerRequest, so it
	// adds an eighth to the mean latency.
	pollsPerRequest = 4
	// With minBatchedRequestCount requests in progress, two arrive per interval.
	minBatchedRequestCount = 2 * pollsPerRequest
	// Each request moves the estimate of the median by a medianStepDivisor-th.
	medianStepDivisor = 32
)

// pollPacer chooses how long arriving requests accumulate, so that one thread wake-up serves several.
type pollPacer struct {
	maxInterval    time.Duration
	requestCount   atomic.Int64
	medianDuration atomic.Int64
}

func (p *pollPacer) beginRequest() { p.requestCount.Add(1) }

// finishRequest may lose a concurrent update of the estimate.
func (p *pollPacer) finishRequest(duration time.Duration) {
	p.requestCount.Add(-1)
	median := time.Duration(p.medianDuration.Load())
	step := median/medianStepDivisor + time.Microsecond
	p.medianDuration.Store(int64(min(max(duration, median-step), median+step, pollsPerRequest*p.maxInterval)))
}

func (p *pollPacer) getInterval() time.Duration {
	if p.requestCount.Load() < minBatchedRequestCount {
		return 0
	}
	return time.Duration(p.medianDuration.Load()) / pollsPerRequest
}
