package shardclient

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// Append logs one record batch and returns its offsets. The first batch with a vector fixes the
// dimension. Append may overwrite batch[len(batch):cap(batch)], and does not retain batch.
// An upsert or update gets errcode.CheckRequired while a segment of the collection HasOversizedMetadata.
func (c *Client) Append(
	ctx context.Context,
	reference collection.Reference,
	batch []byte,
) (collection.OffsetRange, error) {
	return c.proposeAppend(ctx, shardproto.CommandAppend, reference, batch, nil)
}

// AppendChecked is Append for a caller that has checked the sizes of the merged records.
func (c *Client) AppendChecked(
	ctx context.Context,
	reference collection.Reference,
	batch []byte,
) (collection.OffsetRange, error) {
	return c.proposeAppend(ctx, shardproto.CommandAppendChecked, reference, batch, nil)
}

// proposeAppend adds suffix to each of its commands.
func (c *Client) proposeAppend(
	ctx context.Context,
	kind statemachine.Kind,
	reference collection.Reference,
	batch, suffix []byte,
) (collection.OffsetRange, error) {
	var reply []byte
	var err error
	if len(batch) > shardproto.MaxChunkBytes {
		reply, err = c.appendInChunks(ctx, kind, reference, batch, suffix)
	} else {
		address := shardproto.GetAddress(c.SelectShard(reference.ID), kind)
		address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
		reply, err = c.log.Propose(ctx, address, append(shardproto.AppendReference(batch, reference), suffix...))
	}
	if err != nil {
		return collection.OffsetRange{}, err
	}
	reader := wire.NewReader(reply)
	offsets := shardproto.ReadOffsets(&reader)
	return offsets, reader.Err()
}

// WaitForEarlierWrites returns a collection's head offset once every earlier write or deletion whose outcome was unknown
// is either applied or permanently lost. A read barrier does not ensure that: it ignores uncommitted entries.
func (c *Client) WaitForEarlierWrites(ctx context.Context, reference collection.Reference) (collection.Offset, error) {
	return c.ReserveAppend(ctx, reference, 0, 0)
}

// ReserveAppend is WaitForEarlierWrites, and also delays other appends until AppendIfUnchanged is called with token,
// for at most duration.
func (c *Client) ReserveAppend(
	ctx context.Context,
	reference collection.Reference,
	token uint64,
	duration time.Duration,
) (collection.Offset, error) {
	shardID := c.SelectShard(reference.ID)
	// For a delete by filter without a match, this is the only command.
	propose := statemachine.BindOrderKey(c.log, reference.ID[:])
	headOffset, err := shardproto.CallControl[collection.Offset](
		ctx,
		propose,
		shardID,
		shardproto.CommandPrepareAppend,
		shardproto.PrepareRequest{Reference: reference, Token: token, Reservation: duration},
	)
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return 0, errcode.Errorf(errcode.Unavailable, "shard=%d committed nothing before the request's deadline", shardID)
	}
	return headOffset, err
}

// AppendIfUnchanged is Append that returns errcode.Fenced, and logs nothing, unless the batch starts at
// condition.HeadOffset. It ends the reservation of condition.Token. A batch without offsets only checks the condition.
func (c *Client) AppendIfUnchanged(
	ctx context.Context,
	reference collection.Reference,
	batch []byte,
	condition shardproto.AppendCondition,
) error {
	suffix := wire.AppendUint32(slices.Clip(condition.Filter), uint32(len(condition.Filter)))
	suffix = wire.AppendUint64(wire.AppendUint64(suffix, condition.Token), uint64(condition.HeadOffset))
	_, err := c.proposeAppend(ctx, shardproto.CommandAppendConditional, reference, batch, suffix)
	return err
}

// appendInChunks is proposeAppend for a batch above MaxChunkBytes.
func (c *Client) appendInChunks(
	ctx context.Context,
	kind statemachine.Kind,
	reference collection.Reference,
	encodedBatch, suffix []byte,
) ([]byte, error) {
	batch, _, err := record.ReadBatch(encodedBatch)
	if err != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "append: %v", err)
	}
	header := append(
		wire.AppendBool(
			wire.AppendUint64(shardproto.AppendReference(nil, reference), rand.Uint64()),
			kind == shardproto.CommandAppendChecked,
		),
		byte(batch.Operation),
	)
	for _, value := range [...]int{batch.RecordCount, batch.Dimension, len(encodedBatch)} {
		header = wire.AppendUint32(header, uint32(value))
	}
	body, address := wire.GrowBytes(
		header,
		4+shardproto.MaxChunkBytes+len(suffix),
	), shardproto.GetAddress(
		c.SelectShard(reference.ID),
		shardproto.CommandAppendChunk,
	)
	if kind == shardproto.CommandAppendConditional {
		address.Kind = shardproto.CommandAppendConditionalChunk
	}
	for position := 0; ; position += shardproto.MaxChunkBytes {
		end := min(position+shardproto.MaxChunkBytes, len(encodedBatch))
		if end == len(encodedBatch) {
			address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
		}
		reply, err := c.log.Propose(
			ctx,
			address,
			append(append(wire.AppendUint32(body, uint32(position)), encodedBatch[position:end]...), suffix...),
		)
		switch {
		case end == len(encodedBatch):
			return reply, err
		case errcode.GetCode(err) == errcode.UnknownOutcome:
			return nil, errcode.Errorf(
				errcode.Unavailable,
				"shard=%d confirmed only %d of the write's %d bytes before the request's deadline",
				address.Shard,
				position,
				len(encodedBatch),
			)
		case err != nil:
			return nil, err
		}
	}
}
