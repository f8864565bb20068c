package gateway

import (
	"context"
	"sync/atomic"
	"time"
)

// deadlineDivisor makes a deadline at most a thousandth of its timeout early. In return, requests share
// timers: creating and stopping three per request took 2% of a busy cluster's CPU (journal/decisions/hot-path.md).
const deadlineDivisor = 1000

// sharedDeadlines gives the requests that start at nearly the same time one context.
type sharedDeadlines struct {
	latest atomic.Pointer[sharedDeadline]
}

type sharedDeadline struct {
	ctx context.Context
	// cancel is never called: the context's own timer releases it.
	cancel   context.CancelFunc
	deadline time.Time
}

// getContext returns a context that ends no later than timeout after startTime.
func (d *sharedDeadlines) getContext(startTime time.Time, timeout time.Duration) context.Context {
	deadline := startTime.Add(timeout)
	shared := d.latest.Load()
	if shared == nil || !isDeadlineUsable(shared.deadline, deadline, timeout) {
		shared = &sharedDeadline{deadline: deadline}
		shared.ctx, shared.cancel = context.WithDeadline(context.Background(), deadline)
		d.latest.Store(shared)
	}
	return shared.ctx
}

func isDeadlineUsable(existing, requested time.Time, timeout time.Duration) bool {
	advance := requested.Sub(existing)
	return advance >= 0 && advance <= timeout/deadlineDivisor
}
