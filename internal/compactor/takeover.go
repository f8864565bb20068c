package compactor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/state/shard"
)

// A compactor with a slow link or a stalled disk still renews its leases, and its flushes retain the log of all collections. Another
// compactor therefore revokes them, but only if its own flushes are fast. If all are slow, each keeps its jobs.
const (
	// slowFlushDuration is below the shard's, so that a compactor never revokes its own flush.
	slowFlushDuration = shard.SlowFlushDuration * 4 / 5
	// A compactor revokes nothing for slowFlushBackoff after a slow flush, so a flush that is slow everywhere moves to each at most once.
	slowFlushBackoff = flushTimeout
	// For slowYieldDuration after a slow flush, a compactor waits for slowYieldDelay, in which another primary can take the next one.
	slowYieldDelay, slowYieldDuration = time.Second, time.Minute
	// After a revocation, a secondary polls as often as a primary until the backoff of the revoked tasks has ended.
	takeoverPollDelay, takeoverPollDuration = 250 * time.Millisecond, 3 * time.Second
)

var errFlushTakenOver = errors.New("job canceled, because another compactor has revoked a slow flush of this one")

// shortJobTracker holds the running pack jobs and delta flushes. Their size is bounded, so they are cheap to repeat.
type shortJobTracker struct {
	mutex sync.Mutex // guards the fields below
	runs  []*jobRun
	// slowFlushTime is when the last slow flush ended.
	slowFlushTime time.Time
}

// isSlowFlush applies to a job of a shortJobTracker.
func (r *jobRun) isSlowFlush() bool {
	return r.job.Class != shard.ClassPackMerge && time.Since(r.startTime) >= slowFlushDuration
}

func (t *shortJobTracker) addJob(run *jobRun) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.runs = append(t.runs, run)
}

func (t *shortJobTracker) removeJob(run *jobRun) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index := slices.Index(t.runs, run); index >= 0 {
		if t.runs = slices.Delete(t.runs, index, index+1); run.isSlowFlush() {
			t.slowFlushTime = time.Now()
		}
	}
}

// hasSlowFlush reports whether a slow flush is running, or has ended within interval.
func (t *shortJobTracker) hasSlowFlush(interval time.Duration) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.runs, (*jobRun).isSlowFlush) || time.Since(t.slowFlushTime) < interval
}

// handleRevocation leaves all short jobs to other compactors if the revoked job is a slow flush. The job itself may be blocked on the disk.
func (r *jobRun) handleRevocation() {
	r.shortJobs.mutex.Lock()
	defer r.shortJobs.mutex.Unlock()
	// A renewal is also fenced by the job's own commit.
	if !slices.Contains(r.shortJobs.runs, r) || !r.isSlowFlush() || r.isCommitting.Load() || !r.hasOtherCompactor() {
		return
	}
	r.storeSuspension.recordFailure(maxSuspension, r.job.LeaseDuration)
	for _, run := range r.shortJobs.runs {
		run.abort(errFlushTakenOver)
	}
}

// revocation is a poller's revocation of slow flushes. backoff doubles with each, because a compactor of an earlier release
// may acquire the job again.
type revocation struct {
	time    time.Time
	backoff time.Duration
}

// revokeSlowFlushes takes the epochs of shard.DueClasses.SlowFlushes.
func (p *shardPoller) revokeSlowFlushes(ctx context.Context, epochs []collection.FencingEpoch) {
	if len(epochs) == 0 || p.isSuspended(shard.ClassFlush) || p.shortJobs.hasSlowFlush(slowFlushBackoff) {
		return
	}
	backoff := shard.SlowFlushDuration
	if last := p.lastRevocation.Load(); last != nil && time.Since(last.time) < 2*slowFlushBackoff {
		if time.Since(last.time) < last.backoff {
			return
		}
		backoff = min(2*last.backoff, slowFlushBackoff)
	}
	ctx, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	for _, epoch := range epochs {
		// After an error, the next poll reports the job again.
		if p.shards.RevokeJob(ctx, &shard.Job{Shard: p.shardID, Epoch: epoch}) == nil {
			p.lastRevocation.Store(&revocation{time.Now(), backoff})
			p.config.Logger.Warn("revoked a slow flush of another compactor", "shard", p.shardID, "epoch", epoch)
		}
	}
}

func (c *Compactor) hasOtherCompactor() bool {
	return c.config.IsOnlyCompactor == nil || !c.config.IsOnlyCompactor()
}
