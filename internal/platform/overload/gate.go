package overload

import (
	"context"
	"errors"
	"time"
)

const (
	// cycleRequestsPerProcessor small requests take about 2.5 ms of a processor, including their replication and their
	// responses. A request needs about four poll cycles.
	cycleRequestsPerProcessor = 12
	// The budget grows with a cycle longer than maxRequestCycle, by up to maxBudgetFactor. Such a cycle is due to other
	// work, such as a garbage collection, a scan or an index build, which must not starve requests.
	maxRequestCycle = 6 * time.Millisecond
	maxBudgetFactor = 4
	// More than targetBudgetCount budgets of requests in progress, forwarded ones included, queue behind each other. The
	// budget then does not grow, and in an overload it falls to a minBudgetDivisor-th. That does not apply while most
	// processors are idle: the requests then wait for a disk or a peer, and a long cycle is the wake-up of a thread.
	targetBudgetCount, minBudgetDivisor = 6, 6
	// maxUnmeasuredCycle is the time after which a half-used budget is renewed without waiting for a poll.
	maxUnmeasuredCycle = 50 * time.Millisecond
	// blockedCycleInterval is the length of a cycle whose waiters are all held by the limit on requests in progress.
	blockedCycleInterval = 10 * time.Millisecond
	// A tenant keeps its position in the order of arrival until it has a tenantShareDivisor-th of a cycle's budget.
	tenantShareDivisor = 8
)

// gate starts requests no faster than the processors finish the work that has already started.
//
// The Go runtime polls the network when a processor has no runnable goroutine. The time between two such polls is a
// poll cycle, and the gate admits a budget of requests per cycle. A Raft message, or a reply that an admitted
// request needs, therefore waits for at most one budget, however many requests arrive. The excess waits here, where
// its delay is known and its body is unread. A request that waits for a disk or a peer uses no budget.
//
// An account's usage is its admissions in the current dispatch, so tenants that exceed their share alternate.
type gate struct {
	fairQueue
	dominance
	controller                   *Controller
	waitForPoll                  func()
	areProcessorsIdle            func() bool
	cycleBudget, maxRequestCount int

	remainingBudget, requestCount int
	cycleStartTime                time.Time
	// isCycling is set while runCycles runs, which it does at least while a request waits.
	isCycling bool
	// budgetRequested ends a blockedCycleInterval, which would otherwise limit the rate of all other tenants.
	budgetRequested chan struct{}
	// arrivals holds the waiters in order of arrival, and some that have left the queue.
	arrivals        []*arrival
	chargedAccounts []*account
	monitor         QueueMonitor
	// timeoutCount counts the waiters that left after at least targetDelay, the last of them at timeoutTime.
	timeoutCount int
	timeoutTime  time.Time
}

// arrival is a request that waits for admission.
type arrival struct {
	waiter
	owner     *account
	startTime time.Time
	isRefused bool
}

func (g *gate) initialize(waitForPoll func(), processorCount, maxRequestCount int) {
	g.fairQueue.initialize(g.tryAdmitWaiterLocked)
	g.waitForPoll, g.maxRequestCount = waitForPoll, maxRequestCount
	g.cycleBudget, g.budgetRequested = cycleRequestsPerProcessor*processorCount, make(chan struct{}, 1)
	g.remainingBudget, g.minRankedUsage = g.cycleBudget, int64(g.cycleBudget/tenantShareDivisor)
}

// isAtRequestLimitLocked applies the limit on requests in progress. A tenant may have no more than remain free.
func (g *gate) isAtRequestLimitLocked(owner *account) bool {
	return owner.requestCount >= g.maxRequestCount-g.requestCount
}

func (g *gate) tryStartLocked(owner *account) bool {
	if g.isAtRequestLimitLocked(owner) {
		return false
	}
	owner.requestCount++
	g.requestCount++
	g.admissionCount++
	return true
}

