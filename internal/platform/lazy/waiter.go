package lazy

import (
	"context"
	"sync/atomic"
	"time"
)

// Waiter waits for channels that usually close within a few milliseconds. The zero value is ready.
type Waiter struct{ latest atomic.Pointer[sharedTimeout] }

// sharedTimeout closes expired at dueTime.
type sharedTimeout struct {
	expired chan struct{}
	dueTime time.Time
}

// WaitForClose returns nil when done is closed, or the error of ctx. It calls ctx.Done only after up to MinDelay, so a
// cancellation can take that long. A deadline is exact.
func (w *Waiter) WaitForClose(ctx context.Context, done <-chan struct{}) error {
	timeout := w.getTimeout()
	if deadline, hasDeadline := ctx.Deadline(); ctx.Err() == nil && (!hasDeadline || deadline.After(timeout.dueTime)) {
		select {
		case <-done:
			return nil
		case <-timeout.expired:
		}
	}
	select {
	case <-done:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (w *Waiter) getTimeout() *sharedTimeout {
	if latest := w.latest.Load(); latest != nil && time.Until(latest.dueTime) >= MinDelay/2 {
		return latest
	}
	timeout := &sharedTimeout{make(chan struct{}), time.Now().Add(MinDelay)}
	time.AfterFunc(MinDelay, func() { close(timeout.expired) })
	w.latest.Store(timeout)
	return timeout
}
