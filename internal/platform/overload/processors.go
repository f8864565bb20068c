package overload

import (
	"sync/atomic"
	"time"
)

// maxCredit is how far a tenant may be behind the others, and so how long it can precede them after being idle.
const maxCredit = 10 * time.Millisecond

// processorPool has the slots in which long computations run. It is start-time fair queuing: an account's usage is its
// CPU time, counted from the usage of the account that was served last when it became active.
type processorPool struct {
	fairQueue
	// meterCount is the number of Meters with an account, which lets short work skip the mutex.
	meterCount  atomic.Int64
	meteredTime atomic.Int64

	freeSlotCount int
	// tenantSlotCount is one less than the number of slots, so a step that cannot yield delays no other tenant.
	tenantSlotCount int
	virtualTime     int64
}

func (p *processorPool) initialize(tenantSlotCount int) {
	p.freeSlotCount, p.tenantSlotCount = tenantSlotCount+1, tenantSlotCount
	p.fairQueue.initialize(func(owner *account, _ *waiter) decision { return p.tryTakeSlotLocked(owner) })
}

// tryTakeSlotLocked charges one quantum in advance, so that simultaneous grants spread over tenants.
func (p *processorPool) tryTakeSlotLocked(owner *account) decision {
	if p.freeSlotCount == 0 {
		return decisionStop
	}
	if owner.slotCount == p.tenantSlotCount {
		return decisionSkip
	}
	p.freeSlotCount--
	owner.slotCount++
	p.virtualTime = max(p.virtualTime, owner.usage)
	p.addUsageLocked(owner, max(0, p.virtualTime-int64(maxCredit)-owner.usage)+int64(quantum))
	return decisionGrant
}

// returnSlotLocked charges the rest of usedTime, which is at least one quantum.
func (p *processorPool) returnSlotLocked(owner *account, usedTime time.Duration) {
	p.freeSlotCount++
	owner.slotCount--
	p.addUsageLocked(owner, int64(usedTime-quantum))
	p.meteredTime.Add(int64(usedTime))
}

// hasBacklog reports whether a computation of tenant waits for a slot.
func (p *processorPool) hasBacklog(tenant string) bool {
	if p.meterCount.Load() == 0 {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	owner := p.accounts[tenant]
	return owner != nil && len(owner.waiters) > 0
}