func (g *gate) tryAdmitWaiterLocked(owner *account, _ *waiter) decision {
	if g.remainingBudget <= 0 {
		return decisionStop
	}
	if g.isDominantLocked(owner) {
		g.hasDeferredTenant = true
		return decisionSkip
	}
	if !g.tryStartLocked(owner) {
		return decisionSkip
	}
	g.remainingBudget--
	if owner.usage == 0 {
		g.chargedAccounts = append(g.chargedAccounts, owner)
	}
	g.addUsageLocked(owner, 1)
	return decisionGrant
}

type admissionOptions struct {
	// A forwarded request never waits, and needs no budget.
	isForwarded bool
	// queueTimeout, if not 0, ends the wait in any state of the queue.
	queueTimeout time.Duration
}

// admitRequest returns the account for finishRequest.
func (g *gate) admitRequest(ctx context.Context, tenant string, options admissionOptions) (*account, error) {
	g.controller.CountRequest()
	g.mutex.Lock()
	owner, err := g.openAccountLocked(tenant), errTimeout
	g.recordTenant(tenant)
	switch {
	case options.isForwarded:
		if g.tryStartLocked(owner) {
			err = nil
		}
	case g.remainingBudget > 0 && !g.hasBacklogLocked(owner) && !g.isDominantLocked(owner) && g.tryStartLocked(owner):
		g.spendBudgetLocked()
		err = nil
	default:
		err = g.waitForAdmissionLocked(ctx, owner, options.queueTimeout)
	}
	if err == nil {
		g.mutex.Unlock()
		return owner, nil
	}
	tenantCount, totalCount := owner.requestCount+len(owner.waiters), g.requestCount+g.waiterCount
	g.closeAccountLocked(owner)
	g.mutex.Unlock()
	if errors.Is(err, errTimeout) {
		err = newOverloadedError("query node is overloaded: tenant %q has %d of its %d requests in progress or waiting",
			tenant, tenantCount, totalCount)
	}
	return nil, err
}

// spendBudgetLocked asks for the next poll at half of the budget, so that no request waits while a processor is idle.
func (g *gate) spendBudgetLocked() {
	g.remainingBudget--
	if g.isCycling || g.remainingBudget > g.cycleBudget/2 {
		return
	}
	if now := time.Now(); now.Sub(g.cycleStartTime) > maxUnmeasuredCycle {
		g.startCycleLocked(now, 0, false)
	} else {
		g.requestCyclesLocked()
	}
}

func (g *gate) waitForAdmissionLocked(ctx context.Context, owner *account, timeout time.Duration) error {
	waiting := &arrival{owner: owner, startTime: time.Now()}
	waiting.priority, waiting.granted = g.takeSequenceLocked(), make(chan struct{})
	g.addWaiterLocked(owner, &waiting.waiter)
	g.arrivals = append(g.arrivals, waiting)
	if g.hasBacklogLocked(owner) {
		g.backlogArrivalCount++
	}
	if g.hasLargeBacklogLocked(owner) {
		g.largeBacklogTime = waiting.startTime
	}
	if !g.isAtRequestLimitLocked(owner) && !g.isDominantLocked(owner) {
		select {
		case g.budgetRequested <- struct{}{}:
		default:
		}
	}
	g.requestCyclesLocked()
	g.mutex.Unlock()
	var deadline time.Time
	if timeout > 0 {
		deadline = waiting.startTime.Add(timeout)
	}
	err := waitForGrant(ctx, waiting.granted, deadline)
	g.mutex.Lock()
	switch {
	case waiting.isRefused:
		return errTimeout
	case waiting.isQueued:
		g.removeWaiterLocked(owner, &waiting.waiter)
		if now := time.Now(); now.Sub(waiting.startTime) >= targetDelay {
			g.timeoutCount, g.timeoutTime = g.timeoutCount+1, now
		}
		return err
	}
	return nil
}

func (g *gate) finishRequest(owner *account) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	owner.requestCount--
	g.requestCount--
	if g.hasDeferredTenant && len(owner.waiters) > 0 {
		g.dispatchLocked()
	}
	g.closeAccountLocked(owner)
}

func (g *gate) requestCyclesLocked() {
	if !g.isCycling {
		g.isCycling = true
		go g.runCycles()
	}
}

