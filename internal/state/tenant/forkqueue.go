package tenant

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// forkQueueTimeout leaves a fork the time for two measurements beside an unavailable shard.
const forkQueueTimeout = 4 * time.Second

// forkQueue bounds the bytes that the running forks of one tenant on one node may add.
type forkQueue struct {
	// turn orders the waiting forks. Only its holder receives from changed.
	turn          *semaphore.Weighted
	reservedBytes atomic.Int64
	changed       chan struct{}
}

// reserveBytes waits until forkBytes fit getMaxBytes, or no other fork runs. It returns the reservations of the others.
func (q *forkQueue) reserveBytes(ctx context.Context, forkBytes int64, getMaxBytes func() int64) (otherBytes int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, forkQueueTimeout)
	defer cancel()
	if err := q.turn.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer q.turn.Release(1)
	for {
		if otherBytes = q.reservedBytes.Load(); otherBytes == 0 || otherBytes+forkBytes <= getMaxBytes() {
			q.reservedBytes.Add(forkBytes)
			return otherBytes, nil
		}
		select {
		case <-q.changed:
		case <-ctx.Done():
			return 0, ctx.Err()
		}
	}
}

func (q *forkQueue) releaseBytes(forkBytes int64) {
	q.reservedBytes.Add(-forkBytes)
	q.wakeWaiter()
}

// wakeWaiter follows each change of the reservations or of the budget that may let the first waiting fork fit.
func (q *forkQueue) wakeWaiter() {
	select {
	case q.changed <- struct{}{}:
	default:
	}
}

// getForkBudget divides the unused quota among nodeCount nodes. s may be nil.
func (s *storageUsage) getForkBudget(quota Quota, nodeCount int) int64 {
	if s == nil || !s.isComplete {
		return 0
	}
	return (quota.MaxStoredBytes - s.storedBytes) / int64(max(1, nodeCount))
}

// AdmitFork is AdmitWrite for a fork, which adds the result of readForkBytes. It reserves that, and then waits for a new
// measurement. The forks on this node that the measurement lacks hold reservations, which are those of one fork or fit the
// share of one of nodeCount query nodes. After a nil error, the caller calls finish once the fork has ended.
func (c *Client) AdmitFork(ctx context.Context, tenant *Tenant, nodeCount int, readForkBytes func() (int64, error)) (finish func(), _ error) {
	if tenant.Quota.MaxStoredBytes == 0 || c.config.GetStoredBytes == nil {
		return func() {}, nil
	}
	tenant.usage.forks.CompareAndSwap(nil, &forkQueue{turn: semaphore.NewWeighted(1), changed: make(chan struct{}, 1)})
	queue := tenant.usage.forks.Load()
	// The rest of the budget covers its decrease until the new measurement.
	getMaxBytes := func() int64 { return tenant.usage.storage.Load().getForkBudget(tenant.Quota, nodeCount) / 4 * 3 }
	forkBytes, err := readForkBytes()
	for err == nil {
		reservedBytes := 1 + forkBytes + forkBytes/4 // The source may grow meanwhile.
		otherBytes, queueErr := queue.reserveBytes(ctx, reservedBytes, getMaxBytes)
		if queueErr != nil {
			return nil, errcode.Errorf(errcode.Overloaded, "the forks of a tenant with max_stored_bytes take turns, and this one has waited for up to %s", forkQueueTimeout)
		}
		var storage *storageUsage
		if storage, err = c.waitForNewMeasurement(ctx, tenant); err == nil {
			err = c.AdmitWrite(tenant)
		}
		if err == nil {
			forkBytes, err = readForkBytes()
		}
		if err == nil && forkBytes > reservedBytes && otherBytes == 0 { // Queuing again would starve the fork of a growing source.
			queue.reservedBytes.Add(forkBytes - reservedBytes)
			reservedBytes = forkBytes
		}
		if err == nil && (otherBytes == 0 || forkBytes <= reservedBytes && otherBytes+reservedBytes <= storage.getForkBudget(tenant.Quota, nodeCount)) {
			return func() { queue.releaseBytes(reservedBytes) }, nil
		}
		queue.releaseBytes(reservedBytes)
	}
	return nil, err
}
