package cachesync

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// The rate halves after an adjustmentInterval in which more than one warm query in slowShareDivisor took
	// slowLatency, and otherwise grows by one of rateStepCount steps.
	adjustmentInterval = 250 * time.Millisecond
	slowLatency        = 20 * time.Millisecond
	slowShareDivisor   = 100
	rateStepCount      = 32
	// minRateDivisor leaves 4 MiB per second and core by default, which keeps up with the writes of the main workload.
	minRateDivisor = 8
	// minFetchBytes is the least that a GET is charged, so the default rate allows 256 GETs per second and core.
	minFetchBytes = 128 << 10
)

// Pacer limits the byte rate of the fill, and lowers it while warm queries are slow. Their latency is the one signal that
// covers a saturated CPU, network and disk (journal/decisions/cache-fill.md). It is safe for concurrent use.
type Pacer struct {
	maxRate               rate.Limit
	limiter               *rate.Limiter
	queryCount, slowCount atomic.Int64

	mutex          sync.Mutex // guards adjustmentTime, and orders changes of the rate
	adjustmentTime time.Time
}

// NewPacer returns a Pacer that starts at its lowest rate.
func NewPacer(maxBytesPerSecond int64) *Pacer {
	maxRate := rate.Limit(maxBytesPerSecond)
	return &Pacer{maxRate: maxRate, limiter: rate.NewLimiter(maxRate/minRateDivisor, collection.MaxRunBytes), adjustmentTime: time.Now()}
}

// ObserveQuery records the latency of a query on a small collection that was in memory.
func (p *Pacer) ObserveQuery(latency time.Duration) {
	if p.queryCount.Add(1); latency >= slowLatency {
		p.slowCount.Add(1)
	}
}

func (p *Pacer) getRate() float64 { return float64(p.limiter.Limit()) }

func (p *Pacer) adjustRate() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.adjustmentTime) < adjustmentInterval {
		return
	}
	p.adjustmentTime = time.Now()
	if p.slowCount.Swap(0)*slowShareDivisor > p.queryCount.Swap(0) {
		p.limiter.SetLimit(max(p.limiter.Limit()/2, p.maxRate/minRateDivisor))
	} else {
		p.limiter.SetLimit(min(p.limiter.Limit()+p.maxRate/rateStepCount, p.maxRate))
	}
}

// computeCharge weights a speculative fetch up to four times as the rate falls. After a failover those are whole shards,
// on a node that has just gained half as much load again.
func (p *Pacer) computeCharge(byteCount uint64, isSpeculative bool) uint64 {
	if !isSpeculative {
		return byteCount
	}
	return uint64(float64(byteCount) * (4 - 3*p.getRate()/float64(p.maxRate)))
}

// waitForBytes returns false if ctx ended first.
func (p *Pacer) waitForBytes(ctx context.Context, byteCount uint64) bool {
	for remainingBytes := int(max(byteCount, minFetchBytes)); remainingBytes > 0; remainingBytes -= collection.MaxRunBytes {
		p.adjustRate()
		if p.limiter.WaitN(ctx, min(remainingBytes, collection.MaxRunBytes)) != nil {
			return false
		}
	}
	return true
}
