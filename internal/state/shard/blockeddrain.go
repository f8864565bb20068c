package shard

import (
	"bytes"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// listBacklogBlocked returns the collections in which a recent write did not fit below the backlog limit.
func (a *admitter) listBacklogBlocked(now statemachine.Time) (ids []collection.ID) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for id, writer := range a.writers {
		if writer.isBlocked && writer.exceedsBacklog && now-writer.intervalStart < maxWaitTime {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, func(left, right collection.ID) int { return bytes.Compare(left[:], right[:]) })
	return ids
}

// planBlockedDrain reduces a backlog that is too small to be due, but leaves no room for a large write.
func (p *planner) planBlockedDrain() {
	for _, id := range p.listBacklogBlocked(p.queryTime) {
		c := p.findVisible(id)
		if len(p.tasks) > 0 || c == nil || p.getMergeCutoffTime(c) < c.retryTime {
			continue
		}
		if c.deltaSize.records > 0 {
			p.addDeltaMerges(c)
		} else if c.queueKeys[queueFlush] != notQueued && p.queryTime >= c.activity.flushRetryTime {
			batches, _ := c.findBatches(c.compactedOffset)
			task, _ := newFlush(c, TaskFlushDelta, batches, p.getDeltaLimit())
			if p.canIndex(c) {
				task, _ = newFlush(c, TaskFlushIndexed, batches, p.config.getDrainSize())
			}
			p.tasks = append(p.tasks, task)
		}
	}
}

// addDeltaMerges indexes the oldest deltas of the partitions, whether or not they are due.
func (p *planner) addDeltaMerges(c *collectionState) {
	entries := c.getEntries()
	taskLimit := min(p.maxTasks, p.getTaskLimit(entries))
	for partition := range iteratePartitions(entries) {
		_, deltas := splitByKind(partition)
		for _, merge := range p.policy.appendDeltaMerges(nil, c, deltas) {
			if merge.queue == queueDrain && len(p.tasks) < taskLimit && p.policy.getThrottleTime(c, deltas[:merge.segmentCount]) <= p.queryTime {
				p.addMerge(c, &merge)
			}
		}
	}
}
