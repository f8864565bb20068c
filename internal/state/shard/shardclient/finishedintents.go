package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadFinishedBefore returns, for each catalog, the sequence up to which shardID refuses creations.
func (c *Client) ReadFinishedBefore(ctx context.Context, shardID statemachine.ShardID) (map[statemachine.ShardID]uint64, error) {
	return shardproto.CallControl[map[statemachine.ShardID]uint64](ctx, c.log.Read, shardID, shardproto.ReadFinishedBefore, shardproto.Empty{})
}
