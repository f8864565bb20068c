package overload

import (
	"cmp"
	"context"
	"errors"
	"strings"
	"time"
)

const (
	// yieldRunDelay is the run delay from which a yielding Limiter shrinks, well before requests are limited.
	yieldRunDelay = 3 * time.Millisecond
	// minCapacityDivisor keeps a share of its capacity on a node that is busy with other work.
	minCapacityDivisor = 12
)

// LimiterConfig sets the bounds of a Limiter.
type LimiterConfig struct {
	// Name is the plural noun for the limited work in error messages.
	Name string
	// Capacity is the total cost of running work. One tenant may use three quarters of it.
	Capacity int
	// TenantCapacity, if not 0, replaces those three quarters.
	TenantCapacity int
	// MaxQueueLength bounds the waiting requests. One tenant may use half of it.
	MaxQueueLength int
	// QueueTimeout is the longest that a request waits.
	QueueTimeout time.Duration
	// YieldsProcessors lowers the capacity while goroutines wait for a processor.
	YieldsProcessors bool
}

// Limiter is a weighted semaphore for work that no Meter sees, because it runs in other goroutines or on other nodes.
// An account's usage is its running cost.
type Limiter struct {
	queue          fairQueue
	config         LimiterConfig
	tenantCapacity int64
	monitor        *delayMonitor

	capacity   int64
	lastSample *delaySample
}

// NewLimiter adds a resource to the scheduler. config.Name must be unique.
func (s *Scheduler) NewLimiter(config LimiterConfig) *Limiter {
	l := s.createLimiter(config)
	s.registerQueue(config.Name, &l.queue)
	return l
}

func (s *Scheduler) createLimiter(config LimiterConfig) *Limiter {
	l := &Limiter{config: config, capacity: int64(config.Capacity), tenantCapacity: int64(cmp.Or(config.TenantCapacity, max(1, config.Capacity*3/4))), monitor: s.monitor}
	l.queue.initialize(func(owner *account, next *waiter) decision { return l.tryStartLocked(owner, next.amount) })
	return l
}

// AcquireCapacity waits until work of the given cost may run, and returns the function that ends it. A
// cost above one tenant's share is reduced to that share, so that any single request can run.
func (l *Limiter) AcquireCapacity(ctx context.Context, tenant string, cost int) (release func(), err error) {
	q, amount := &l.queue, min(int64(cost), l.tenantCapacity)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	l.adjustCapacityLocked()
	owner := q.openAccountLocked(strings.Clone(tenant))
	if q.waiterCount > 0 || l.tryStartLocked(owner, amount) != decisionGrant {
		if err := l.waitLocked(ctx, owner, amount); err != nil {
			q.closeAccountLocked(owner)
			return nil, err
		}
	}
	return func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.addUsageLocked(owner, -amount)
		q.closeAccountLocked(owner)
		l.adjustCapacityLocked()
		q.dispatchLocked()
	}, nil
}

// HasWaiters reports whether new work would wait behind other requests.
func (l *Limiter) HasWaiters() bool { return l.queue.getWaiterCount() > 0 }

func (l *Limiter) waitLocked(ctx context.Context, owner *account, amount int64) error {
	q, config := &l.queue, &l.config
	if q.waiterCount >= config.MaxQueueLength || 2*len(owner.waiters) >= config.MaxQueueLength {
		return newOverloadedError("too many %s: tenant %q found queue_length=%d, limit=%d, half of it per tenant",
			config.Name, owner.tenant, q.waiterCount, config.MaxQueueLength)
	}
	err := q.waitLocked(ctx, owner, waiter{amount: amount, priority: q.takeSequenceLocked()}, getQueueDeadline(ctx, config.QueueTimeout))
	if errors.Is(err, errTimeout) {
		return newOverloadedError("too many %s: tenant %q waited until its deadline or for %v", config.Name, owner.tenant, config.QueueTimeout)
	}
	return err
}

// tryStartLocked stops at the first request in fair order that does not fit, so that cheap ones cannot starve it.
func (l *Limiter) tryStartLocked(owner *account, amount int64) decision {
	switch runningCost := l.queue.totalUsage; {
	case owner.usage+amount > l.tenantCapacity:
		return decisionSkip
	case runningCost >= l.capacity || runningCost+amount > int64(l.config.Capacity):
		return decisionStop
	}
	l.queue.addUsageLocked(owner, amount)
	return decisionGrant
}

// adjustCapacityLocked is an additive increase and a multiplicative decrease per sample.
func (l *Limiter) adjustCapacityLocked() {
	maxCapacity := int64(l.config.Capacity)
	minCapacity := max(1, maxCapacity/minCapacityDivisor)
	if !l.config.YieldsProcessors || (l.queue.totalUsage == 0 && l.queue.waiterCount == 0) {
		l.capacity = maxCapacity
		return
	}
	if l.capacity == maxCapacity && l.queue.totalUsage < minCapacity {
		return
	}
	if sample := l.monitor.getSample(); sample != l.lastSample {
		if l.lastSample = sample; sample.runDelay >= yieldRunDelay {
			l.capacity = max(minCapacity, l.capacity*7/8)
		} else {
			l.capacity = min(maxCapacity, l.capacity+1)
		}
	}
}
