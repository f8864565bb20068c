package multiraft

import (
	"sync/atomic"
	"time"
)

const (
	// A probe starts at each multiple of extensionProbePeriod of the wall clock, so that all nodes of a client probe together.
	extensionProbePeriod = time.Second
	// Each consecutive probe without a gain doubles the interval between probes, up to maxFailedProbeCount times.
	maxFailedProbeCount = 3
	// minProbeDuration is three of the longest default batches. Under open-loop load, it is the cost of a probe.
	minProbeDuration = 24 * time.Millisecond
	// baselineDuration at the end of each period has extended batches, and gives the next probe its baseline.
	baselineDuration = 40 * time.Millisecond
	// minProbeGain is the factor by which the arrival rate must exceed the baseline for a probe to continue.
	minProbeGain = 1.25
	// The first probe follows minLoadDuration without an interval of maxLoadGap between two calls of allowsExtension.
	minLoadDuration, maxLoadGap = 500 * time.Millisecond, 100 * time.Millisecond
)

// extensionProbe suspends the extension of batches while that raises the throughput. A fixed number of clients that wait
// for their replies send fewer requests instead of filling a longer batch. If they also use other nodes, their requests
// arrive throughout a batch, and the arrivalMeter takes them for open-loop load (journal/decisions/step-cost.md).
type extensionProbe struct {
	// arrivalCount counts from sampleStartTime.
	arrivalCount atomic.Int64

	// The loopLock guards the rest.
	loadStartTime, lastCallTime, sampleStartTime time.Time
	isProbing                                    bool
	// baselineRate is the number of requests per second between the previous probe and this one.
	baselineRate float64
	failedCount  int
}

// allowsExtension is called for each batch that the arrival rate would extend.
func (p *extensionProbe) allowsExtension(now time.Time) bool {
	if now.Sub(p.lastCallTime) >= maxLoadGap {
		p.loadStartTime, p.failedCount = now, 0
		p.startSample(now, false)
	}
	periodStartTime, elapsed := now.Truncate(extensionProbePeriod), now.Sub(p.sampleStartTime)
	isNewPeriod, isBaselineDue := p.lastCallTime.Before(periodStartTime), now.Sub(periodStartTime) >= extensionProbePeriod-baselineDuration
	isProbeDue := p.lastCallTime.Before(now.Truncate(extensionProbePeriod << p.failedCount))
	p.lastCallTime = now
	// The rate is cumulative, so the backlog of a stall prolongs a probe only by four times that stall.
	switch rate := float64(p.arrivalCount.Load()) / max(elapsed, timerResolution).Seconds(); {
	case !p.isProbing && isProbeDue && now.Sub(p.loadStartTime) >= minLoadDuration:
		p.baselineRate = rate
		p.startSample(now, true)
	case !p.isProbing || elapsed < minProbeDuration:
	case rate <= minProbeGain*p.baselineRate:
		p.failedCount = min(p.failedCount+1, maxFailedProbeCount)
		p.startSample(now, false)
	case isBaselineDue || isNewPeriod:
		p.failedCount = 0
		p.startSample(now, false)
	}
	return !p.isProbing
}

func (p *extensionProbe) startSample(now time.Time, isProbing bool) {
	p.arrivalCount.Store(0)
	p.sampleStartTime, p.isProbing = now, isProbing
}
