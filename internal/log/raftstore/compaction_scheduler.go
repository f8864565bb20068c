package raftstore

import (
	"context"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// compactionScheduler runs one Pebble compaction at a time, and none while isSuspended returns true. Pebble's own
// scheduler repeats a compaction of a damaged level-0 table without delay.
type compactionScheduler struct {
	isSuspended   func() bool
	grantRequests chan struct{}
	isGranted     atomic.Bool
	// The scheduler stops when ctx ends. runningContext ends after its last grant.
	ctx, runningContext     context.Context
	requestStop, reportStop context.CancelFunc
}

func newCompactionScheduler(ctx context.Context, isSuspended func() bool) *compactionScheduler {
	c := &compactionScheduler{isSuspended: isSuspended, grantRequests: make(chan struct{}, 1)}
	c.ctx, c.requestStop = context.WithCancel(ctx)
	c.runningContext, c.reportStop = context.WithCancel(context.Background())
	return c
}

// requestGrant must also follow the end of a suspension.
func (c *compactionScheduler) requestGrant() {
	select {
	case c.grantRequests <- struct{}{}:
	default:
	}
}

// These methods implement pebble.CompactionScheduler.

func (c *compactionScheduler) Register(_ int, db pebble.DBForCompaction) {
	go func() {
		defer c.reportStop()
		for {
			select {
			case <-c.ctx.Done():
				return
			case <-c.grantRequests:
			}
			if c.isSuspended() || c.isGranted.Load() {
				continue
			}
			c.isGranted.Store(true)
			isWaiting, _ := db.GetWaitingCompaction()
			if !isWaiting || !db.Schedule(c) {
				c.isGranted.Store(false)
			}
		}
	}()
}

func (c *compactionScheduler) Unregister() {
	c.requestStop()
	<-c.runningContext.Done()
}

func (c *compactionScheduler) TrySchedule() (bool, pebble.CompactionGrantHandle) {
	c.requestGrant()
	return false, nil
}

func (*compactionScheduler) UpdateGetAllowedWithoutPermission() {}

// These methods implement pebble.CompactionGrantHandle.

func (c *compactionScheduler) Done() {
	c.isGranted.Store(false)
	c.requestGrant()
}

func (*compactionScheduler) Started()                                          {}
func (*compactionScheduler) MeasureCPU(pebble.CompactionGoroutineKind)         {}
func (*compactionScheduler) CumulativeStats(pebble.CompactionGrantHandleStats) {}
