package admission

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"
)

// LimiterConfig sets the bounds of a Limiter.
type LimiterConfig struct {
	// Name is the plural noun for the limited work in error messages.
	Name string
	// Capacity is the total cost of running work. One tenant may use three quarters of it.
	Capacity int
	// MaxQueueLength bounds the waiting requests. One tenant may use half of it.
	MaxQueueLength int
	// QueueTimeout is the longest that a request waits.
	QueueTimeout time.Duration
}

// Limiter is a weighted semaphore with one FIFO queue per tenant. Free capacity goes to the waiting
// tenant with the lowest running cost; among equals, to the one whose request is oldest.
type Limiter struct {
	config         LimiterConfig
	tenantCapacity int
	becameBusy     chan struct{}

	mutex sync.Mutex // guards the fields below
	// capacity is below config.Capacity only while RunAdaptation has lowered it.
	capacity     int
	runningCost  int
	queueLength  int
	nextSequence uint64
	// tenants holds the tenants with running or waiting requests; waitingTenants only the latter.
	tenants        map[string]*tenantQueue
	waitingTenants []*tenantQueue
}

type tenantQueue struct {
	name        string
	runningCost int
	waiters     []*waiter
}

type waiter struct {
	cost     int
	sequence uint64
	admitted chan struct{}
}

// NewLimiter returns an idle Limiter.
func NewLimiter(config LimiterConfig) *Limiter {
	return &Limiter{
		config: config, capacity: config.Capacity, tenantCapacity: max(1, config.Capacity*3/4),
		tenants: map[string]*tenantQueue{}, becameBusy: make(chan struct{}, 1),
	}
}

// AcquireCapacity waits until work of the given cost may run, and returns the function that ends it. A
// cost above one tenant's share is reduced to that share, so that any single request can run.
func (l *Limiter) AcquireCapacity(ctx context.Context, tenant string, cost int) (release func(), err error) {
	request := &waiter{cost: min(cost, l.tenantCapacity), admitted: make(chan struct{})}
	queue, err := l.enqueueWaiter(tenant, request)
	if err != nil {
		return nil, err
	}
	release = func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.runningCost -= request.cost
		queue.runningCost -= request.cost
		l.dispatchLocked(queue)
	}
	select {
	case <-request.admitted:
		return release, nil
	default:
	}
	timer := time.NewTimer(l.config.QueueTimeout)
	defer timer.Stop()
	select {
	case <-request.admitted:
		return release, nil
	case <-ctx.Done():
		err = ctx.Err()
	case <-timer.C:
		err = newOverloadedError("too many %s: tenant %q waited for %v", l.config.Name, tenant, l.config.QueueTimeout)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	index := slices.Index(queue.waiters, request)
	if index < 0 {
		return release, nil
	}
	l.removeWaiterLocked(queue, index)
	l.dispatchLocked(queue)
	return nil, err
}

// HasWaiters reports whether new work would wait behind other requests.
func (l *Limiter) HasWaiters() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.queueLength > 0
}

func (l *Limiter) enqueueWaiter(tenant string, request *waiter) (*tenantQueue, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	queue := l.tenants[tenant]
	if l.queueLength >= l.config.MaxQueueLength || (queue != nil && 2*len(queue.waiters) >= l.config.MaxQueueLength) {
		return nil, newOverloadedError("too many %s: tenant %q found queue_length=%d, limit=%d, half of it per tenant",
			l.config.Name, tenant, l.queueLength, l.config.MaxQueueLength)
	}
	if queue == nil {
		queue = &tenantQueue{name: strings.Clone(tenant)}
		l.tenants[queue.name] = queue
	}
	if len(queue.waiters) == 0 {
		l.waitingTenants = append(l.waitingTenants, queue)
	}
	request.sequence = l.nextSequence
	l.nextSequence++
	queue.waiters = append(queue.waiters, request)
	l.queueLength++
	l.dispatchLocked(queue)
	return queue, nil
}

func (l *Limiter) removeWaiterLocked(queue *tenantQueue, index int) {
	queue.waiters = slices.Delete(queue.waiters, index, index+1)
	l.queueLength--
	if len(queue.waiters) == 0 {
		l.waitingTenants = slices.DeleteFunc(l.waitingTenants, func(other *tenantQueue) bool { return other == queue })
	}
}

// dispatchLocked admits waiters after a change to changedQueue. It stops at the first one in fair order
// that does not fit, so that cheap requests cannot starve an expensive one.
func (l *Limiter) dispatchLocked(changedQueue *tenantQueue) {
	if changedQueue.runningCost == 0 && len(changedQueue.waiters) == 0 {
		delete(l.tenants, changedQueue.name)
	}
	l.admitWaitersLocked()
}

func (l *Limiter) admitWaitersLocked() {
	for l.runningCost < l.capacity {
		var next *tenantQueue
		for _, queue := range l.waitingTenants {
			if queue.runningCost+queue.waiters[0].cost <= l.tenantCapacity && (next == nil || queue.precedesQueue(next)) {
				next = queue
			}
		}
		if next == nil || l.runningCost+next.waiters[0].cost > l.config.Capacity {
			return
		}
		request := next.waiters[0]
		l.removeWaiterLocked(next, 0)
		l.runningCost += request.cost
		next.runningCost += request.cost
		close(request.admitted)
		if l.runningCost > l.getMinCapacity() {
			select {
			case l.becameBusy <- struct{}{}:
			default:
			}
		}
	}
}

func (q *tenantQueue) precedesQueue(other *tenantQueue) bool {
	if q.runningCost != other.runningCost {
		return q.runningCost < other.runningCost
	}
	return q.waiters[0].sequence < other.waiters[0].sequence
}
