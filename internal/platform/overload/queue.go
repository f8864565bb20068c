package overload

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidwall/btree"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/stages"
)

const (
	retryDelay = time.Second
	// lowPriority, added to a sequence, puts a waiter behind all waiters without it.
	lowPriority = 1 << 62
	// deadlineMargin lets a refusal that names its cause reach the client before the caller reports a timeout.
	deadlineMargin = 200 * time.Millisecond
)

var errTimeout = errors.New("timeout")

// account is one tenant's part of a fairQueue. It exists while it is referenced.
type account struct {
	tenant         string
	referenceCount int
	usage          int64
	// waiters is in descending priority value, so the next one is last.
	waiters []*waiter
	// sequence orders accounts of equal usage.
	sequence int64
	// blockedUsage is the part of usage that waiters hold.
	blockedUsage int64
	// peerCallUsage is the part of usage that requests hold while they wait for other nodes.
	peerCallUsage int64
	// overdraft is a reservation of a memoryPool that may exceed the tenant's share, or nil.
	overdraft *reservation
	// priorityOverdraft is a second such reservation, which has priority or is forwarded, or nil.
	priorityOverdraft *reservation
	// slotCount belongs to a processorPool.
	slotCount int
	// requestCount belongs to a gate.
	requestCount int
}

type waiter struct {
	// amount is requested in addition to heldAmount.
	amount, heldAmount int64
	// held belongs to a memoryPool.
	held *reservation
	// cycleNumber belongs to a gate, which sets it at the grant.
	cycleNumber uint64
	// The waiter of an account with the lowest priority value is served first.
	priority int64
	granted  chan struct{}
	isQueued bool
	// isOfWorker marks a wait beside which the other workers of the request compute.
	isOfWorker bool
}

// decision is a policy's answer for the next waiter of an account.
type decision uint8

const (
	// decisionGrant means that the policy has charged the account.
	decisionGrant decision = iota
	// decisionSkip lets the following accounts pass.
	decisionSkip
	// decisionStop makes the following accounts wait too.
	decisionStop
	// decisionRepeat means that the policy has granted another waiter of the account.
	decisionRepeat
)

// fairQueue holds the usage and the waiters of one resource by tenant. It offers the resource to its policy in
// ascending order of usage.
type fairQueue struct {
	// tryGrantLocked is the policy.
	tryGrantLocked func(*account, *waiter) decision
	// isNewestFirst serves the latest waiter among equals instead of the earliest.
	isNewestFirst bool
	// minRankedUsage, if not 0, makes all accounts with at most that usage equal, and orders equal accounts by their next
	// waiter instead of their latest.
	minRankedUsage int64

	mutex           sync.Mutex // guards the fields below, the accounts, and the state of the policy
	accounts        map[string]*account
	freeAccounts    []*account
	waitingAccounts *btree.BTreeG[*account]
	totalUsage      int64
	waiterCount     int
	lastSequence    int64
}

func (q *fairQueue) initialize(tryGrantLocked func(*account, *waiter) decision) {
	q.tryGrantLocked, q.accounts = tryGrantLocked, map[string]*account{}
	q.waitingAccounts = btree.NewBTreeGOptions(func(left, right *account) bool {
		return cmp.Or(cmp.Compare(max(left.usage, q.minRankedUsage), max(right.usage, q.minRankedUsage)), cmp.Compare(left.sequence, right.sequence)) < 0
	}, btree.Options{NoLocks: true})
}

func (q *fairQueue) getTotalUsage() int64 {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.totalUsage
}

func (q *fairQueue) getWaiterCount() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.waiterCount
}

// openAccountLocked returns a reference, which closeAccountLocked ends. It retains tenant.
func (q *fairQueue) openAccountLocked(tenant string) *account {
	owner := q.accounts[tenant]
	if owner == nil {
		if last := len(q.freeAccounts) - 1; last >= 0 {
			owner, q.freeAccounts = q.freeAccounts[last], q.freeAccounts[:last]
		} else {
			owner = new(account)
		}
		owner.tenant, q.accounts[tenant] = tenant, owner
	}
	owner.referenceCount++
	return owner
}

func (q *fairQueue) closeAccountLocked(owner *account) {
	if owner.referenceCount--; owner.referenceCount == 0 {
		delete(q.accounts, owner.tenant)
		*owner = account{}
		q.freeAccounts = append(q.freeAccounts, owner)
	}
}

// unlinkAccountLocked and linkAccountLocked enclose each change of an account's order or waiters.
func (q *fairQueue) unlinkAccountLocked(owner *account) {
	if len(owner.waiters) > 0 {
		q.waitingAccounts.Delete(owner)
	}
}

