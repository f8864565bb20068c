package overload

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	// SmallAllocationBytes is the largest allocation of a computation that the limit on requests covers.
	SmallAllocationBytes = 128 << 10
	// quantum is the estimated work after which a computation needs a slot, and then offers it to others.
	quantum = 250 * time.Microsecond
	// A tenant's computations run in the order of their start, so that the first ones meet their deadlines. Those that
	// have used less than maxShortWork go before all others.
	maxShortWork = 5 * time.Millisecond
)

// Meter charges one computation to a tenant. It is the context that it was started with, and can be found in every
// context derived from it. A nil Meter, that of background work, charges nothing.
//
// Only one goroutine may call Charge and Stop. The methods of the context are safe for concurrent use.
type Meter struct {
	context.Context
	pool                        *processorPool
	tenant                      string
	isUninterruptible, isWorker bool
	// maxTime, if not 0, bounds usedTime.
	maxTime time.Duration
	// pendingWork is the estimate of the work since the last yield.
	pendingWork time.Duration
	err         error
	// delegatedTime is the CPU time of goroutines without a Meter, and queueTime the wait for slots and memory.
	delegatedTime, queueTime time.Duration
	reservedBytes            int

	// hasSlot and the fields below change only under the pool's mutex.
	hasSlot atomic.Bool
	// owner is nil until the first yield.
	owner    *account
	sequence int64
	slotTime time.Time
	usedTime time.Duration
	// unreportedTime is the time in slots that Stop has not yet added to the Request.
	unreportedTime time.Duration
}

type meterKey struct{}

// Start makes m the Meter of a new computation of tenant. The caller must call Stop. It must not reuse an m that it
// has passed on as a context, because detached work may still hold that.
func (m *Meter) Start(ctx context.Context, scheduler *Scheduler, tenant string) {
	*m = Meter{Context: ctx, pool: &scheduler.processors, tenant: tenant}
	if m.pool.hasBacklog(tenant) {
		m.pendingWork = quantum // Otherwise a burst would fill the run queues with its first quanta.
	}
}

// StartUninterruptible is Start for a computation that must not end early. Its Charge waits, but never fails.
func (m *Meter) StartUninterruptible(ctx context.Context, scheduler *Scheduler, tenant string) {
	*m = Meter{Context: ctx, pool: &scheduler.processors, tenant: tenant, isUninterruptible: true}
}

// LimitTime makes Charge fail with errcode.Overloaded once the computation has used maxTime.
func (m *Meter) LimitTime(maxTime time.Duration) { m.maxTime = maxTime }

// GetMeter returns the Meter that ctx derives from, or nil.
func GetMeter(ctx context.Context) *Meter {
	m, _ := ctx.Value(meterKey{}).(*Meter)
	return m
}

// GetTenant returns the tenant that m charges, or "" for background work.
func (m *Meter) GetTenant() string {
	if m == nil {
		return ""
	}
	return m.tenant
}

// Value implements context.Context.
func (m *Meter) Value(key any) any {
	if key == (meterKey{}) {
		return m
	}
	return m.Context.Value(key)
}

// Done implements context.Context. Code calls it before it blocks, so it frees the slot until the next yield: a wait
// for an object, for memory or for other goroutines is neither charged nor in the way of other computations.
func (m *Meter) Done() <-chan struct{} {
	if m.hasSlot.Load() {
		m.pool.mutex.Lock()
		m.returnSlotLocked()
		m.pool.dispatchLocked()
		m.pool.mutex.Unlock()
	}
	return m.Context.Done()
}

// Charge precedes a step whose CPU time is about estimate. The estimates only decide when to yield; the tenant is
// charged the measured time. After an error, which every later call repeats, the computation must end.
func (m *Meter) Charge(estimate time.Duration) error {
	if m == nil {
		return nil
	}
	if m.pendingWork += estimate; m.pendingWork >= quantum {
		m.yieldSlot()
	}
	return m.err
}

