package logclient

import (
	"context"
	"time"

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

// limitRead ends a read after statemachine.RequestTimeout. The duration of a bulk read depends on its size and on the
// link, so onProgress restarts its timeout.
func (c *Client) limitRead(parent context.Context, transport *rpc.Client) (_ context.Context, _ context.CancelFunc, onProgress func()) {
	if transport != c.bulkTransport {
		ctx, cancel := statemachine.LimitDeadline(parent)
		return ctx, cancel, nil
	}
	ctx, cancel := context.WithCancelCause(parent)
	timer := time.AfterFunc(statemachine.RequestTimeout, func() { cancel(context.DeadlineExceeded) })
	return ctx, func() { timer.Stop(); cancel(nil) }, func() { timer.Reset(statemachine.RequestTimeout) }
}

func (c *Client) sendRead(ctx context.Context, transport *rpc.Client, method rpc.Method, address statemachine.Address, body []byte) ([]byte, error) {
	if err := c.checkShard(address.Shard); err != nil {
		return nil, err
	}
	ctx, cancel, onProgress := c.limitRead(ctx, transport)
	defer cancel()
	var buffer [logproto.RequestHeaderBytes]byte
	header := logproto.AppendRequestHeader(buffer[:0], address)
	for attemptIndex := 0; ; attemptIndex++ {
		leader := c.prepareAttempt(ctx, address.Shard, attemptIndex)
		if leader == nil {
			return nil, createUnavailableError(ctx, address.Shard)
		}
		reply, err := c.callLeader(ctx, attempt{address.Shard, leader, transport, onProgress}, method, header, body)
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
