package blobcache

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// priority says whether a reader waits for a fetch.
type priority bool

const (
	priorityBackground priority = false
	priorityForeground priority = true
)

const (
	// backgroundWindowBytes bounds the background bytes in flight. It sustains about 400 MB/s with the latency of S3.
	// While readers fetch, half of it is used, which keeps the queue in front of their requests short.
	backgroundWindowBytes = 8 * maxRunBytes
	// The background pauses while loads have busyLoadBytes in flight. A request counts as at least minRequestBytes, so that is
	// eight small requests, or one run of a load.
	busyLoadBytes   = 8 * minRequestBytes
	minRequestBytes = 128 << 10
	// loadGap spans the pause between two rounds of a load.
	loadGap = 50 * time.Millisecond
	// maxYieldDelay lets the background progress under steady loads. No view needs a paced request soon, so that
	// waits for the end of a burst.
	maxYieldDelay      = time.Second
	maxPacedYieldDelay = 15 * time.Second
)

// transferScheduler makes background fetches yield the link to readers (journal/decisions/cold-loads.md).
type transferScheduler struct {
	// Paced requests have their own window, which they hold for much longer.
	window, pacedWindow *semaphore.Weighted
	loadBytes           atomic.Int64
	// rowFetchCount counts the requests for single rows. A download does not pause for those, because it ends the need for them.
	rowFetchCount atomic.Int64
	// lastBusyTime is in Unix nanoseconds.
	lastBusyTime atomic.Int64
}

// beginLoad counts the request of a load until end is called.
func (s *transferScheduler) beginLoad(byteCount int64) (end func()) {
	byteCount = max(byteCount, minRequestBytes)
	s.loadBytes.Add(byteCount)
	return func() {
		if s.loadBytes.Add(-byteCount)+byteCount >= busyLoadBytes {
			s.lastBusyTime.Store(time.Now().UnixNano())
		}
	}
}

func (s *transferScheduler) isBusy() bool {
	return s.loadBytes.Load() >= busyLoadBytes || time.Since(time.Unix(0, s.lastBusyTime.Load())) < loadGap
}

// beginBackground waits until a background request may start.
func (s *transferScheduler) beginBackground(ctx context.Context, byteCount int64) (end func(), _ error) {
	weight := min(max(byteCount, minRequestBytes), maxRunBytes)
	if s.loadBytes.Load() > 0 || s.rowFetchCount.Load() > 0 {
		weight *= 2
	}
	window, yieldDelay := s.window, maxYieldDelay
	if objectstore.IsPaced(ctx) {
		window, yieldDelay = s.pacedWindow, maxPacedYieldDelay
	}
	if err := window.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(yieldDelay); s.isBusy() && time.Now().Before(deadline) && clock.SleepFor(ctx, loadGap/2); {
	}
	return func() { window.Release(weight) }, nil
}
