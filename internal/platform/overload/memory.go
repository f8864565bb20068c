package overload

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// maxReservationDivisor caps what one request takes of its tenant's share, so that the largest valid request can run on
	// a node that is half full. The remainder counts in memoryPool.excessBytes.
	maxReservationDivisor = 4
	// maxRequestFactor times the limit bounds the reservations of one request. It covers the largest result on a node that
	// both coordinates and reads its partitions.
	maxRequestFactor = 2
	// minFreeDivisor is the part of the limit that no overdraft takes.
	minFreeDivisor = 16
	// maxUnqueuedBytes is the largest reservation that may pass the waiting ones of its tenant.
	maxUnqueuedBytes = 256 << 10
	// shortagePrefix starts the message of every reservation that fails with errcode.Overloaded.
	shortagePrefix = "too many bytes in flight: "
)

// IsMemoryShortage reports whether err is the refusal of a reservation that may fit later, on this node or another.
func IsMemoryShortage(err error) bool {
	return errcode.GetCode(err) == errcode.Overloaded && strings.Contains(err.Error(), shortagePrefix)
}

// memoryPool counts bytes. A tenant may hold no more than remains free, so one tenant gets half of the limit, two get a
// third each, and some is always left for the next.
type memoryPool struct {
	fairQueue
	limitBytes int64
	// excessBytes is the sum of requestedBytes - sizeBytes. It has room for the largest request.
	excessBytes int64
	// excessHolders has the reservations that count in excessBytes.
	excessHolders map[*reservation]struct{}
	// excessReleased, if not nil, is closed when one of those shrinks.
	excessReleased chan struct{}
}

// reservation is one request's part of a memoryPool, whose mutex guards it.
type reservation struct {
	// owner is nil until the first reservation.
	owner     *account
	sizeBytes int64
	// waitDone is not nil while the request has a waiter, and is closed when that wait ends.
	waitDone chan struct{}
	// requestedBytes is sizeBytes without the cap of maxReservationDivisor.
	requestedBytes int64
	// hasPriority is set while requests that hold memory may be waiting for this one.
	hasPriority bool
	isForwarded bool
	// nonblockingStepCount counts the running calls of Request.RunWithoutMemoryWaits.
	nonblockingStepCount int
	// excessWaiterCount counts the running calls of waitForExcessLocked.
	excessWaiterCount int
	// peerCallBytes is the part of account.peerCallUsage, and is 0 if peerCallCount is.
	peerCallCount int
	peerCallBytes int64
}

func (r *reservation) hasOverdraft() bool {
	return r.owner.overdraft == r || r.owner.priorityOverdraft == r
}

func (p *memoryPool) initialize(limitBytes int64) {
	p.limitBytes, p.excessHolders = limitBytes, map[*reservation]struct{}{}
	p.fairQueue.initialize(func(owner *account, next *waiter) decision {
		if p.tryReserveLocked(next.held, next.amount) {
			return decisionGrant
		}
		if next.held.hasPriority {
			// The holders of the share may be waiting for this request, which blockedUsage does not show.
			if owner.priorityOverdraft == nil && p.isNearShareLocked(owner) {
				if owner.priorityOverdraft = next.held; p.tryReserveLocked(next.held, next.amount) {
					return decisionGrant
				}
			}
			return decisionSkip
		}
		// Requests that hold memory and wait for more would block each other, so one of them may exceed the share.
		isBlockedByWaiters := p.isWithinShareLocked(owner.usage-owner.blockedUsage+next.heldAmount, next.amount)
		if owner.overdraft == nil && isBlockedByWaiters {
			if owner.overdraft = next.held; p.tryReserveLocked(next.held, next.amount) {
				return decisionGrant
			}
		}
		return p.tryGrantForwardedLocked(owner)
	})
}

