package lognode

import (
	"sync"
	"sync/atomic"

	"github.com/nerola/logvec/internal/platform/rpc"
)

const (
	// A tenant holds at most maxFreeMultiple times the bytes that are free: 3/4 of the limit alone, and 3/7 beside an equal one.
	maxFreeMultiple = 3
	// Delayed commands leave 1/undelayedDivisor of the limit to the others.
	undelayedDivisor = 3
	// The last 1/reserveDivisor of the rest is for tenants that hold nothing.
	reserveDivisor = 8
	// A budget is contended above 1/contentionDivisor of its limit.
	contentionDivisor = 4
)

// byteBudget bounds the memory of requests in flight.
type byteBudget struct {
	used  atomic.Int64
	limit int64

	mutex         sync.Mutex // guards bytesByTenant, which only chargeTenant fills
	bytesByTenant map[string]int64
}

func getChargedBytes(call *rpc.ServerCall) int64 { return int64(len(call.Body)) + requestOverheadBytes }

func (b *byteBudget) reserveRequest(call *rpc.ServerCall) bool {
	if b.used.Add(getChargedBytes(call)) > b.limit {
		b.releaseRequest(call)
		return false
	}
	return true
}

func (b *byteBudget) releaseRequest(call *rpc.ServerCall) {
	b.used.Add(-getChargedBytes(call))
}

func (b *byteBudget) isContended() bool { return b.used.Load() > b.limit/contentionDivisor }

// chargeTenant assigns a reserved request to tenant, unless that would exceed its share.
func (b *byteBudget) chargeTenant(tenant string, call *rpc.ServerCall, isDelayed bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	heldBytes, limit := b.bytesByTenant[tenant], b.limit
	minFreeBytes := heldBytes / maxFreeMultiple
	if isDelayed {
		limit -= limit / undelayedDivisor
		if heldBytes > 0 {
			minFreeBytes = max(minFreeBytes, limit/reserveDivisor)
		}
	}
	if limit-b.used.Load() < minFreeBytes {
		return false
	}
	if b.bytesByTenant == nil {
		b.bytesByTenant = map[string]int64{}
	}
	b.bytesByTenant[tenant] += getChargedBytes(call)
	return true
}

func (b *byteBudget) releaseTenantCharge(tenant string, call *rpc.ServerCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.bytesByTenant[tenant] -= getChargedBytes(call)
	if b.bytesByTenant[tenant] == 0 {
		delete(b.bytesByTenant, tenant)
	}
}

func (b *byteBudget) sumTenantCharges() (byteCount int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, heldBytes := range b.bytesByTenant {
		byteCount += heldBytes
	}
	return byteCount
}
