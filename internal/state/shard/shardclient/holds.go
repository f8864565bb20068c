package shardclient

import (
	"context"

	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// OpenHold is idempotent. The hold covers the state of any replica that has applied the returned index.
func (c *Client) OpenHold(
	ctx context.Context,
	shardID statemachine.ShardID,
	id shardproto.HoldID,
) (statemachine.RaftIndex, error) {
	return shardproto.CallControl[statemachine.RaftIndex](ctx, c.log.Propose, shardID, shardproto.CommandOpenHold, id)
}

// SealHold excludes the blobs of later commits from the hold. It returns errcode.Fenced if the hold was released.
func (c *Client) SealHold(ctx context.Context, shardID statemachine.ShardID, id shardproto.HoldID) error {
	_, err := shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, shardproto.CommandSealHold, id)
	return err
}

// ReleaseHolds queues for deletion the blobs that only these holds refer to. It ignores an unknown ID.
func (c *Client) ReleaseHolds(ctx context.Context, shardID statemachine.ShardID, ids ...shardproto.HoldID) error {
	_, err := shardproto.CallControl[shardproto.Empty](ctx, c.log.Propose, shardID, shardproto.CommandReleaseHolds, ids)
	return err
}

// ListHolds is a linearizable read.
func (c *Client) ListHolds(ctx context.Context, shardID statemachine.ShardID) (shardproto.Holds, error) {
	return shardproto.CallControl[shardproto.Holds](ctx, c.log.Read, shardID, shardproto.ReadHolds, shardproto.Empty{})
}