func (q *fairQueue) linkAccountLocked(owner *account) {
	if len(owner.waiters) > 0 {
		if q.minRankedUsage > 0 {
			owner.sequence = owner.waiters[len(owner.waiters)-1].priority
		}
		q.waitingAccounts.Set(owner)
	}
}

func (q *fairQueue) addUsageLocked(owner *account, amount int64) {
	q.unlinkAccountLocked(owner)
	owner.usage += amount
	q.totalUsage += amount
	q.linkAccountLocked(owner)
}

// takeSequenceLocked returns the priority value that serves waiters in the queue's order.
func (q *fairQueue) takeSequenceLocked() int64 {
	if q.lastSequence++; q.isNewestFirst {
		return -q.lastSequence
	}
	return q.lastSequence
}

func (q *fairQueue) addWaiterLocked(owner *account, added *waiter) {
	q.unlinkAccountLocked(owner)
	index, _ := slices.BinarySearchFunc(owner.waiters, added, compareWaiters)
	owner.waiters, owner.sequence = slices.Insert(owner.waiters, index, added), q.takeSequenceLocked()
	owner.blockedUsage += added.heldAmount
	added.isQueued = true
	q.waiterCount++
	q.linkAccountLocked(owner)
}

func compareWaiters(left, right *waiter) int { return cmp.Compare(right.priority, left.priority) }

func (q *fairQueue) removeWaiterLocked(owner *account, removed *waiter) (isFound bool) {
	index, isFound := slices.BinarySearchFunc(owner.waiters, removed, compareWaiters)
	if isFound {
		q.unlinkAccountLocked(owner)
		owner.waiters = slices.Delete(owner.waiters, index, index+1)
		owner.blockedUsage -= removed.heldAmount
		removed.isQueued = false
		q.waiterCount--
		q.linkAccountLocked(owner)
	}
	return isFound
}

// dispatchLocked grants the resource to as many waiters as the policy accepts.
func (q *fairQueue) dispatchLocked() {
	for index := 0; index < q.waitingAccounts.Len(); {
		owner, _ := q.waitingAccounts.GetAt(index)
		next := owner.waiters[len(owner.waiters)-1]
		switch q.tryGrantLocked(owner, next) {
		case decisionGrant:
			q.removeWaiterLocked(owner, next)
			close(next.granted)
		case decisionSkip:
			index++
		case decisionStop:
			return
		case decisionRepeat:
		}
	}
}

// waitLocked queues request, whose priority must be unique, and unlocks the mutex until it is granted. It returns
// errTimeout at deadline, unless that is zero, or the error of ctx.
func (q *fairQueue) waitLocked(ctx context.Context, owner *account, request waiter, deadline time.Time) (err error) {
	request.granted = make(chan struct{})
	q.addWaiterLocked(owner, &request)
	q.dispatchLocked()
	select {
	case <-request.granted:
		return nil
	default:
	}
	q.mutex.Unlock()
	var span stages.Span
	if !request.isOfWorker {
		span = stages.BeginSpan(ctx, stages.Queue)
	}
	err = waitForGrant(ctx, request.granted, deadline)
	span.End()
	q.mutex.Lock()
	if err == nil || !q.removeWaiterLocked(owner, &request) {
		return nil
	}
	q.dispatchLocked()
	return err
}

func waitForGrant(ctx context.Context, granted <-chan struct{}, deadline time.Time) error {
	var expired <-chan time.Time
	if !deadline.IsZero() {
		timer := time.NewTimer(time.Until(deadline))
		defer timer.Stop()
		expired = timer.C
	}
	select {
	case <-granted:
		return nil
	case <-ctx.Done():
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			return errTimeout
		}
		return ctx.Err()
	case <-expired:
		return errTimeout
	}
}

// getWorkDeadline returns the time at which work for ctx is refused, or zero.
func getWorkDeadline(ctx context.Context) time.Time {
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return deadline.Add(-deadlineMargin)
	}
	return time.Time{}
}

// getQueueDeadline returns the earlier of the work deadline and the end of timeout.
func getQueueDeadline(ctx context.Context, timeout time.Duration) time.Time {
	deadline := time.Now().Add(timeout)
	if workDeadline := getWorkDeadline(ctx); !workDeadline.IsZero() && workDeadline.Before(deadline) {
		return workDeadline
	}
	return deadline
}

func newOverloadedError(format string, arguments ...any) error {
	err := errcode.Errorf(errcode.Overloaded, format, arguments...)
	err.RetryAfter = retryDelay
	return err
}
