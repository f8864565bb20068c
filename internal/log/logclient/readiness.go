package logclient

import (
	"context"

	"github.com/nerola/logvec/internal/statemachine"
)

// WaitForLeaders returns once every shard has had a leader, or an error if ctx ends first.
func (c *Client) WaitForLeaders(ctx context.Context) error {
	for shard := range statemachine.ShardID(len(c.shards)) {
		if c.waitForLeader(ctx, shard) == nil {
			return createUnavailableError(ctx, shard)
		}
	}
	return nil
}
