package index

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

func TestTenantsWithDueUnitsGetEqualWorkerCounts(t *testing.T) {
	const unitCount, now = 6, time.Second
	var queue passQueue
	for tenant, dueTime := range map[string]time.Duration{"a": 0, "b": now, "c": 2 * now} {
		state := &search{meter: new(overload.Meter)}
		state.meter.Start(t.Context(), overload.NewScheduler(overload.Config{}, nil), tenant)
		for range unitCount {
			state.addScan(scanTarget{search: state, method: gatherAllowedRows, cost: maxUnsharedCost})
		}
		queue.addSearch(state, nil, state.scans, dueTime)
	}
	units, servedTenants := make([]workUnit, 3*unitCount), ""
	for index := range units {
		queue.takeUnit(&units[index], now)
		if servedTenants += units[index].scans[0].search.meter.GetTenant(); index >= 3 {
			queue.finishUnit(&units[index])
		}
	}
	// The first three units keep running, so b has fewer than a. The units of c are not due.
	if expected := "aba" + "bbbbb" + "aaaa" + "cccccc"; servedTenants != expected {
		t.Errorf("served_tenants=%s, expected %s", servedTenants, expected)
	}
	for index := range 3 {
		queue.finishUnit(&units[index])
	}
	if len(queue.tenants)+len(queue.queuedTenants) > 0 {
		t.Errorf("tenant_count=%d queued_tenant_count=%d, expected 0", len(queue.tenants), len(queue.queuedTenants))
	}
}
