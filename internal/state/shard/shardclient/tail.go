package shardclient

import (
	"cmp"
	"context"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	smallReadRetryInterval = 2 * time.Second
	// tailRequestBytes holds an encoded shardproto.TailRequest, unless its names are long.
	tailRequestBytes = 256
)

// readOversizedTail sends bulkBody after the log has refused smallBody as too large. It repeats smallBody meanwhile and
// returns the first reply, because a flush can replace the batch with a manifest long before a slow transfer ends.
func (c *Client) readOversizedTail(
	ctx context.Context,
	address statemachine.Address,
	bulkBody, smallBody []byte,
	isHint bool,
) ([]byte, error) {
	address.ReplyBuffer, address.IsRoundPending = nil, nil // The two reads are concurrent.
	readSmall, readBulk := c.log.Read, c.log.ReadBulk
	if isHint {
		readSmall, readBulk = c.log.ReadHint, c.log.ReadBulkHint
	}
	ctx, cancel := context.WithCancel(ctx)
	var smallReply []byte
	var retries sync.WaitGroup
	retries.Go(func() {
		for smallReply == nil && clock.SleepFor(ctx, smallReadRetryInterval) {
			if reply, err := readSmall(ctx, address, smallBody); err == nil {
				smallReply = reply
				cancel()
			}
		}
	})
	reply, err := readBulk(ctx, address, bulkBody)
	cancel()
	if retries.Wait(); err != nil && smallReply != nil {
		return smallReply, nil
	}
	return reply, err
}

// ReadTail is the linearizable read barrier. The manifest and the batches of a reply never leave a gap.
// Without IsHint or SkipsExpiry, its head includes the removal of the records that were due to expire at the call.
func (c *Client) ReadTail(ctx context.Context, request shardproto.TailRequest) (shardproto.Tail, error) {
	return callOwner(ctx, c, request.Reference.ID, func(ctx context.Context, shardID statemachine.ShardID) (shardproto.Tail, error) {
		// startSecond is the shard's time at the first reply. Waiting for later expiries would starve a slow caller.
		var startSecond collection.ExpirySecond
		for {
			tail, err := c.readTailFromShard(ctx, shardID, request)
			startSecond = cmp.Or(startSecond, tail.DueSecond)
			if !tail.IsExpiryDue || request.IsHint || request.SkipsExpiry || tail.NextExpiry > startSecond {
				return tail, err
			}
			if err := c.expireRecords(ctx, shardID, request.Reference.ID); err != nil {
				return shardproto.Tail{}, err
			}
			request.IsRoundPending = nil // A request that began after startSecond needs a later barrier.
		}
	})
}

func (c *Client) readTailFromShard(
	ctx context.Context, shardID statemachine.ShardID, request shardproto.TailRequest,
) (shardproto.Tail, error) {
	body, pooledBody := bufferpool.AcquireBuffer(tailRequestBytes)
	body = shardproto.AppendTailRequest(body[:0], &request)
	address := shardproto.GetAddress(shardID, shardproto.ReadTail)
	address.ReplyBuffer, address.IsRoundPending = request.ReplyBuffer, request.IsRoundPending
	if request.IsHint && request.PrefersFollower {
		reply, isRead := c.readFollower(
			ctx,
			address,
			body,
			statemachine.FollowerOptions{Selector: int(request.Hashes.Prefix), IsBackground: request.IsBackground},
		)
		if isRead {
			return shardproto.DecodeTail(reply)
		}
	}
	isSizeLimited := !request.IsBulk || request.OnLargeReply != nil
	if request.IsBulk && isSizeLimited {
		limited := request
		limited.IsBulk = false
		body = shardproto.AppendTailRequest(nil, &limited)
	}
	var reply, refusedBody []byte
	var err error
	// The log may delete compacted batches while it reads them. The next attempt finds them missing, and resets.
	for range 4 {
		switch {
		case refusedBody != nil:
			reply, err = c.readOversizedTail(ctx, address, body, refusedBody, request.IsHint)
		case request.IsHint && request.IsBulk:
			reply, err = c.log.ReadBulkHint(ctx, address, body)
		case request.IsHint:
			reply, err = c.log.ReadHint(ctx, address, body)
		case request.IsBulk:
			reply, err = c.log.ReadBulk(ctx, address, body)
		default:
			reply, err = c.log.Read(ctx, address, body)
		}
		if code := errcode.GetCode(err); code == errcode.TooLarge && isSizeLimited && refusedBody == nil {
			if request.IsBulk = true; request.OnLargeReply != nil {
				if err := request.OnLargeReply(); err != nil {
					return shardproto.Tail{}, err
				}
			}
			refusedBody, body = body, shardproto.AppendTailRequest(nil, &request)
		} else if code != errcode.Truncated {
			break
		}
	}
	if err != nil {
		return shardproto.Tail{}, err
	}
	// An abandoned concurrent read may still use the body.
	if refusedBody == nil && !request.PrefersFollower {
		pooledBody.Release()
	}
	return shardproto.DecodeTail(reply)
}
