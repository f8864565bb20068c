package shard

import (
	"context"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxPurgeVisits bounds the time for which listPurgeCandidates holds the machine's lock to about a millisecond.
const maxPurgeVisits = 16384

// RequestPurge brings forward the merges that free a tenant's deleted and overwritten rows, which count as stored
// until then. A collection forgets the request at its next flush, so repeat it while the space is needed.
func (c *Client) RequestPurge(ctx context.Context, shardID statemachine.ShardID, tenant string) error {
	ids, err := callControl[[]collection.ID](ctx, c.log.ReadHint, shardID, readPurgeCandidates, tenant)
	if err == nil && len(ids) > 0 {
		_, err = callControl[empty](ctx, c.log.Propose, shardID, commandRequestPurge, ids)
	}
	return err
}

// listPurgeCandidates returns collections of a tenant that wait for a merge and have no request.
func (r *registry) listPurgeCandidates(tenantName string, _ *statemachine.Query) (ids []collection.ID, _ error) {
	tenant, visitCount := r.tenants[tenantName], 0
	if tenant == nil {
		return nil, nil
	}
	for _, database := range r.databases {
		for index := database.firstSlot; database.tenant == tenant && index != 0 && visitCount < maxPurgeVisits && len(ids) < maxPageLength; visitCount++ {
			c := r.collections.getSlot(index)
			if !c.isPurgeRequested && c.queueKeys[queueDrain]|c.queueKeys[queuePackMerge]|c.queueKeys[queueLargeMerge] != notQueued {
				ids = append(ids, c.id)
			}
			index = c.nextSlot
		}
	}
	return ids, nil
}

func (m *machine) requestPurge(ids []collection.ID, _ statemachine.Time) (empty, error) {
	for _, id := range ids {
		if c := m.findVisible(id); c != nil {
			c.isPurgeRequested = true
			m.updateMergeQueues(c, c.getEntries())
		}
	}
	return empty{}, nil
}
