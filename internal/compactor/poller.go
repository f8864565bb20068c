package compactor

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// followScopes runs one poller for each shard of Config.GetScopes. A job outlives the poller that acquired it.
func (c *Compactor) followScopes(ctx context.Context) {
	pollers := map[statemachine.ShardID]*shardPoller{}
	for isRunning := true; isRunning; isRunning = clock.SleepFor(ctx, scopeInterval) {
		scopes := c.config.GetScopes()
		for shardID, poller := range pollers {
			if _, isAssigned := scopes[shardID]; !isAssigned {
				close(poller.isStopped)
				delete(pollers, shardID)
			}
		}
		for shardID, scope := range scopes {
			poller, exists := pollers[shardID]
			if !exists {
				poller = &shardPoller{Compactor: c, shardID: shardID, wakeup: make(chan struct{}, 1), isStopped: make(chan struct{})}
				pollers[shardID] = poller
			}
			if previous := poller.scope.Swap(scope); !exists {
				c.goroutines.Go(func() { poller.pollShard(ctx) })
			} else if scope.HasPrimary() && !previous.HasPrimary() {
				poller.requestPoll()
			}
		}
	}
}

type shardPoller struct {
	*Compactor
	shardID statemachine.ShardID
	// isAcquiring is set while a goroutine waits for a slot or a job of that class.
	isAcquiring       [shardproto.ClassCount]atomic.Bool
	wakeup, isStopped chan struct{}
	scope             atomic.Pointer[shardproto.JobScope]
	// deletionSuspension follows a failed deletion job, for which the shard has no backoff.
	deletionSuspension suspension
	// lastRevocation is nil once a flush has committed.
	lastRevocation atomic.Pointer[revocation]
	// isRevoking is set during revokeSlowJobs, whose probe must not delay the polls.
	isRevoking atomic.Bool
	// slowFlushTimes holds when revokeSlowJobs first received each of its current epochs. isRevoking guards it.
	slowFlushTimes map[collection.FencingEpoch]time.Time
}

func (p *shardPoller) getScope() shardproto.JobScope {
	scope := *p.scope.Load()
	scope.Held, scope.SlowJobs = p.held.listEnds(), p.transfers.listSlowJobs(p.shardID)
	return scope
}

func (p *shardPoller) pollShard(ctx context.Context) {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.isStopped:
			return
		case <-timer.C:
		case <-p.wakeup:
		}
		pollContext, cancel := context.WithTimeout(ctx, pollTimeout)
		due, err := p.shards.GetDueClasses(pollContext, p.shardID, p.getScope())
		cancel()
		if err != nil {
			p.config.Logger.Debug("poll failed", "shard", p.shardID, "error", err)
			timer.Reset(failureDelay)
			continue
		}
		p.purgeAge.Store(int64(due.PurgeAge))
		if len(due.SlowFlushes)+len(due.SlowJobs) > 0 && p.isRevoking.CompareAndSwap(false, true) {
			p.goroutines.Go(func() {
				defer p.isRevoking.Store(false)
				p.revokeSlowJobs(ctx, &due)
			})
		}
		for _, class := range due.Classes {
			if class < shardproto.ClassCount && p.isAcquiring[class].CompareAndSwap(false, true) {
				p.goroutines.Go(func() { p.acquireAndRun(ctx, class, due.FlushBytes) })
			}
		}
		if p.isTakingOver() {
			due.PollDelay = min(due.PollDelay, takeoverPollDelay)
		}
		timer.Reset(clock.GetPollDelay(cmp.Or(p.config.PollInterval, due.PollDelay)))
	}
}

func (p *shardPoller) requestPoll() {
	select {
	case p.wakeup <- struct{}{}:
	default:
	}
}

// shouldYieldJob keeps the flushes of a bulk load and large merges on different compactors if there are several.
// A merge moves gigabytes over the network, and a flush that it delays makes the backlog grow.
func (c *Compactor) shouldYieldJob(class shardproto.JobClass) bool {
	if len(c.held.listEnds()) > 0 {
		return class == shardproto.ClassLargeMerge
	}
	return class == shardproto.ClassDrain && len(c.slots[shardproto.ClassLargeMerge]) > 0
}

