package lognode

import (
	"github.com/nerola/logvec/internal/platform/rpc"
)

const (
	// A tenant holds at most maxFreeMultiple times the bytes that are free: 3/4 of the limit alone, and 3/7 beside an equal one.
	maxFreeMultiple = 3
	// The last 1/reserveDivisor of the limit is for tenants without a delayed command.
	reserveDivisor = 8
)

// reserveForTenant is reserveRequest, except that no tenant can exhaust the budget for the others.
func (b *byteBudget) reserveForTenant(tenant string, call *rpc.ServerCall) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	heldBytes, freeBytes := b.bytesByTenant[tenant], b.limit-b.used.Load()-getChargedBytes(call)
	if heldBytes > 0 && freeBytes < max(heldBytes/maxFreeMultiple, b.limit/reserveDivisor) || !b.reserveRequest(call) {
		return false
	}
	if b.bytesByTenant == nil {
		b.bytesByTenant = map[string]int64{}
	}
	b.bytesByTenant[tenant] += getChargedBytes(call)
	return true
}

func (b *byteBudget) releaseForTenant(tenant string, call *rpc.ServerCall) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.releaseRequest(call)
	if b.bytesByTenant[tenant] -= getChargedBytes(call); b.bytesByTenant[tenant] == 0 {
		delete(b.bytesByTenant, tenant)
	}
}
