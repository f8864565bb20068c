package logclient

import (
	"context"

	"github.com/nerola/logvec/internal/statemachine"
)

// WaitForLeaders returns once every founding shard has had a leader, or an error if ctx ends first.
func (c *Client) WaitForLeaders(ctx context.Context) error {
	for shard := range statemachine.ShardID(c.foundingShardCount + 1) {
		if c.waitForLeader(ctx, shard) == nil {
			return createUnavailableError(ctx, shard)
		}
	}
	return nil
}
