package multiraft

import "github.com/cockroachdb/pebble/v2"

// compactionScheduler runs one Pebble compaction at a time, and none while isSuspended returns true. Pebble's own
// scheduler repeats a compaction of a damaged level-0 table without delay.
type compactionScheduler struct {
	isSuspended func() bool
	// wakeSignal must follow the end of a suspension.
	wakeSignal        signal
	slot              semaphore
	stopping, stopped chan struct{}
}

func newCompactionScheduler(isSuspended func() bool) *compactionScheduler {
	return &compactionScheduler{
		isSuspended: isSuspended, wakeSignal: make(signal, 1), slot: make(semaphore, 1),
		stopping: make(chan struct{}), stopped: make(chan struct{}),
	}
}

// These methods implement pebble.CompactionScheduler.

func (c *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	go func() {
		defer close(c.stopped)
		for {
			select {
			case <-c.stopping:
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
	close(c.stopping)
	<-c.stopped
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