// ReserveMemory precedes an allocation that the Request holds. Its error is like that of Charge.
func (m *Meter) ReserveMemory(sizeBytes int) error {
	if m != nil && m.err == nil && sizeBytes > SmallAllocationBytes {
		startTime := time.Now()
		if m.err = GetRequest(m.Context).ReserveMemory(m, sizeBytes); m.err == nil {
			m.reservedBytes += sizeBytes
		}
		m.queueTime += time.Since(startTime)
	}
	return m.GetError()
}

// ReleaseMemory releases all that ReserveMemory has reserved.
func (m *Meter) ReleaseMemory() {
	if m != nil && m.reservedBytes > 0 {
		GetRequest(m.Context).ReleaseMemory(m.reservedBytes)
		m.reservedBytes = 0
	}
}

// GetReservedBytes returns the sum that ReserveMemory has reserved.
func (m *Meter) GetReservedBytes() int { return m.reservedBytes }

// GetError returns the error of an earlier Charge or ReserveMemory.
func (m *Meter) GetError() error {
	if m == nil {
		return nil
	}
	return m.err
}

// WaitForDelegatedWork waits until done is closed. ctx is m or derives from it. The error is like that of Charge.
func (m *Meter) WaitForDelegatedWork(ctx context.Context, done <-chan struct{}) error {
	if m == nil || m.isUninterruptible {
		if waitForGrant(ctx, done, time.Time{}) != nil {
			return ctx.Err()
		}
		return nil
	}
	if m.err == nil {
		m.err = waitForGrant(ctx, done, getWorkDeadline(ctx))
		m.convertTimeoutError()
	}
	return m.err
}

// AddDelegatedTime records the CPU time that goroutines without a Meter have used for the computation. Charge
// disregards it, so that their finished work is not discarded.
func (m *Meter) AddDelegatedTime(duration time.Duration) {
	if m != nil {
		m.delegatedTime += duration
		GetRequest(m.Context).addCPUTime(duration)
	}
}

// CheckTimeLimit precedes work that may be delegated. Its error is like that of Charge, and also counts the delegated time.
func (m *Meter) CheckTimeLimit() error {
	if m != nil && m.err == nil && m.maxTime > 0 && m.GetUsedTime() >= m.maxTime {
		m.err = m.newTimeLimitError()
	}
	return m.GetError()
}

func (m *Meter) newTimeLimitError() error {
	return newOverloadedError("the computation reached max_cpu_time=%v", m.maxTime)
}

// GetQueueTime returns how long the computation has waited for slots and memory.
func (m *Meter) GetQueueTime() time.Duration { return m.queueTime }

// GetUsedTime returns the CPU time up to the last yield, and the delegated time.
func (m *Meter) GetUsedTime() time.Duration {
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	return m.usedTime + m.delegatedTime
}

// Stop ends the computation. A later Charge continues it, and needs another Stop.
func (m *Meter) Stop() {
	if m.owner == nil {
		return
	}
	request := GetRequest(m.Context)
	m.pool.mutex.Lock()
	defer m.pool.mutex.Unlock()
	m.returnSlotLocked()
	request.addCPUTime(m.unreportedTime)
	m.unreportedTime = 0
	m.pool.closeAccountLocked(m.owner)
	m.owner = nil
	m.pool.meterCount.Add(-1)
	m.pool.dispatchLocked()
}

func (m *Meter) yieldSlot() {
	if m.pendingWork = 0; m.err != nil {
		return
	}
	if m.hasSlot.Load() {
		runtime.Gosched() // Short work needs no slot, and waits in the run queues.
	}
	if m.isUninterruptible {
		m.err = m.renewSlot(context.Background(), time.Time{})
		return
	}
	deadline := getWorkDeadline(m.Context)
	if m.err = m.Err(); !deadline.IsZero() && time.Now().After(deadline) {
		m.err = errTimeout
	} else if m.err == nil {
		m.err = m.renewSlot(m.Context, deadline)
	}
	m.convertTimeoutError()
}

