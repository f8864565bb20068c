package main

import (
	"context"
	"errors"
	"time"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// A replica reports the nodes that it awaits within one lossPollInterval. maxLossPollCount of them cover the start of
// a node with an empty disk.
const lossPollInterval, maxLossPollCount = time.Second, 10

var errNoRollback = errors.New("no log node waits with the reason 'rollback'; see 'logvec cluster status'")

// collectLosses fails unless a log node reports a rollback. losses is empty if only the commit records are missing.
// A shard reports its loss only after all nodes of its last recorded configuration have answered, also those that the
// rolled-back disks do not know. undecided has the shards that still wait for one after maxLossPollCount polls.
func collectLosses(ctx context.Context, fetchWaitingReplicas func() []multiraft.WaitingReplica) (
	losses map[statemachine.ShardID]*multiraft.Loss, undecided map[statemachine.ShardID]multiraft.WaitingReplica, _ error,
) {
	for pollCount := 0; ; pollCount++ {
		losses, undecided = map[statemachine.ShardID]*multiraft.Loss{}, map[statemachine.ShardID]multiraft.WaitingReplica{}
		hasRollback := false
		for _, replica := range fetchWaitingReplicas() {
			hasRollback = hasRollback || replica.Reason == multiraft.WaitForLostEntries
			if replica.Loss != nil {
				losses[replica.Shard] = replica.Loss
				delete(undecided, replica.Shard)
			} else if replica.Reason == multiraft.WaitForMembers && losses[replica.Shard] == nil {
				undecided[replica.Shard] = replica
			}
		}
		switch {
		case !hasRollback:
			return nil, nil, errNoRollback
		case pollCount > 0 && len(undecided) == 0 || pollCount == maxLossPollCount:
			return losses, undecided, nil
		case !clock.SleepFor(ctx, lossPollInterval):
			return nil, nil, ctx.Err()
		}
	}
}
