package overload

import (
	"context"
	"errors"
	"time"
)

const (
	// minLimitPerProcessor keeps enough requests in progress to use every processor while others wait for the log.
	minLimitPerProcessor = 192
	// maxRunDelay is the run delay from which the processors count as saturated. A request waits for one about four
	// times, so its latency is then near the target of 50 ms.
	maxRunDelay = 10 * time.Millisecond
	// The limit changes once per adjustmentInterval. It falls only if every sample of the interval was saturated, so a
	// pause or a garbage collection does not lower it.
	adjustmentInterval  = 100 * time.Millisecond
	minSaturatedSamples = 3
	// tenantLoadDivisor bounds one tenant's part of the load, so that its backlog alone delays no other tenant.
	tenantLoadDivisor = 4
	// admissionTimeout absorbs a burst, because Chroma's clients do not retry. It also keeps the clients of an
	// overloaded node waiting, where an immediate refusal would spend the CPU on their next requests.
	admissionTimeout = 2 * time.Second
	// maxOrderedDelay is the queueing delay that distinguishes a lasting overload from the backlog of a burst or a pause.
	maxOrderedDelay = 500 * time.Millisecond
)

// gate limits the requests in progress while the processors are saturated. An account's usage is its requests. It
// admits the waiters of tenants with an ordinary usage in order of arrival, which gives a backlog the lowest maximum
// delay. Under a lasting overload it admits the newest first, so that the requests that succeed are also fast.
type gate struct {
	fairQueue
	monitor            *delayMonitor
	minLimit, maxCount int64

	// limit bounds load, and the usage of each account.
	limit int64
	// load is the sum over all accounts of getTenantLoad.
	load           int64
	lastSample     *delaySample
	adjustmentTime time.Time
	// saturatedCount samples in a row, since saturationTime, were saturated.
	saturatedCount int
	saturationTime time.Time
}

func (g *gate) initialize(monitor *delayMonitor, processorCount, maxCount int) {
	g.fairQueue.initialize(func(owner *account, _ *waiter) decision { return g.tryAdmitLocked(owner, g.limit) })
	g.monitor, g.maxCount, g.limit = monitor, int64(maxCount), int64(maxCount)
	g.minLimit = int64(min(minLimitPerProcessor*max(2, processorCount), maxCount))
	g.minRankedUsage = g.minLimit / tenantLoadDivisor / 2
}

func (g *gate) getTenantLoad(owner *account) int64 {
	return min(owner.usage, g.minLimit/tenantLoadDivisor)
}

func (g *gate) addRequestsLocked(owner *account, count int64) {
	g.load -= g.getTenantLoad(owner)
	g.addUsageLocked(owner, count)
	g.load += g.getTenantLoad(owner)
}

func (g *gate) tryAdmitLocked(owner *account, limit int64) decision {
	switch {
	case g.load >= limit || g.totalUsage >= g.maxCount:
		return decisionStop
	case owner.usage >= min(limit, g.maxCount-g.totalUsage):
		return decisionSkip
	}
	g.addRequestsLocked(owner, 1)
	return decisionGrant
}

// admitRequest returns the account for finishRequest. A forwarded request never waits, and is subject to maxCount only.
func (g *gate) admitRequest(ctx context.Context, tenant string, isForwarded bool) (*account, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.adjustLimitLocked()
	owner, limit := g.openAccountLocked(tenant), g.limit
	if isForwarded {
		limit = g.maxCount
	}
	if g.tryAdmitLocked(owner, limit) == decisionGrant {
		return owner, nil
	}
	err := errTimeout
	if !isForwarded {
		if err = g.waitForAdmissionLocked(ctx, owner); err == nil {
			return owner, nil
		}
	}
	if errors.Is(err, errTimeout) {
		err = newOverloadedError("query node is overloaded: tenant %q has %d of its %d requests in progress", tenant, owner.usage, g.totalUsage)
	}
	g.closeAccountLocked(owner)
	return nil, err
}

func (g *gate) waitForAdmissionLocked(ctx context.Context, owner *account) error {
	startTime := time.Now()
	err := g.waitLocked(ctx, owner, waiter{priority: g.takeSequenceLocked()}, getQueueDeadline(ctx, admissionTimeout))
	g.isNewestFirst = g.waiterCount > 0 && (g.isNewestFirst || time.Since(startTime) > maxOrderedDelay)
	return err
}

func (g *gate) finishRequest(owner *account) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addRequestsLocked(owner, -1)
	g.closeAccountLocked(owner)
	g.adjustLimitLocked()
	g.dispatchLocked()
}

// adjustLimitLocked takes no sample while even the lowest limit would admit every request.
func (g *gate) adjustLimitLocked() {
	if g.limit == g.maxCount && g.totalUsage < g.minLimit {
		g.saturatedCount = 0
		return
	}
	sample := g.monitor.getSample()
	if sample == g.lastSample {
		return
	}
	if g.lastSample = sample; sample.runDelay < maxRunDelay {
		g.saturatedCount = 0
	} else if g.saturatedCount++; g.saturatedCount == 1 {
		g.saturationTime = sample.endTime
	}
	switch {
	case sample.endTime.Sub(g.adjustmentTime) < adjustmentInterval:
	case sample.runDelay < maxRunDelay:
		g.limit, g.adjustmentTime = min(g.maxCount, g.limit+g.limit/4), sample.endTime
		g.dispatchLocked()
	case g.saturatedCount >= minSaturatedSamples && sample.endTime.Sub(g.saturationTime) >= adjustmentInterval:
		g.limit, g.adjustmentTime = max(g.minLimit, min(g.limit, g.totalUsage)*3/4), sample.endTime
	}
}