func (m *Meter) convertTimeoutError() {
	if errors.Is(m.err, errTimeout) {
		m.err = newOverloadedError("the request reached its deadline after cpu_time=%v; split it into smaller or more selective requests, or send fewer expensive requests of tenant %q at once",
			m.GetUsedTime().Round(time.Millisecond), m.tenant)
	}
}

func (m *Meter) renewSlot(ctx context.Context, deadline time.Time) error {
	pool := m.pool
	pool.mutex.Lock()
	defer pool.mutex.Unlock()
	if m.owner == nil {
		m.owner, m.sequence = pool.openAccountLocked(m.tenant), pool.takeSequenceLocked()
		pool.meterCount.Add(1)
	}
	if m.returnSlotLocked(); m.maxTime > 0 && m.usedTime >= m.maxTime {
		pool.dispatchLocked()
		return m.newTimeLimitError()
	}
	if pool.waiterCount > 0 || pool.tryTakeSlotLocked(m.owner) != decisionGrant {
		request := waiter{priority: m.sequence, isOfWorker: m.isWorker}
		if m.usedTime >= maxShortWork {
			request.priority += lowPriority
		}
		startTime := time.Now()
		err := pool.waitLocked(ctx, m.owner, request, deadline)
		if m.queueTime += time.Since(startTime); err != nil {
			return err
		}
	}
	m.slotTime = time.Now()
	m.hasSlot.Store(true)
	return nil
}

func (m *Meter) returnSlotLocked() {
	if m.hasSlot.Swap(false) {
		usedTime := max(quantum, time.Since(m.slotTime))
		m.usedTime += usedTime
		m.unreportedTime += usedTime
		m.pool.returnSlotLocked(m.owner, usedTime)
	}
}

// RunStep runs step, which takes about estimate and does not block, as a computation of the Request of ctx. The caller
// must not have a running Meter.
func RunStep(ctx context.Context, estimate time.Duration, step func()) error {
	if estimate >= quantum {
		if request := GetRequest(ctx); request != nil {
			var meter Meter
			meter.Start(ctx, request.scheduler, request.tenant)
			defer meter.Stop()
			if err := meter.Charge(estimate); err != nil {
				return err
			}
		}
	}
	step()
	return nil
}

// RunWorkers calls work on workerCount goroutines, waits for all, and returns the first error. Each has its own Meter, with a
// share of the time limit. The Meter of ctx, which must be the caller's, receives their times and errors.
func RunWorkers(ctx context.Context, workerCount int, work func(context.Context) error) error {
	parent, meters := GetMeter(ctx), make([]Meter, workerCount)
	_ = ctx.Done() // This frees the caller's slot for the workers.
	var workers errgroup.Group
	for index := range meters {
		workers.Go(func() error {
			if parent == nil {
				return work(ctx)
			}
			meter := &meters[index]
			*meter = Meter{Context: ctx, pool: parent.pool, tenant: parent.tenant, isUninterruptible: parent.isUninterruptible, isWorker: true, pendingWork: quantum}
			if parent.maxTime > 0 {
				meter.maxTime = max(1, (parent.maxTime-parent.GetUsedTime())/time.Duration(workerCount))
			}
			defer meter.Stop()
			return work(meter)
		})
	}
	err := workers.Wait()
	if parent != nil {
		parent.pool.mutex.Lock()
		defer parent.pool.mutex.Unlock()
		for index := range meters {
			parent.usedTime, parent.err = parent.usedTime+meters[index].usedTime, cmp.Or(parent.err, meters[index].err)
			parent.delegatedTime += meters[index].delegatedTime
			parent.queueTime += meters[index].queueTime / time.Duration(workerCount)
		}
	}
	return err
}
