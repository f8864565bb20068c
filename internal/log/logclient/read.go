package logclient

import (
	"context"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// Read implements statemachine.Client.
func (c *Client) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, c.transport, logproto.MethodRead, address, body)
}

// ReadBulk implements statemachine.Client.
func (c *Client) ReadBulk(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, c.bulkTransport, logproto.MethodRead, address, body)
}

// ReadHint implements statemachine.Client.
func (c *Client) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, c.transport, logproto.MethodReadHint, address, body)
}

// ReadBulkHint implements statemachine.Client.
func (c *Client) ReadBulkHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return c.sendRead(ctx, c.bulkTransport, logproto.MethodReadHint, address, body)
}

func (c *Client) sendRead(ctx context.Context, transport *rpc.Client, method rpc.Method, address statemachine.Address, body []byte) ([]byte, error) {
	if err := c.checkShard(address.Shard); err != nil {
		return nil, err
	}
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	var buffer [logproto.RequestHeaderBytes]byte
	header := logproto.AppendRequestHeader(buffer[:0], address)
	for attemptIndex := 0; ; attemptIndex++ {
		leader := c.prepareAttempt(ctx, address.Shard, attemptIndex)
		if leader == nil {
			return nil, createUnavailableError(ctx, address.Shard)
		}
		reply, err := leader.sendCall(ctx, transport, method, header, body)
		if err != nil {
			if !isTransportError(err) {
				return nil, err
			}
			if ctx.Err() == nil {
				c.invalidateSilentLeader(address.Shard, leader)
			}
			continue
		}
		status, payload := c.decodeReply(address.Shard, leader, reply)
		if status == logproto.StatusSucceeded {
			return payload.PeekRemaining(), nil
		}
		if status == logproto.StatusFailed {
			return nil, errcode.ReadError(&payload)
		}
	}
}
