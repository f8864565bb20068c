package compactor

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// A compactor that shares its machine merges at flushRateFactor times its rate of flushes, plus sharedMergeRatePerCore.
	// Merges write 1.8 times what flushes do, so they gain on any load.
	flushRateFactor        = 3
	sharedMergeRatePerCore = 4 << 20
	flushRateWindow        = time.Minute
	// minMergePause avoids a timer for each segment.
	minMergePause = 10 * time.Millisecond
)

// mergePacer spreads pack merges over time, one segment at a time. Busy collections reach their merges together, and
// at full speed those take the cores and the network from requests.
type mergePacer struct {
	// baseRate is in bytes per second. Zero disables the pacer.
	baseRate, flushRateFactor float64

	mutex sync.Mutex // guards the fields below
	// flushRate is an exponential average as of flushTime.
	flushRate                float64
	flushTime, nextWriteTime time.Time
}

func newMergePacer(config *Config) *mergePacer {
	if config.MergeRate == 0 && config.SharesMachine {
		return &mergePacer{baseRate: float64(sharedMergeRatePerCore * config.Concurrency), flushRateFactor: flushRateFactor}
	}
	return &mergePacer{baseRate: float64(config.MergeRate)}
}

func (p *mergePacer) getFlushRateLocked(now time.Time) float64 {
	return p.flushRate * math.Exp(-float64(now.Sub(p.flushTime))/float64(flushRateWindow))
}

func (p *mergePacer) recordFlush(byteCount int64) {
	now := time.Now()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.flushRate, p.flushTime = p.getFlushRateLocked(now)+float64(byteCount)/flushRateWindow.Seconds(), now
}

// waitAfterWrite charges byteCount bytes of merge output.
func (p *mergePacer) waitAfterWrite(ctx context.Context, byteCount int64) {
	if p.baseRate == 0 {
		return
	}
	now := time.Now()
	p.mutex.Lock()
	seconds := float64(byteCount) / (p.baseRate + p.flushRateFactor*p.getFlushRateLocked(now))
	pause := max(-minMergePause, p.nextWriteTime.Sub(now)) + time.Duration(seconds*float64(time.Second))
	p.nextWriteTime = now.Add(pause)
	p.mutex.Unlock()
	if pause >= minMergePause {
		clock.SleepFor(ctx, pause)
	}
}
