package admission

import (
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

// drainWaiter waits for the release of remainingCount appends, whose proposalSequence is at most maxSequence.
type drainWaiter struct {
	maxSequence    uint64
	remainingCount int
	drained        chan struct{}
}

// WatchProposedAppends returns a channel that is closed once the appends to id that have passed their last check of the
// locks are applied or abandoned, or nil if there are none. Later appends do not delay it.
func (a *Admitter) WatchProposedAppends(id collection.ID) <-chan struct{} {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	proposedCount := a.writers[id].proposedCount
	if proposedCount == 0 {
		return nil
	}
	waiter := &drainWaiter{maxSequence: a.proposalSequence, remainingCount: proposedCount, drained: make(chan struct{})}
	a.drainWaiters[id] = append(a.drainWaiters[id], waiter)
	return waiter.drained
}

// notifyDrainWaitersLocked follows the release of the append with proposalSequence.
func (a *Admitter) notifyDrainWaitersLocked(id collection.ID, proposalSequence uint64) {
	waiters, exists := a.drainWaiters[id]
	if !exists {
		return
	}
	for _, waiter := range waiters {
		if proposalSequence > waiter.maxSequence {
			continue
		}
		if waiter.remainingCount--; waiter.remainingCount == 0 {
			close(waiter.drained)
		}
	}
	a.drainWaiters[id] = slices.DeleteFunc(waiters, func(waiter *drainWaiter) bool { return waiter.remainingCount == 0 })
	if len(a.drainWaiters[id]) == 0 {
		delete(a.drainWaiters, id)
	}
}
