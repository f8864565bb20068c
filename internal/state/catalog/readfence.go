package catalog

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/deletelock"
)

// concealDeletions reports whether intents are deletions of collections that no read can find any more. It executes them,
// or else fences their reads, which a data shard with full disks still can. Only a listing's first page waits for the execution.
func (c *Client) concealDeletions(ctx context.Context, arguments *request, intents []*intent) bool {
	shardID := c.selectShard(arguments.Tenant)
	needsExecution := func(unfinished *intent) bool {
		return unfinished.Kind != intentDeleteCollection && unfinished.Kind != intentHideCollection
	}
	if len(intents) == 0 || slices.ContainsFunc(intents, needsExecution) || c.requireVersion(ctx, shardID, version.RecoveryEvidence) != nil {
		return false
	}
	if arguments.AfterName == "" {
		executionContext, cancel := context.WithTimeout(ctx, listedCreationTimeout)
		defer cancel()
		if c.completeIntents(executionContext, shardID, intents) == nil {
			return true
		}
	}
	var fences errgroup.Group
	fences.SetLimit(intentConcurrency)
	for _, deletion := range intents {
		fences.Go(func() error { return c.data.FenceReads(ctx, deletion.CollectionID) })
	}
	return fences.Wait() == nil
}

// findLockTarget is the deletelock.FindFunc.
func (c *Client) findLockTarget(ctx context.Context, lock deletelock.Lock) (bool, error) {
	return c.isInCatalog(ctx, &request{Tenant: lock.Tenant, Incarnation: lock.Incarnation, Database: lock.Database}, lock.Target.ID)
}
