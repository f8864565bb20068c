package overload

import "time"

const (
	// A tenant may always have minDominantBudgetCount budgets of requests in progress.
	minDominantBudgetCount = 2
	// A poll within maxIdlePollDelay has found a processor without a queue.
	maxIdlePollDelay = 250 * time.Microsecond
	// dominantCycleInterval separates the cycles in which only dominant tenants wait, so that their polls sample the
	// processors independently of the admissions.
	dominantCycleInterval = time.Millisecond
	// dominantLimitStep doubles or halves the limit within 35 cycles.
	dominantLimitStep = 1.02
)

// isDominantLocked reports whether owner is at the limit on one tenant's requests in progress, which applies in a standing
// queue and beside another tenant. Its admitted requests would otherwise delay every step of the others'.
func (g *gate) isDominantLocked(owner *account) bool {
	return g.monitor.state == QueueStanding && owner.requestCount >= int(g.dominantLimit) && owner.requestCount < g.requestCount
}

// adjustDominantLimitLocked settles where half of the polls find a processor without a queue. Requests that wait for a
// slow log or object store use no CPU, so the limit grows until it admits them all.
func (g *gate) adjustDominantLimitLocked(pollDelay time.Duration) {
	if pollDelay > maxIdlePollDelay {
		g.dominantLimit /= dominantLimitStep
	} else if g.hasDeferredTenant {
		g.dominantLimit *= dominantLimitStep
	}
	g.dominantLimit = max(g.dominantLimit, float64(minDominantBudgetCount*g.cycleBudget))
}