// tryGrantForwardedLocked lets one forwarded request exceed the share if that is held by requests that wait for memory
// or for other nodes. Two nodes would otherwise wait for each other.
func (p *memoryPool) tryGrantForwardedLocked(owner *account) decision {
	if owner.priorityOverdraft != nil || owner.peerCallUsage == 0 {
		return decisionSkip
	}
	for _, next := range slices.Backward(owner.waiters) {
		if !next.held.isForwarded {
			continue
		}
		runningBytes := max(0, owner.usage-owner.blockedUsage-owner.peerCallUsage)
		if !p.isWithinShareLocked(runningBytes+next.heldAmount, next.amount) {
			break
		}
		if owner.priorityOverdraft = next.held; !p.tryReserveLocked(next.held, next.amount) {
			owner.priorityOverdraft = nil
			break
		}
		p.removeWaiterLocked(owner, next)
		close(next.granted)
		return decisionRepeat
	}
	return decisionSkip
}

// addPeerCalls changes the number of calls to other nodes that the request of held has in progress.
func (p *memoryPool) addPeerCalls(held *reservation, callCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held.peerCallCount += callCount
	p.updatePeerCallUsageLocked(held)
}

func (p *memoryPool) updatePeerCallUsageLocked(held *reservation) {
	addedBytes := -held.peerCallBytes
	if held.peerCallCount > 0 {
		addedBytes += held.sizeBytes
	}
	if addedBytes != 0 {
		held.peerCallBytes += addedBytes
		held.owner.peerCallUsage += addedBytes
		p.dispatchLocked()
	}
}

// isNearShareLocked reports whether owner, apart from its overdraft, exceeds its share by at most a sixteenth of the limit.
// That bounds the memory that successive steps with priority keep.
func (p *memoryPool) isNearShareLocked(owner *account) bool {
	exemptBytes := p.limitBytes / minFreeDivisor
	if owner.overdraft != nil {
		exemptBytes += owner.overdraft.sizeBytes
	}
	return p.isWithinShareLocked(owner.usage, -exemptBytes)
}

func (p *memoryPool) isWithinShareLocked(heldBytes, addedBytes int64) bool {
	return heldBytes+addedBytes <= p.limitBytes-p.totalUsage-addedBytes
}

func (p *memoryPool) tryReserveLocked(held *reservation, addedBytes int64) (isReserved bool) {
	isReserved = p.isWithinShareLocked(held.owner.usage, addedBytes) ||
		(held.hasOverdraft() && p.limitBytes-p.totalUsage-addedBytes >= p.limitBytes/minFreeDivisor)
	if isReserved {
		p.addUsageLocked(held.owner, addedBytes)
	}
	return isReserved
}

// growReservation adds sizeBytes to held.
func (p *memoryPool) growReservation(ctx context.Context, tenant string, held *reservation, sizeBytes int64) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	// A request has at most one waiter. Its further ones could be queued behind a request that waits for its overdraft,
	// and would each count its sizeBytes in blockedUsage and disregard the others for maxReservationDivisor.
	for held.waitDone != nil && held.nonblockingStepCount == 0 {
		waitDone, owner := held.waitDone, held.owner
		p.mutex.Unlock()
		err := waitForGrant(ctx, waitDone, getWorkDeadline(ctx))
		p.mutex.Lock()
		if err != nil {
			return p.convertWaitErrorLocked(err, owner, sizeBytes)
		}
	}
	maxRequestBytes, maxSharedBytes := maxRequestFactor*p.limitBytes, p.limitBytes/maxReservationDivisor
	if sizeBytes > maxRequestBytes-held.requestedBytes {
		return errcode.Errorf(errcode.TooLarge, "the request holds %d bytes of memory and needs %d more, which exceeds max_request_bytes=%d; "+
			"request fewer records or fields", held.requestedBytes, sizeBytes, maxRequestBytes)
	}
	addedBytes := max(0, min(sizeBytes, maxSharedBytes-held.sizeBytes))
	if addedBytes > 0 {
		if err := p.reserveFromShareLocked(ctx, tenant, held, addedBytes); err != nil {
			return err
		}
	}
	p.setSizesLocked(held, held.sizeBytes+addedBytes, held.requestedBytes+addedBytes)
	if sizeBytes == addedBytes {
		return nil
	}
	if maxExcessBytes := maxRequestBytes - maxSharedBytes; !p.waitForExcessLocked(ctx, held, sizeBytes-addedBytes, maxExcessBytes) {
		p.releaseBytesLocked(held, addedBytes)
		return newOverloadedError(shortagePrefix+"the request needs %d more, and the node's requests above %d bytes hold %d of max_excess_bytes=%d",
			sizeBytes, maxSharedBytes, p.excessBytes, maxExcessBytes)
	}
	// Another goroutine of the request may have released a part of the share meanwhile, which the excess does not replace.
	p.setSizesLocked(held, held.sizeBytes, held.requestedBytes+sizeBytes-addedBytes)
	return nil
}