// hasReachedMergeShare reports whether further merges of large collections are left to other compactors. The first
// secondary to poll would otherwise take all overdue ones, and merges would take the link from a bulk load's flushes.
func (c *Compactor) hasReachedMergeShare(responsibility shardproto.Responsibility) bool {
	const maxSecondaryMergeCount, maxMergeCountBesideFlushes = 1, 2
	mergeCount := c.largeMergeCount.Load()
	if responsibility == shardproto.Secondary {
		return mergeCount >= maxSecondaryMergeCount
	}
	return mergeCount >= maxMergeCountBesideFlushes && len(c.held.listEnds()) > 0 && c.hasOtherCompactor()
}

func (p *shardPoller) acquireAndRun(ctx context.Context, class shardproto.JobClass, flushBytes uint64) {
	var request chan struct{}
	if class == shardproto.ClassFlush && len(p.slots[class]) == cap(p.slots[class]) {
		request = p.reservedSlot.requestSlot(flushBytes)
		defer p.reservedSlot.releaseRequest(request)
	}
	select {
	case <-ctx.Done():
		return
	case p.slots[class] <- struct{}{}:
		defer func() { <-p.slots[class] }()
		p.reservedSlot.releaseRequest(request)
	case <-request:
	}
	if p.shouldYieldJob(class) {
		clock.SleepFor(ctx, yieldDelay)
	}
	if class == shardproto.ClassFlush && p.shortJobs.hasSlowFlush(slowYieldDuration) && p.hasOtherCompactor() && !p.isTakingOver() {
		clock.SleepFor(ctx, slowYieldDelay)
	}
	releaseReadSlot := func() {}
	if class == shardproto.ClassFlush {
		if p.getPackReadSlot(p.shardID).Acquire(ctx, 1) != nil {
			return
		}
		releaseReadSlot = sync.OnceFunc(func() { p.getPackReadSlot(p.shardID).Release(1) })
		defer releaseReadSlot()
	}
	if p.isSuspended(class) {
		p.isAcquiring[class].Store(false)
		return
	}
	scope := p.getScope()
	if class == shardproto.ClassLargeMerge && p.hasReachedMergeShare(scope.Large) {
		scope.Large = shardproto.Excluded
	}
	// If the outcome is unknown, the job's lease expires.
	job, err := p.shards.AcquireJob(ctx, p.shardID, class, scope)
	p.isAcquiring[class].Store(false)
	if job == nil {
		if err != nil {
			p.config.Logger.Debug("acquire failed", "shard", p.shardID, "class", class, "error", err)
		}
		return
	}
	if class == shardproto.ClassLargeMerge {
		p.largeMergeCount.Add(1)
		defer p.largeMergeCount.Add(-1)
	}
	p.requestPoll()
	isCommitted := p.runJob(ctx, job, releaseReadSlot)
	if class == shardproto.ClassDelete {
		p.recordDeletionOutcome(job, isCommitted)
	} else if isCommitted && (class == shardproto.ClassFlush || class == shardproto.ClassDrain) {
		p.lastRevocation.Store(nil)
	}
	if isCommitted {
		p.requestPoll()
	} else {
		clock.SleepFor(ctx, failureDelay)
	}
}

// isSuspended exempts deletions from the backoff of uploads, because they free a bucket that is at its quota.
func (p *shardPoller) isSuspended(class shardproto.JobClass) bool {
	if class == shardproto.ClassDelete {
		return p.isProbingStore.Load() || p.deletionSuspension.isActive()
	}
	return p.isProbingStore.Load() || p.storeSuspension.isActive() || requiresDisk(class) && p.stalledProbeCount.Load() > 0
}

func (p *shardPoller) recordDeletionOutcome(job *shardclient.Job, isCommitted bool) {
	if isCommitted {
		p.deletionSuspension.resetBackoff()
	} else {
		p.deletionSuspension.recordFailure(failureDelay, job.LeaseDuration)
	}
}
