package membership

import (
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// foundingTimeout bounds the wait for the data shards of a new cluster, some of whose founders may not be running.
const foundingTimeout = 5 * time.Second

// activateFoundingVersion precedes commandCreate, before which no node can join or be ready. It goes through the logs
// because founders must have equal initial states, also one whose first start follows an upgrade of the others.
func (c *controller) activateFoundingVersion(ctx context.Context) error {
	if c.config.IsRestored != nil && c.config.IsRestored() {
		return nil
	}
	target := c.config.Build.BinaryVersion
	if err := statemachine.RaiseVersion(ctx, c.client, statemachine.SystemShard, target); err != nil {
		return err
	}
	shards := make([]statemachine.ShardID, c.client.GetShardCount())
	for index := range shards {
		shards[index] = statemachine.ShardID(index + 1)
	}
	ctx, cancel := context.WithTimeout(ctx, foundingTimeout)
	defer cancel()
	c.raiseShardVersions(ctx, shards, target)
	return nil
}

func (c *controller) raiseShardVersions(ctx context.Context, shards []statemachine.ShardID, target version.Version) {
	var proposals sync.WaitGroup
	for _, shard := range shards {
		proposals.Go(func() {
			if err := statemachine.RaiseVersion(ctx, c.client, shard, target); err != nil && ctx.Err() == nil {
				c.config.Logger.Warn("raising a shard's version failed; retrying", "shard", shard, "error", err)
			}
		})
	}
	proposals.Wait()
}
