package shard

import (
	"math"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// A new leader continues the shard's clock from the last entry. While work waits for that clock, the leader logs an entry
// after a fraction of the wait, so an election postpones the work by no more than that.
const (
	flushClockDivisor     = 8
	holdClockDivisor      = 8
	purgeClockDivisor     = 256
	minClockEntryInterval = time.Second
)

// isClockEntryDue reports whether the leader must log its time.
func (m *machine) isClockEntryDue(query *statemachine.Query) bool {
	interval := m.config.PurgeAge / purgeClockDivisor
	hasTimer := m.rewriteQueue.Len() > 0 || len(m.deletions.entries) > 0
	for queue := queueDrain; queue < queueCount; queue++ {
		hasTimer = hasTimer || m.queues[queue].Len() > 0
	}
	// A hold expires by its age, at a limit that only the system shard knows.
	for _, hold := range m.holds {
		hasTimer, interval = true, min(interval, time.Duration(query.Time-hold.OpenTime)/holdClockDivisor)
	}
	m.visitQueue(queueRetention, math.MaxUint64, func(c *collectionState) bool {
		// An overdue tail, as in an outage of the object store, would keep every further entry in the WAL.
		tail, _ := c.findBatches(c.compactedOffset)
		hasTimer = m.config.getFlushTime(m.shardID, tail[0].time) > query.Time-statemachine.Time(query.UnloggedDuration)
		interval = min(interval, m.config.FlushAge/flushClockDivisor)
		return false
	})
	return hasTimer && query.UnloggedDuration >= max(interval, minClockEntryInterval)
}

// ResetLeaderTimes implements statemachine.LeaderTimeKeeper.
func (a *admitter) ResetLeaderTimes() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	clear(a.reservations)
	for id, writer := range a.writers {
		a.storeWriterLocked(id, writerState{inFlight: writer.inFlight, hasConditionalAppend: writer.hasConditionalAppend})
	}
	a.blockedCount = 0
	for _, watched := range a.watchTable.watches {
		watched.endTime, watched.resumeTime = 0, 0
	}
}
