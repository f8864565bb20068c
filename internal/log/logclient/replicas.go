package logclient

import (
	"context"
	"fmt"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// ReadEveryReplica returns an error unless each replica of the shard answers the read.
func (c *Client) ReadEveryReplica(ctx context.Context, address statemachine.Address, body []byte) error {
	if _, err := c.Read(ctx, address, body); err != nil {
		return err
	}
	var replicas []string
	if leader := c.shards[address.Shard].leader.Load(); leader != nil {
		replicas = c.probeNode(ctx, leader.path, address.Shard, &c.shards[address.Shard]).route.Replicas
	}
	if len(replicas) == 0 {
		return fmt.Errorf("the leader of shard=%d did not list its replicas", address.Shard)
	}
	for _, replica := range replicas {
		if _, err := c.followerTransports[0].Call(ctx, replica, logproto.MethodReadFollower, logproto.AppendRequestHeader(nil, address), body); err != nil {
			return fmt.Errorf("replica address=%s: %w", replica, err)
		}
	}
	return nil
}

// WaitForLeaders returns once every shard has had a leader, or an error if ctx ends first.
func (c *Client) WaitForLeaders(ctx context.Context) error {
	for shard := range statemachine.ShardID(len(c.shards)) {
		if c.waitForLeader(ctx, shard) == nil {
			return createUnavailableError(ctx, shard)
		}
	}
	return nil
}
