package logclient

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/stages"
	"github.com/nerola/logvec/internal/statemachine"
)

// Read implements statemachine.Client.
func (c *Client) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	result, err := c.sendRead(ctx, false, logproto.MethodRead, address, body)
	if address.Service == statemachine.ServiceVersion && err == nil {
		c.shards[address.Shard].recordKnownVersion(result)
	}
	return result, err
}

// ReadBulk implements statemachine.Client.
func (c *Client) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, true, logproto.MethodRead, address, body)
}

// ReadHint implements statemachine.Client.
func (c *Client) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, false, logproto.MethodReadHint, address, body)
}

// ReadBulkHint implements statemachine.Client.
func (c *Client) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, true, logproto.MethodReadHint, address, body)
}

// limitRead ends a read after statemachine.RequestTimeout. The duration of a bulk read depends on its size and on the
// link, so onProgress restarts its timeout.
func (c *Client) limitRead(parent context.Context, isBulk bool) (_ context.Context, _ context.CancelFunc, onProgress func()) {
	if !isBulk {
		ctx, cancel := statemachine.LimitDeadline(parent)
		return ctx, cancel, nil
	}
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(statemachine.RequestTimeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { timer.Stop(); cancel(nil) }, func() { timer.Reset(statemachine.RequestTimeout) }
}

// selectReadTransport keeps a bulk read from waiting behind the longest transfer, because a connection carries one reply at a time.
func (c *Client) selectReadTransport(leader *leaderRoute, isBulk bool) *rpc.Client {
	switch peerAddress := cmp.Or(leader.relayAddress, leader.address); {
	case !isBulk:
		return c.transport
	case c.bulkTransports[0].GetPartialReplyBytes(peerAddress) > c.bulkTransports[1].GetPartialReplyBytes(peerAddress):
		return c.bulkTransports[1]
	}
	return c.bulkTransports[0]
}

func (c *Client) sendRead(ctx context.Context, isBulk bool, method rpc.Method, address statemachine.Address, body []byte) ([]byte, error) {
	if err := c.checkShard(address.Shard); err != nil {
		return nil, err
	}
	defer stages.BeginSpan(ctx, stages.Log).End()
	ctx, cancel, onProgress := c.limitRead(ctx, isBulk)
	defer cancel()
	var buffer [logproto.RequestHeaderBytes]byte
	header := logproto.AppendRequestHeader(buffer[:0], address)
	for attemptIndex := 0; ; attemptIndex++ {
		leader := c.prepareAttempt(ctx, address.Shard, attemptIndex)
		if leader == nil {
			return nil, c.createUnavailableError(ctx, address.Shard)
		}
		sent := attempt{address.Shard, leader, c.selectReadTransport(leader, isBulk), onProgress, address.ReplyBuffer, address.IsRoundPending}
		reply, err := c.callLeader(ctx, sent, method, header, body)
		if err != nil {
			if !isTransportError(err) {
				return nil, err
			}
			if ctx.Err() == nil {
				c.invalidateSilentLeader(address.Shard, leader)
			}
			continue
		}
		status, payload := c.decodeReply(address.Shard, leader, reply, true)
		if status == logproto.StatusSucceeded {
			return payload.PeekRemaining(), nil
		}
		if status == logproto.StatusFailed {
			return nil, errcode.ReadError(&payload)
		}
	}
}
