package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// maxTickGap is the time without a tick from which this process counts as paused.
const maxTickGap = 2 * refreshInterval

// pauseDetector tells a cache that is stale because this process did not run from one that is stale because the system
// shard does not answer. Only the first makes requests wait, so an election in that shard delays none.
type pauseDetector struct {
	lastTick atomic.Pointer[time.Time]
	// resumeTime is the end of the latest pause, on the scale of cache.refreshTime. It is 0 once a refresh has failed since.
	resumeTime atomic.Int64
}

// detectPause also compares the wall clock, because the monotonic one stops while a machine is suspended.
func (c *cache) detectPause() {
	now, lastTick := time.Now(), c.pauses.lastTick.Load()
	if max(now.Sub(*lastTick), now.Round(0).Sub(*lastTick)) > maxTickGap {
		c.isUnreachable.Store(false)
		c.pauses.resumeTime.Store(int64(now.Sub(c.creationTime)))
		c.pauses.lastTick.Store(new(now))
	}
}

func (c *cache) runTicks(ctx context.Context) {
	for clock.SleepFor(ctx, refreshInterval) {
		// A pause between these statements must not look like a tick.
		now := time.Now()
		c.detectPause()
		c.pauses.lastTick.Store(&now)
	}
}

// refreshAfterPause returns once a refresh that began after the latest pause has succeeded or timed out.
func (c *cache) refreshAfterPause(ctx context.Context) error {
	c.detectPause()
	if resumeTime := c.pauses.resumeTime.Load(); c.refreshTime.Load() < resumeTime && !c.tryRefresh(ctx) {
		if ctx.Err() != nil {
			return errcode.Errorf(errcode.Unavailable, "read tenants from the system shard: %v", ctx.Err())
		}
		c.pauses.resumeTime.CompareAndSwap(resumeTime, 0)
	}
	return nil
}
