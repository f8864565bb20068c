package objectstore

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"
)

// A smaller upload, such as a marker, never waits.
const minWindowUploadBytes = 32 << 10

// congestionWindow limits the concurrent uploads of up to MaxReservedUploadBytes, but only after one has timed out in its last
// attempt. uploadLimiter admits at least three of them, so their callers would otherwise repeat the overload forever.
type congestionWindow struct {
	mutex sync.Mutex // guards the fields below
	// limit is 0 while uploads are unlimited. Every success raises it, so a high latency does not keep it low.
	limit        float64
	runningCount int
	// waiters is in starting order. A channel is closed when its upload is added to runningCount.
	waiters []chan struct{}
}

// runUpload waits for a permit, and then calls upload, whose first attempt has timeout.
func (w *congestionWindow) runUpload(ctx context.Context, timeout time.Duration, upload func() error) error {
	isExclusive := w.acquirePermit(ctx)
	startTime := time.Now()
	err := upload()

	w.mutex.Lock()
	defer w.mutex.Unlock()
	hasTimedOut := errors.Is(err, errStalled) && ctx.Err() == nil
	switch {
	case hasTimedOut && isExclusive:
		w.limit = 0 // Concurrency is not the cause, and the waiting uploads must not time out one after another.
	case hasTimedOut:
		w.limit = 1
	case err != nil || w.limit == 0:
	case time.Since(startTime) < timeout/3:
		w.limit++
	default:
		w.limit += probeStep / w.limit
	}
	w.runningCount--
	w.grantPermitsLocked()
	return err
}

// acquirePermit increments runningCount, also if ctx ends first. It reports whether the upload runs alone under a limit of 1.
func (w *congestionWindow) acquirePermit(ctx context.Context) (isExclusive bool) {
	permit := make(chan struct{})
	w.mutex.Lock()
	if ctx.Value(uploadPriorityKey{}) != nil {
		w.waiters = slices.Insert(w.waiters, 0, permit)
	} else {
		w.waiters = append(w.waiters, permit)
	}
	w.grantPermitsLocked()
	w.mutex.Unlock()
	select {
	case <-permit:
	case <-ctx.Done():
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if index := slices.Index(w.waiters, permit); index >= 0 {
		w.waiters = slices.Delete(w.waiters, index, index+1)
		w.runningCount++
	}
	return int(w.limit) == 1 && w.runningCount == 1
}

func (w *congestionWindow) grantPermitsLocked() {
	for len(w.waiters) > 0 && (w.limit == 0 || w.runningCount < int(w.limit)) {
		close(w.waiters[0])
		w.waiters = w.waiters[1:]
		w.runningCount++
	}
}
