package planner

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxPurgeVisits bounds the time for which listPurgeCandidates holds the machine's lock to about a millisecond.
const maxPurgeVisits = 16384

// A tail is flushed early from 1/earlyFlushDivisor of its collection's segments. That bounds the bytes that the merge
// then rewrites, per byte that the tenant has sent.
const earlyFlushDivisor = 16

// needsEarlyFlush reports whether the tail of c may hold enough skipped adds and overwrites to matter for a quota.
func needsEarlyFlush(c *registry.Collection) bool {
	return !c.GetSchedule().IsFlushRequested && c.GetTailSize(c.Stored.CompactedOffset).Bytes*earlyFlushDivisor > c.Derived.SegmentBytes
}

func isRequestedFlushDue(c *registry.Collection, oldest *registry.Batch, cutoffTime statemachine.Time) bool {
	return c.GetSchedule().IsFlushRequested && oldest.Time <= cutoffTime
}

// listPurgeCandidates returns collections of a tenant that wait for a flush or a merge, and have no request.
func (q *Queues) listPurgeCandidates(tenantName string, _ *statemachine.Query) (ids []collection.ID, _ error) {
	visitCount := 0
	for c := range q.registry.IterateTenant(tenantName) {
		schedule := c.GetSchedule()
		keys := &schedule.QueueKeys
		if !schedule.IsPurgeRequested && keys[queueDrain]|keys[queuePackMerge]|keys[queueLargeMerge] != notQueued || needsEarlyFlush(c) {
			ids = append(ids, c.ID)
		}
		visitCount++
		if visitCount == maxPurgeVisits || len(ids) == shardproto.MaxPageLength {
			break
		}
	}
	return ids, nil
}

func (q *Queues) requestPurge(ids []collection.ID, _ statemachine.Time) (shardproto.Empty, error) {
	for _, id := range ids {
		if c := q.registry.FindVisible(id); c != nil {
			schedule := c.GetSchedule()
			schedule.IsPurgeRequested, schedule.IsFlushRequested = true, schedule.IsFlushRequested || needsEarlyFlush(c)
			c.SetSchedule(schedule)
			q.UpdateQueues(c, c.GetEntries())
		}
	}
	return shardproto.Empty{}, nil
}
