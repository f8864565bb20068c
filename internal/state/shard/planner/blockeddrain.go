package planner

import (
	"github.com/nerola/logvec/internal/state/shard/manifest"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
)

// planBlockedDrain reduces a backlog that is too small to be due, but leaves no room for a large write.
func (p *planBuilder) planBlockedDrain() {
	for _, id := range p.listBlocked(p.queryTime) {
		c := p.registry.FindVisible(id)
		if len(p.tasks) > 0 || c == nil || p.getMergeCutoffTime(c) < c.GetSchedule().RetryTime {
			continue
		}
		if c.Derived.DeltaSize.Records > 0 {
			p.addDeltaMerges(c)
		} else if c.GetSchedule().QueueKeys[queueFlush] != notQueued && p.queryTime >= c.Activity.FlushRetryTime {
			batches, _ := c.FindBatches(c.Stored.CompactedOffset)
			task, _ := newFlush(c, shardproto.TaskFlushDelta, batches, p.getDeltaLimit())
			if p.canIndex(c) {
				task, _ = newFlush(c, shardproto.TaskFlushIndexed, batches, p.config.GetDrainSize())
			}
			p.tasks = append(p.tasks, task)
		}
	}
}

// addDeltaMerges indexes the oldest deltas of the partitions, whether or not they are due.
func (p *planBuilder) addDeltaMerges(c *registry.Collection) {
	entries := c.GetEntries()
	taskLimit := min(p.maxTasks, p.getTaskLimit(entries))
	for partition := range manifest.IteratePartitions(entries) {
		_, deltas := manifest.SplitByKind(partition)
		for _, merge := range p.queues.policy.appendDeltaMerges(nil, c, deltas) {
			if merge.queue == queueDrain && len(p.tasks) < taskLimit &&
				p.queues.policy.getThrottleTime(c, deltas[:merge.segmentCount]) <= p.queryTime {
				p.addMerge(c, &merge)
			}
		}
	}
}
