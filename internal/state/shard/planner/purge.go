package planner

import (
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxPurgeVisits bounds the time for which listPurgeCandidates holds the machine's lock to about a millisecond.
const maxPurgeVisits = 16384

// listPurgeCandidates returns collections of a tenant that wait for a merge and have no request.
func (q *Queues) listPurgeCandidates(tenantName string, _ *statemachine.Query) (ids []collection.ID, _ error) {
	visitCount := 0
	for c := range q.registry.IterateTenant(tenantName) {
		keys := &c.Schedule.QueueKeys
		if !c.Schedule.IsPurgeRequested && keys[queueDrain]|keys[queuePackMerge]|keys[queueLargeMerge] != notQueued {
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
			c.Schedule.IsPurgeRequested = true
			q.UpdateMergeQueues(c, c.GetEntries())
		}
	}
	return shardproto.Empty{}, nil
}
