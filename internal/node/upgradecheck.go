package node

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/identity"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// upgradeCheckTimeout leaves the caller time to ask the replicas during an outage of the object store.
const upgradeCheckTimeout = 2 * time.Second

// createUpgradeCheck reads the registrations of a shard's current and future replicas. It relies on there being no downgrade.
func createUpgradeCheck(log statemachine.Client, store objectstore.Store) shard.UpgradeCheck {
	return func(ctx context.Context, shardID statemachine.ShardID) bool {
		ctx, cancel := context.WithTimeout(ctx, upgradeCheckTimeout)
		defer cancel()
		status, err := membership.NewClient(log).GetStatus(ctx)
		if err != nil || int(shardID) >= len(status.Shards) || len(status.Shards[shardID].Replicas) == 0 {
			return false
		}
		names := slices.Concat(status.Shards[shardID].Replicas, status.Shards[shardID].Target)
		slices.Sort(names)
		return !slices.ContainsFunc(slices.Compact(names), func(name string) bool { return !identity.IsLogNodeUpgraded(ctx, store, name) })
	}
}
