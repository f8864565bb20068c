package objectstore

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	pacingStepBytes = 64 << 10
	// pacedReceiveBufferBytes bounds what the server sends ahead of a paced reader.
	pacedReceiveBufferBytes = 2 * pacingStepBytes
	// The rate is pacingHeadroom times the mean of about the last meanRatePeriod, and at least minPacingRate.
	pacingHeadroom = 1.5
	meanRatePeriod = 30 * time.Second
	minPacingRate  = 16 << 20
	// Transfers that are busy for backlogDelay more than idleWeight times their pauses are a backlog. The rate then
	// doubles every doublingPeriod.
	idleWeight     = 4
	backlogDelay   = 8 * time.Second
	doublingPeriod = 4 * time.Second
	// maxPacingCredit lets a goroutine that woke late keep the rate.
	maxPacingCredit = 2 * time.Millisecond
)

// Pacer spreads background transfers evenly over time. At the rate of the link, each would queue in front of the
// requests and the replication of the same machine (journal/decisions/transfer-pacing.md). The zero value is ready, and safe for concurrent use.
type Pacer struct {
	mutex sync.Mutex // guards the fields below
	// meanRate is in bytes per second, as of nextTime.
	meanRate     float64
	nextTime     time.Time
	busyDuration time.Duration
}

type pacerKey struct{}

// WithPacer returns a context whose request and response bodies share pacer, which may be nil.
func WithPacer(ctx context.Context, pacer *Pacer) context.Context {
	return context.WithValue(ctx, pacerKey{}, pacer)
}

// IsPaced reports whether ctx has a pacer.
func IsPaced(ctx context.Context) bool { return getPacer(ctx) != nil }

func getPacer(ctx context.Context) *Pacer {
	pacer, _ := ctx.Value(pacerKey{}).(*Pacer)
	return pacer
}

// waitForBytes also returns when ctx ends.
func (p *Pacer) waitForBytes(ctx context.Context, byteCount int) {
	if delay := time.Until(p.reserveBytes(byteCount)); delay > 0 {
		clock.SleepFor(ctx, delay)
	}
}

func (p *Pacer) reserveBytes(byteCount int) (startTime time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	idleDuration := max(0, time.Since(p.nextTime)-maxPacingCredit)
	if startTime = p.nextTime; idleDuration > 0 {
		startTime = time.Now().Add(-maxPacingCredit)
	}
	p.busyDuration = max(0, p.busyDuration-idleWeight*min(idleDuration, time.Hour))
	backlogDuration := max(0, p.busyDuration-backlogDelay)
	rate := max(minPacingRate, pacingHeadroom*p.meanRate) * math.Exp2(float64(backlogDuration)/float64(doublingPeriod))
	seconds := float64(byteCount) / rate
	p.meanRate = p.meanRate*math.Exp(-(idleDuration.Seconds()+seconds)/meanRatePeriod.Seconds()) + float64(byteCount)/meanRatePeriod.Seconds()
	p.nextTime = startTime.Add(time.Duration(seconds * float64(time.Second)))
	p.busyDuration += p.nextTime.Sub(startTime)
	return startTime
}