// waitForExcessLocked reports whether held may add addedBytes to excessBytes. It unlocks the mutex while it waits for a holder
// that is running. If all holders wait, this one may exceed maxExcessBytes by the pool's limit, and the others then wait for it.
func (p *memoryPool) waitForExcessLocked(ctx context.Context, held *reservation, addedBytes, maxExcessBytes int64) bool {
	held.excessWaiterCount++
	defer func() { held.excessWaiterCount-- }()
	for p.excessBytes+addedBytes > maxExcessBytes {
		hasRunningHolder := false
		for other := range p.excessHolders {
			hasRunningHolder = hasRunningHolder || other.excessWaiterCount == 0
		}
		if !hasRunningHolder || held.nonblockingStepCount > 0 {
			return !hasRunningHolder && p.excessBytes+addedBytes <= maxExcessBytes+p.limitBytes
		}
		if p.excessReleased == nil {
			p.excessReleased = make(chan struct{})
		}
		released := p.excessReleased
		p.mutex.Unlock()
		err := waitForGrant(ctx, released, getWorkDeadline(ctx))
		if p.mutex.Lock(); err != nil {
			return false
		}
	}
	return true
}

func (p *memoryPool) setSizesLocked(held *reservation, sizeBytes, requestedBytes int64) {
	addedExcessBytes := requestedBytes - sizeBytes - (held.requestedBytes - held.sizeBytes)
	if p.excessBytes += addedExcessBytes; addedExcessBytes > 0 {
		p.excessHolders[held] = struct{}{}
	} else if addedExcessBytes < 0 {
		if requestedBytes == sizeBytes {
			delete(p.excessHolders, held)
		}
		if p.excessReleased != nil {
			close(p.excessReleased)
			p.excessReleased = nil
		}
	}
	held.sizeBytes, held.requestedBytes = sizeBytes, requestedBytes
	p.updatePeerCallUsageLocked(held)
}

// reserveFromShareLocked charges addedBytes to the account of tenant. It unlocks the mutex while it waits.
func (p *memoryPool) reserveFromShareLocked(ctx context.Context, tenant string, held *reservation, addedBytes int64) error {
	if held.owner == nil {
		held.owner = p.openAccountLocked(tenant)
	}
	owner := held.owner
	mustQueue := len(owner.waiters) > 0 && addedBytes > maxUnqueuedBytes && !held.hasOverdraft()
	if held.nonblockingStepCount > 0 {
		return p.reserveWithoutWaitLocked(held, addedBytes)
	}
	if mustQueue || !p.tryReserveLocked(held, addedBytes) {
		request := waiter{held: held, amount: addedBytes, heldAmount: held.sizeBytes, priority: p.takeSequenceLocked()}
		// Requests that hold much go first, because their end frees it.
		if held.hasOverdraft() {
			request.priority -= lowPriority
		} else if held.hasPriority {
			request.priority -= lowPriority / 2
		} else if held.sizeBytes <= maxUnqueuedBytes {
			request.priority += lowPriority
		}
		held.waitDone = make(chan struct{})
		err := p.waitLocked(ctx, owner, request, getWorkDeadline(ctx))
		close(held.waitDone)
		if held.waitDone = nil; err != nil {
			return p.convertWaitErrorLocked(err, owner, addedBytes)
		}
	}
	return nil
}