func (g *gate) runCycles() {
	var interval time.Duration
	for cycleCount, hasWaiters := 0, true; hasWaiters; cycleCount++ {
		if interval > 0 {
			select {
			case <-time.After(interval):
			case <-g.budgetRequested:
			}
		}
		startTime := time.Now()
		g.waitForPoll()
		areProcessorsIdle := cycleCount > 0 && g.areProcessorsIdle() // The first cycle usually has no waiter.
		g.mutex.Lock()
		now := time.Now()
		g.startCycleLocked(now, now.Sub(startTime), areProcessorsIdle)
		switch hasWaiters = g.waiterCount > 0; {
		case g.remainingBudget <= 0:
			interval = 0
		case g.hasDeferredTenant:
			interval = dominantCycleInterval
		default:
			interval = blockedCycleInterval
		}
		g.isCycling = hasWaiters
		g.mutex.Unlock()
	}
}

func (g *gate) computeBudgetLocked(pollDelay time.Duration, areProcessorsIdle bool) int {
	factor := min(max(1, float64(pollDelay)/float64(maxRequestCycle)), maxBudgetFactor)
	minBudget, maxBudget := g.cycleBudget, int(factor*float64(g.cycleBudget))
	if areProcessorsIdle {
		return maxBudget
	}
	if g.monitor.state >= QueueGrowing {
		minBudget /= minBudgetDivisor
	}
	return max(minBudget, min(maxBudget, targetBudgetCount*g.cycleBudget-g.requestCount))
}

// startCycleLocked renews the budget, admits waiters, and refuses the old ones of a standing queue.
func (g *gate) startCycleLocked(now time.Time, pollDelay time.Duration, areProcessorsIdle bool) {
	g.adjustDominantLimitLocked(now, areProcessorsIdle || pollDelay <= maxIdlePollDelay)
	g.remainingBudget, g.cycleStartTime = g.computeBudgetLocked(pollDelay, areProcessorsIdle), now
	g.dispatchLocked()
	for _, owner := range g.chargedAccounts {
		g.addUsageLocked(owner, -owner.usage)
	}
	g.chargedAccounts = g.chargedAccounts[:0]

	delay := g.getDelayLocked(now)
	g.controller.ReportLatency(ResourceCPU, max(delay, pollDelay))
	state := g.observeQueueLocked(now, delay)
	g.isNewestFirst, g.minRankedUsage = state >= QueueGrowing, int64(g.cycleBudget/tenantShareDivisor)
	if g.isNewestFirst {
		g.minRankedUsage = 1 // Every usage is 0, so the order of the accounts stays valid.
	}
	if state == QueueStanding {
		g.refuseOldWaitersLocked(now)
	}
}

// observeQueueLocked includes the waiters that have timed out, while further ones do. Queue timeouts would otherwise
// make an overload look like a queue that drains, whose order of arrival admits each request just before its timeout.
func (g *gate) observeQueueLocked(now time.Time, delay time.Duration) QueueState {
	if now.Sub(g.timeoutTime) < targetDelay {
		delay = max(delay, targetDelay)
	} else {
		g.timeoutCount = 0
	}
	return g.monitor.ObserveQueue(now, delay, g.waiterCount+g.timeoutCount)
}

func (g *gate) refuseOldWaitersLocked(now time.Time) {
	for _, waiting := range g.arrivals {
		delay := now.Sub(waiting.startTime)
		if delay <= maxStandingDelay {
			return
		}
		if waiting.isQueued && delay > g.getMaxDelayLocked(waiting.owner, now) {
			waiting.isRefused = true
			g.removeWaiterLocked(waiting.owner, &waiting.waiter)
			close(waiting.granted)
		}
	}
}

// getDelayLocked returns the wait of the oldest waiter, which it makes the first of arrivals.
func (g *gate) getDelayLocked(now time.Time) time.Duration {
	for len(g.arrivals) > 0 && !g.arrivals[0].isQueued {
		g.arrivals[0], g.arrivals = nil, g.arrivals[1:]
	}
	if len(g.arrivals) == 0 {
		return 0
	}
	return now.Sub(g.arrivals[0].startTime)
}

func (g *gate) getDelay() time.Duration {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.getDelayLocked(time.Now())
}
