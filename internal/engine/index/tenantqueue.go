package index

import (
	"slices"
	"sort"
	"strings"
	"time"
)

// tenantPasses exists while its tenant has a pass or a running unit.
type tenantPasses struct {
	tenant           string
	passes           passHeap
	runningUnitCount int
}

// tenantQueue divides the workers between tenants. It needs no estimate of a unit's cost.
type tenantQueue struct {
	tenants map[string]*tenantPasses
	// queuedTenants are those with a pass, in the order of their earliest due times.
	queuedTenants []*tenantPasses
}

func (q *tenantQueue) openTenant(tenant string) *tenantPasses {
	if q.tenants == nil {
		q.tenants = map[string]*tenantPasses{}
	}
	if q.tenants[tenant] == nil {
		tenant = strings.Clone(tenant)
		q.tenants[tenant] = &tenantPasses{tenant: tenant}
	}
	return q.tenants[tenant]
}

// updateTenant follows each change of owner.passes.
func (q *tenantQueue) updateTenant(owner *tenantPasses) {
	if index := slices.Index(q.queuedTenants, owner); index >= 0 {
		q.queuedTenants = slices.Delete(q.queuedTenants, index, index+1)
	}
	if len(owner.passes) == 0 {
		q.removeTenantIfIdle(owner)
		return
	}
	index := sort.Search(len(q.queuedTenants), func(index int) bool { return q.queuedTenants[index].passes[0].dueTime > owner.passes[0].dueTime })
	q.queuedTenants = slices.Insert(q.queuedTenants, index, owner)
}

func (q *tenantQueue) removeTenantIfIdle(owner *tenantPasses) {
	if len(owner.passes) == 0 && owner.runningUnitCount == 0 {
		delete(q.tenants, owner.tenant)
	}
}

func (q *tenantQueue) getEarliestPass() *pass {
	if len(q.queuedTenants) == 0 {
		return nil
	}
	return q.queuedTenants[0].passes[0]
}

// selectTenant returns, of the tenants with a unit that is due at now, the one with the fewest running units. Among
// equals, or if no unit is due, it is the one with the earliest unit.
func (q *tenantQueue) selectTenant(now time.Duration) *tenantPasses {
	selected := q.queuedTenants[0]
	for _, next := range q.queuedTenants[1:] {
		if selected.runningUnitCount == 0 || next.passes[0].dueTime > now {
			break
		}
		if next.runningUnitCount < selected.runningUnitCount {
			selected = next
		}
	}
	return selected
}
