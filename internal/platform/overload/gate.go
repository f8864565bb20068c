package overload

import (
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/platform/stages"
)

const (
	// cycleRequestsPerProcessor small requests take about 2.5 ms of a processor, including their replication and their
	// responses. A request needs about four poll cycles.
	cycleRequestsPerProcessor = 12
	// The budget grows with a cycle longer than maxRequestCycle, by up to maxBudgetFactor. Such a cycle is due to other
	// work, such as a garbage collection, a scan or an index build, which must not starve requests.
	maxRequestCycle = 6 * time.Millisecond
	maxBudgetFactor = 4
	// A request is active from its admission until it ends, but for at most maxActiveCycleCount cycles. The CPU serves it
	// within those, so one that takes longer waits for the log, a load or a peer.
	maxActiveCycleCount = 8
	// More than targetBudgetCount budgets of active requests, forwarded ones included, queue behind each other. The
	// budget then does not grow, and in an overload it falls to a minBudgetDivisor-th. That does not apply from
	// CPUSpare on, when a long cycle is the wake-up of a thread.
	targetBudgetCount, minBudgetDivisor = 6, 6
	// The CPU counts as saturated for saturationHold after such a measurement, because the limit on a dominant tenant
	// keeps its use near the threshold. It is too short for one measurement to cause a standing queue.
	saturationHold = maxBurstDuration / 2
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
// its delay is known and its body is unread. A request that waits for a disk or a peer uses no budget, and a queue
// counts as an overload only while the CPU is saturated (journal/decisions/saturation.md).
//
// An account's usage is its admissions in the current dispatch, so tenants that exceed their share alternate.
type gate struct {
	fairQueue
	dominance
	controller                   *Controller
	waitForPoll                  func()
	measureCPU                   func() CPUState
	cycleBudget, maxRequestCount int

	remainingBudget, requestCount  int
	cycleStartTime, saturationTime time.Time
	cycleNumber                    uint64
	// activeCounts holds the active requests by the number of the cycle that admitted them, modulo its length.
	activeCounts [maxActiveCycleCount]int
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

// admission is a request in progress.
type admission struct {
	owner       *account
	cycleNumber uint64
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
	g.activeCounts[g.cycleNumber%maxActiveCycleCount]++
	return true
}

func (g *gate) tryAdmitWaiterLocked(owner *account, next *waiter) decision {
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
	next.cycleNumber = g.cycleNumber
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

// admitRequest returns the argument of finishRequest.
func (g *gate) admitRequest(ctx context.Context, tenant string, options admissionOptions) (admission, error) {
	g.controller.CountRequest()
	g.mutex.Lock()
	defer g.mutex.Unlock()
	owner, cycleNumber, err := g.openAccountLocked(tenant), g.cycleNumber, errTimeout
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
		cycleNumber, err = g.waitForAdmissionLocked(ctx, owner, options.queueTimeout)
	}
	if err == nil {
		return admission{owner, cycleNumber}, nil
	}
	if errors.Is(err, errTimeout) {
		err = g.createRefusalLocked(owner)
	}
	g.closeAccountLocked(owner)
	return admission{}, err
}

// createRefusalLocked names the resource that a request of owner has waited for, and the tenant only if it is the cause.
func (g *gate) createRefusalLocked(owner *account) error {
	const prefix = "query node is overloaded: "
	switch {
	case g.isAtRequestLimitLocked(owner):
		return newOverloadedError(prefix+"tenant %q has %d requests in progress, and %d of max_request_count=%d are free",
			owner.tenant, owner.requestCount, g.maxRequestCount-g.requestCount, g.maxRequestCount)
	case !g.isCPUSaturatedLocked(time.Now()):
		return newOverloadedError(prefix+"the request reached its queue timeout or deadline while the node worked off a burst or a pause, with queue_length=%d",
			g.waiterCount)
	case g.hasLargeBacklogLocked(owner):
		return newOverloadedError(prefix+"its CPU is saturated, and tenant %q has sent %d of the %d waiting requests",
			owner.tenant, len(owner.waiters), g.waiterCount)
	}
	return newOverloadedError(prefix+"its CPU is saturated, with queue_length=%d", g.waiterCount)
}

func (g *gate) isCPUSaturatedLocked(now time.Time) bool {
	return now.Sub(g.saturationTime) < saturationHold
}

// spendBudgetLocked asks for the next poll at half of the budget, so that no request waits while a processor is idle.
func (g *gate) spendBudgetLocked() {
	g.remainingBudget--
	if g.isCycling || g.remainingBudget > g.cycleBudget/2 {
		return
	}
	if now := time.Now(); now.Sub(g.cycleStartTime) > maxUnmeasuredCycle {
		g.startCycleLocked(now, 0, CPUUnmeasured)
	} else {
		g.requestCyclesLocked()
	}
}

func (g *gate) waitForAdmissionLocked(ctx context.Context, owner *account, timeout time.Duration) (cycleNumber uint64, _ error) {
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
	span := stages.BeginSpan(ctx, stages.Queue)
	err := waitForGrant(ctx, waiting.granted, deadline)
	span.End()
	g.mutex.Lock()
	switch {
	case waiting.isRefused:
		return 0, errTimeout
	case waiting.isQueued:
		g.removeWaiterLocked(owner, &waiting.waiter)
		if now := time.Now(); now.Sub(waiting.startTime) >= targetDelay {
			g.timeoutCount, g.timeoutTime = g.timeoutCount+1, now
		}
		return 0, err
	}
	return waiting.cycleNumber, nil
}

func (g *gate) finishRequest(admitted admission) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.cycleNumber-admitted.cycleNumber < maxActiveCycleCount {
		g.activeCounts[admitted.cycleNumber%maxActiveCycleCount]--
	}
	owner := admitted.owner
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
		cpuState := CPUUnmeasured
		if cycleCount > 0 { // The first cycle usually has no waiter.
			cpuState = g.measureCPU()
		}
		g.mutex.Lock()
		now := time.Now()
		g.startCycleLocked(now, now.Sub(startTime), cpuState)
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

func (g *gate) computeBudgetLocked(pollDelay time.Duration, cpuState CPUState) int {
	factor := min(max(1, float64(pollDelay)/float64(maxRequestCycle)), maxBudgetFactor)
	minBudget, maxBudget := g.cycleBudget, int(factor*float64(g.cycleBudget))
	if cpuState >= CPUSpare {
		return maxBudget
	}
	if g.monitor.state >= QueueGrowing {
		minBudget /= minBudgetDivisor
	}
	budget := targetBudgetCount * g.cycleBudget
	for _, activeCount := range g.activeCounts {
		budget -= activeCount
	}
	return max(minBudget, min(maxBudget, budget))
}

// startCycleLocked renews the budget, admits waiters, and refuses the old ones of a standing queue.
func (g *gate) startCycleLocked(now time.Time, pollDelay time.Duration, cpuState CPUState) {
	if cpuState == CPUSaturated {
		g.saturationTime = now
	}
	g.adjustDominantLimitLocked(now, cpuState == CPUIdle || pollDelay <= maxIdlePollDelay)
	g.remainingBudget, g.cycleStartTime = g.computeBudgetLocked(pollDelay, cpuState), now
	g.cycleNumber++
	g.activeCounts[g.cycleNumber%maxActiveCycleCount] = 0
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
	if state == QueueStanding && g.isCPUSaturatedLocked(now) {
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
	if !g.isCPUSaturatedLocked(now) {
		delay = 0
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
