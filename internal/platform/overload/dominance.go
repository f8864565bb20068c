package overload

import (
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// A tenant may have minDominantBudgetCount budgets of requests in progress, unless its backlog delays other tenants.
	minDominantBudgetCount = 2
	// A poll within maxIdlePollDelay has found a processor without a queue.
	maxIdlePollDelay = 250 * time.Microsecond
	// dominantCycleInterval separates the cycles in which only dominant tenants wait, so that their polls sample the
	// processors independently of the admissions.
	dominantCycleInterval = time.Millisecond
	// dominantLimitStep doubles or halves the limit within 35 cycles.
	dominantLimitStep = 1.02
	// A tenant has a backlog if over one budget of its requests wait. It is large above a largeBacklogDivisor-th of the queue.
	largeBacklogDivisor = 3
	// Beside a large backlog, a standing queue cuts the delay of the other tenants only to maxMinorityDelay.
	maxMinorityDelay = 4 * maxStandingDelay
	// Tenants are limited only while those with a backlog send over excessPercent of what the node admits in all. A limit
	// would otherwise sustain the queue of a load that the node can carry.
	excessPercent = 125
	// sharingTimeout is how long a node counts as shared after the requests of two tenants.
	sharingTimeout = time.Second
)

// dominance is the part of a gate that keeps one tenant's overload from delaying the others.
type dominance struct {
	// dominantLimit is the number of requests in progress from which a tenant with a backlog is dominant.
	dominantLimit float64
	// hasDeferredTenant is set if a dominant tenant waits.
	hasDeferredTenant bool
	// largeBacklogTime is when a request last joined a large backlog.
	largeBacklogTime time.Time

	// hasExcess is the result of the previous trendInterval, and the counts are since intervalStartTime.
	hasExcess                           bool
	intervalStartTime                   time.Time
	backlogArrivalCount, admissionCount int

	// isShared is set for sharingTimeout after two consecutive requests of different tenants.
	lastTenantHash             uint64
	hasTenantChanged, isShared bool
	tenantChangeTime           time.Time
}

func (d *dominance) recordTenant(tenant string) {
	if hash := xxhash.Sum64String(tenant); hash != d.lastTenantHash {
		d.hasTenantChanged, d.lastTenantHash = d.lastTenantHash != 0, hash
	}
}

func (d *dominance) classifyLoad(now time.Time) {
	if d.hasTenantChanged {
		d.hasTenantChanged, d.tenantChangeTime = false, now
	}
	d.isShared = now.Sub(d.tenantChangeTime) < sharingTimeout
	if now.Sub(d.intervalStartTime) >= trendInterval {
		d.hasExcess = 100*d.backlogArrivalCount > excessPercent*d.admissionCount
		d.intervalStartTime, d.backlogArrivalCount, d.admissionCount = now, 0, 0
	}
}

func (g *gate) hasBacklogLocked(owner *account) bool { return len(owner.waiters) > g.cycleBudget }

func (g *gate) hasLargeBacklogLocked(owner *account) bool {
	return g.hasBacklogLocked(owner) && len(owner.waiters) > g.waiterCount/largeBacklogDivisor
}

// hasWaiterWithoutBacklogLocked reports whether the queue delays a tenant that does not cause it.
func (g *gate) hasWaiterWithoutBacklogLocked() (isFound bool) {
	g.waitingAccounts.Scan(func(owner *account) bool {
		isFound = !g.hasBacklogLocked(owner)
		return !isFound
	})
	return isFound
}

// isDominantLocked reports whether owner is at the limit on one tenant's requests in progress, which applies to an
// excess and beside another tenant. Its admitted requests would otherwise delay every step of the others'.
func (g *gate) isDominantLocked(owner *account) bool {
	return g.hasExcess && owner.requestCount >= int(g.dominantLimit) &&
		(g.isShared || owner.requestCount < g.requestCount) &&
		(owner.requestCount >= minDominantBudgetCount*g.cycleBudget || g.hasBacklogLocked(owner))
}

// adjustDominantLimitLocked settles where half of the polls find a processor without a queue. Requests that wait for a
// slow log or object store use no CPU, so the limit grows until it admits them all. It precedes the renewal of the budget.
func (g *gate) adjustDominantLimitLocked(now time.Time, isIdle bool) {
	g.classifyLoad(now)
	switch usualLimit := float64(minDominantBudgetCount * g.cycleBudget); {
	case !g.hasExcess && isIdle:
		g.dominantLimit = usualLimit + float64(g.requestCount)
	case !g.hasExcess:
		g.dominantLimit = usualLimit
	case !isIdle && g.remainingBudget <= 0 && g.hasWaiterWithoutBacklogLocked():
		g.dominantLimit = max(g.dominantLimit/2, float64(g.cycleBudget/minBudgetDivisor))
	case !isIdle && g.dominantLimit >= usualLimit:
		g.dominantLimit = max(g.dominantLimit/dominantLimitStep, usualLimit)
	case g.hasDeferredTenant:
		g.dominantLimit *= dominantLimitStep
	}
	g.hasDeferredTenant = false
}

// getMaxDelayLocked returns the wait after which a standing queue refuses a request of owner.
func (g *gate) getMaxDelayLocked(owner *account, now time.Time) time.Duration {
	if now.Sub(g.largeBacklogTime) < maxMinorityDelay && !g.hasBacklogLocked(owner) {
		return maxMinorityDelay
	}
	return maxStandingDelay
}