// reserveWithoutWaitLocked may exceed the share by a sixteenth of the limit, because its holders may be waiting for this request.
// With priority it may also take the priorityOverdraft.
func (p *memoryPool) reserveWithoutWaitLocked(held *reservation, addedBytes int64) error {
	if p.tryReserveLocked(held, addedBytes) {
		return nil
	}
	owner, slackBytes, freeBytes := held.owner, p.limitBytes/minFreeDivisor, p.limitBytes-p.totalUsage
	if held.hasPriority && owner.priorityOverdraft == nil && p.isNearShareLocked(owner) && freeBytes-addedBytes >= slackBytes {
		owner.priorityOverdraft = held
	} else if !p.isWithinShareLocked(owner.usage, addedBytes-slackBytes) || freeBytes-addedBytes < slackBytes {
		return newOverloadedError(shortagePrefix+"the request needs %d more, tenant %q holds %d, and %d of the node's %d are free",
			addedBytes, owner.tenant, owner.usage, freeBytes, p.limitBytes)
	}
	p.addUsageLocked(owner, addedBytes)
	return nil
}

func (p *memoryPool) addNonblockingSteps(held *reservation, stepCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	held.nonblockingStepCount += stepCount
}

func (p *memoryPool) convertWaitErrorLocked(err error, owner *account, addedBytes int64) error {
	if !errors.Is(err, errTimeout) {
		return err
	}
	return newOverloadedError(shortagePrefix+"the request waited for %d more until its deadline, tenant %q holds %d, and %d of the node's %d are free",
		addedBytes, owner.tenant, owner.usage, p.limitBytes-p.totalUsage, p.limitBytes)
}

// releaseBytes reverses a growReservation of sizeBytes. Another one may be in progress, so the account stays open.
func (p *memoryPool) releaseBytes(held *reservation, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.releaseBytesLocked(held, sizeBytes)
}

func (p *memoryPool) releaseBytesLocked(held *reservation, sizeBytes int64) {
	owner := held.owner
	if owner == nil {
		return
	}
	requestedBytes := max(0, held.requestedBytes-sizeBytes)
	releasedBytes := max(0, held.sizeBytes-requestedBytes)
	if p.addUsageLocked(owner, -releasedBytes); owner.overdraft == held && p.isWithinShareLocked(owner.usage, 0) {
		owner.overdraft = nil
	}
	p.setSizesLocked(held, held.sizeBytes-releasedBytes, requestedBytes)
	p.dispatchLocked()
}

func (p *memoryPool) setPriority(held *reservation, hasPriority bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held.hasPriority = hasPriority; !hasPriority && held.owner != nil && held.owner.priorityOverdraft == held {
		held.owner.priorityOverdraft = nil
		p.dispatchLocked()
	}
}

func (p *memoryPool) getReservedBytes(held *reservation) int64 {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return held.requestedBytes
}

// shrinkReservation releases the part of held above sizeBytes. No growReservation of held may be in progress.
func (p *memoryPool) shrinkReservation(held *reservation, sizeBytes int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if held.owner == nil || held.requestedBytes < sizeBytes {
		return
	}
	sharedBytes := min(sizeBytes, held.sizeBytes)
	p.addUsageLocked(held.owner, sharedBytes-held.sizeBytes)
	if p.setSizesLocked(held, sharedBytes, sizeBytes); sizeBytes == 0 {
		if held.owner.overdraft == held {
			held.owner.overdraft = nil
		}
		if held.owner.priorityOverdraft == held {
			held.owner.priorityOverdraft = nil
		}
		p.closeAccountLocked(held.owner)
		held.owner = nil
	}
	p.dispatchLocked()
}
