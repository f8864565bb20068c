package planner

import (
	"time"

	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const MinBackoff = 250 * time.Millisecond

// MaxBackoff, a handover and a poll together stay below the 30 s in which compaction resumes after an outage.
const MaxBackoff = 20 * time.Second

// maxFlushBackoff is short, because a tail retains the shared log.
const maxFlushBackoff = 2 * time.Second

// RecordFailure counts one failure for all tasks that ran at the same time, such as those of a collection's partitions.
func RecordFailure(c *registry.Collection, task *shardproto.Task, startTime, now statemachine.Time) {
	const maxFailureCount = 16
	schedule := c.GetSchedule()
	backoff := min(MinBackoff<<schedule.FailureCount, MaxBackoff)
	if task.Kind == shardproto.TaskFlushDelta {
		c.Activity.FlushRetryTime = now + statemachine.Time(min(backoff, maxFlushBackoff))
	}
	if schedule.FailureCount > 0 && startTime < schedule.RetryTime {
		return
	}
	// The duration of the attempt counts against MaxBackoff, because it may have waited for a fault that has ended.
	schedule.RetryTime = now + statemachine.Time(
		min(backoff, max(MaxBackoff/4, MaxBackoff-time.Duration(now-startTime))),
	)
	if schedule.FailureCount++; schedule.FailureCount > maxFailureCount {
		schedule.FailureCount -= 2 // isHandedOver needs the parity.
	}
	c.SetSchedule(schedule)
}
