package logclient

import (
	"context"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/wire"
)

// readLocalReplica is a linearizable read from a follower in this process, if there is one.
func (c *Client) readLocalReplica(ctx context.Context, address statemachine.Address, body []byte) (_ []byte, isRead bool) {
	routing := &c.shards[address.Shard]
	follower := c.selectFollower(routing, routing.leader.Load(), 0)
	if !c.transport.IsLocal(follower) {
		return nil, false
	}
	reply, err := c.transport.Call(ctx, follower, logproto.MethodReadReplica, logproto.AppendRequestHeader(nil, address), body)
	reader := wire.NewReader(reply)
	logproto.ReadReplyHeader(&reader)
	return reader.PeekRemaining(), err == nil && reader.Err() == nil
}
