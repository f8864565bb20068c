package multiraft

import (
	"context"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one Pebble compaction at a time, and none while isSuspended returns true. Pebble's own
// scheduler repeats a compaction of a damaged level-0 table without delay.
type compactionScheduler struct {
	isSuspended func() bool
	// wakeSignal must follow the end of a suspension.
	wakeSignal signal
	slot       semaphore
	// The scheduler stops when ctx ends. runningContext ends after its last grant.
	ctx, runningContext     context.Context
	requestStop, reportStop context.CancelFunc
}

func newCompactionScheduler(ctx context.Context, isSuspended func() bool) *compactionScheduler {
	c := &compactionScheduler{isSuspended: isSuspended, wakeSignal: make(signal, 1), slot: make(semaphore, 1)}
	c.ctx, c.requestStop = context.WithCancel(ctx)
	c.runningContext, c.reportStop = context.WithCancel(context.Background())
	return c
}

// These methods implement pebble.CompactionScheduler.

func (c *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	go func() {
		defer c.reportStop()
		for {
			select {
			case <-c.ctx.Done():
				return
			case <-c.wakeSignal:
			}
			if c.isSuspended() || !c.slot.tryAcquire() {
				continue
			}
			isWaiting, _ := db.GetWaitingCompaction()
			if !isWaiting || !db.Schedule(c) {
				c.slot.release()
			}
		}
	}()
}

func (c *compactionScheduler) Unregister() {
	c.requestStop()
	<-c.runningContext.Done()
}

func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.wakeSignal.send()
	return false, nil
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission() {}

// These methods implement pebble.CompactionGrantHandle.

func (c *compactionScheduler) Done() {
	c.slot.release()
	c.wakeSignal.send()
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
