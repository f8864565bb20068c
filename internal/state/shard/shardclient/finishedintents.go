package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadFinishedBefore returns, for each catalog, the sequence up to which shardID refuses creations. It returns nil for
// a leader of an earlier release.
func (c *Client) ReadFinishedBefore(ctx context.Context, shardID statemachine.ShardID) (map[statemachine.ShardID]uint64, error) {
	sequences, err := shardproto.CallControl[map[statemachine.ShardID]uint64](ctx, c.log.Read, shardID, shardproto.ReadFinishedBefore, shardproto.Empty{})
	if errcode.GetCode(err) == errcode.InvalidArgument {
		return nil, nil
	}
	return sequences, err
}
