package overload

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	// ReadWindowBytes bounds the bytes of a flow's reads in flight. It sustains about 400 MB/s with the latency of S3.
	// While requests read, half of it is used, which keeps the queue in front of them short.
	ReadWindowBytes = 32 << 20
	// MinReadBytes is the least that a read of a segment counts, because of its fixed cost.
	MinReadBytes = 128 << 10
	// Background reads wait while requests have busyReadBytes in flight, and for readGap longer, which spans the pause
	// between two rounds of a load (journal/decisions/cold-loads.md).
	busyReadBytes = 8 * MinReadBytes
	readGap       = 50 * time.Millisecond
)

// storeReadQueue holds the reads of the object store that requests wait for. Its length shows a burst one round trip
// before their latency does.
type storeReadQueue struct {
	readCount, byteCount atomic.Int64
	// lastBusyTime is in Unix nanoseconds.
	lastBusyTime atomic.Int64
}

func (q *storeReadQueue) isBusy() bool {
	return q.byteCount.Load() >= busyReadBytes || time.Since(time.Unix(0, q.lastBusyTime.Load())) < readGap
}

// StartForegroundRead counts a request's read of the object store until finish is called.
func (c *Controller) StartForegroundRead(byteCount int64) (finish func()) {
	queue := &c.storeReads
	queue.readCount.Add(1)
	queue.byteCount.Add(byteCount)
	return func() {
		queue.readCount.Add(-1)
		if queue.byteCount.Add(-byteCount)+byteCount >= busyReadBytes {
			queue.lastBusyTime.Store(time.Now().UnixNano())
		}
	}
}

// StartRead waits until f, which must not be nil, may send a read to the object store. It fails only if ctx ends first.
func (f *Flow) StartRead(ctx context.Context, byteCount int64) (finish func(), _ error) {
	queue, weight := &f.controller.storeReads, min(max(byteCount, MinReadBytes), ReadWindowBytes/8)
	if queue.readCount.Load() > 0 {
		weight *= 2
	}
	if err := f.readWindow.Acquire(ctx, weight); err != nil {
		return nil, err
	}
	deadline := time.Now().Add(f.policy.maxReadDelay)
	for queue.isBusy() && time.Now().Before(deadline) && clock.SleepFor(ctx, readGap/2) {
	}
	return func() { f.readWindow.Release(weight) }, nil
}
