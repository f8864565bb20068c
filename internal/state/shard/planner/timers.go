package planner

import (
	"math"
	"time"

	"github.com/nerola/logvec/internal/state/shard/jobs"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// A new leader continues the shard's clock from the last entry. While work waits for that clock, the leader logs an
// entry after a fraction of the wait, so an election postpones the work by no more than that.
const (
	flushClockDivisor     = 8
	holdClockDivisor      = 8
	purgeClockDivisor     = 256
	minClockEntryInterval = time.Second
)

// IsClockEntryDue reports whether the leader must log its time.
func (p *Planner) IsClockEntryDue(query *statemachine.Query) bool {
	interval := p.config.PurgeAge / purgeClockDivisor
	_, hasRewrite := p.blobs.FindFirstRewrite()
	hasTimer := hasRewrite || p.blobs.GetDeletionCount() > 0 || p.queues.HasMerge()
	// A hold expires by its age, at a limit that only the system shard knows.
	if openTime, hasHold := p.blobs.FindNewestHoldTime(); hasHold {
		hasTimer, interval = true, min(interval, time.Duration(query.Time-openTime)/holdClockDivisor)
	}
	p.queues.visitQueue(queueRetention, math.MaxUint64, func(c *registry.Collection) bool {
		// An overdue tail, as in an outage of the object store, would keep every further entry in the WAL.
		tail, _ := c.FindBatches(c.Stored.CompactedOffset)
		hasTimer = p.config.GetFlushTime(p.shardID, tail[0].Time) > query.Time-statemachine.Time(query.UnloggedDuration)
		interval = min(interval, p.config.FlushAge/flushClockDivisor)
		return false
	})
	return hasTimer && query.UnloggedDuration >= max(interval, minClockEntryInterval)
}

// IsFlushBlockingLog reports whether job is a slow indexed flush that retains a nearly full WAL. Once it is revoked,
// its collection is flushed as deltas.
func (p *Planner) IsFlushBlockingLog(job *jobs.Job, query *statemachine.Query) bool {
	if job.Plan.Class != shardproto.ClassDrain || job.Plan.Tasks[0].Kind != shardproto.TaskFlushIndexed ||
		query.Time-job.StartTime < MaxIndexingDelay {
		return false
	}
	c := p.registry.FindVisible(job.Plan.Tasks[0].ID)
	if c == nil {
		return false
	}
	tail, _ := c.FindBatches(c.Stored.CompactedOffset)
	return len(tail) > 0 && retainsFullLog(&tail[0], query.Log)
}
