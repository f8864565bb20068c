package overload

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// maxBucketCredit lets a caller that wakes or polls late keep its rate.
const maxBucketCredit = 5 * time.Millisecond

// tokenBucket counts time instead of bytes, so that its rate can change with each reservation.
type tokenBucket struct {
	// nextTime is when all reserved bytes are due.
	nextTime time.Time
}

func (b *tokenBucket) getIdleTime(now time.Time) time.Duration {
	return max(0, now.Sub(b.nextTime)-maxBucketCredit)
}

func (b *tokenBucket) reserveTime(now time.Time, duration time.Duration) {
	if b.getIdleTime(now) > 0 {
		b.nextTime = now.Add(-maxBucketCredit)
	}
	b.nextTime = b.nextTime.Add(duration)
}

func computeTransferTime(byteCount int, bytesPerSecond float64) time.Duration {
	return time.Duration(float64(byteCount) / bytesPerSecond * float64(time.Second))
}

func waitForDelay(ctx context.Context, delay time.Duration) error {
	if delay > 0 && !clock.SleepFor(ctx, delay) {
		return ctx.Err()
	}
	return nil
}

// RateLimit is a configured upper bound, which unlike a Flow also applies to an idle process. It is safe for concurrent use.
type RateLimit struct {
	// BytesPerSecond is constant. Zero is unlimited.
	BytesPerSecond int64

	mutex  sync.Mutex // guards bucket
	bucket tokenBucket
}

// WaitForBytes waits for the time that byteCount bytes take. It fails only if ctx ends first.
func (l *RateLimit) WaitForBytes(ctx context.Context, byteCount int) error {
	if l.BytesPerSecond == 0 {
		return nil
	}
	now := time.Now()
	l.mutex.Lock()
	l.bucket.reserveTime(now, computeTransferTime(byteCount, float64(l.BytesPerSecond)))
	delay := l.bucket.nextTime.Sub(now)
	l.mutex.Unlock()
	return waitForDelay(ctx, delay)
}
