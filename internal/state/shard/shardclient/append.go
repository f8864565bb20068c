package shardclient

import (
	"context"
	"math/rand/v2"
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
// It returns errcode.CheckRequired if the batch needs one of the shardproto.WriteChecks.
func (c *Client) Append(
	ctx context.Context, reference collection.Reference, batch []byte,
) (collection.OffsetRange, error) {
	return c.AppendWithOptions(ctx, reference, batch, AppendOptions{})
}

// AppendOptions modifies an append.
type AppendOptions struct {
	// IsChecked says that the caller has made the checks that PrepareCheckedAppend returns.
	IsChecked bool
	// Condition may be nil. The append ends its reservation. A batch without offsets only checks the condition.
	Condition *shardproto.AppendCondition
	// Key, if not nil, is stored atomically with the batch.
	Key *shardproto.WriteKey
}

// encodeSuffix returns the kind that replaces that of a plain append, and the bytes that follow its body.
func (o *AppendOptions) encodeSuffix(kind statemachine.Kind) (_ statemachine.Kind, suffix []byte) {
	if o.Key != nil {
		suffix = shardproto.AppendKeySuffix(make([]byte, 0, shardproto.KeySuffixBytes), o.Key, kind)
		kind = shardproto.CommandAppendKeyed
	}
	if o.Condition != nil {
		return shardproto.CommandAppendIf, shardproto.AppendConditionSuffix(suffix, o.Condition, kind)
	}
	return kind, suffix
}

// AppendWithOptions is Append with options.
func (c *Client) AppendWithOptions(
	ctx context.Context, reference collection.Reference, batch []byte, options AppendOptions,
) (collection.OffsetRange, error) {
	reply, err := callOwner(ctx, c, reference.ID, func(ctx context.Context, shardID statemachine.ShardID) ([]byte, error) {
		if len(batch) > shardproto.MaxChunkBytes {
			return c.appendInChunks(ctx, shardID, reference, batch, &options)
		}
		return c.appendWholeBatch(ctx, shardID, reference, batch, &options)
	})
	if options.Condition != nil && errcode.GetCode(err) == errcode.Fenced {
		err = errcode.Errorf(errcode.Conflict, "%v", err)
	}
	if err != nil {
		return collection.OffsetRange{}, err
	}
	reader := wire.NewReader(reply)
	offsets := shardproto.ReadOffsets(&reader)
	return offsets, reader.Err()
}

// WaitForEarlierWrites returns a collection's head offset once every earlier write or deletion whose outcome was
// unknown is either applied or permanently lost. A read barrier does not ensure that: it ignores uncommitted entries.
// The shard then tracks the collection's writes, so that only those of its keys conflict with a conditional append.
func (c *Client) WaitForEarlierWrites(ctx context.Context, reference collection.Reference) (collection.Offset, error) {
	return c.ReserveAppend(ctx, reference, 0, 0)
}

// ReserveAppend is WaitForEarlierWrites, and also delays other appends until a conditional one has token,
// for at most duration.
func (c *Client) ReserveAppend(
	ctx context.Context,
	reference collection.Reference,
	token uint64,
	duration time.Duration,
) (collection.Offset, error) {
	// For a delete by filter without a match, this is the only command.
	propose := statemachine.BindOrderKey(c.log, reference.ID[:])
	headOffset, err := callControlOnOwner[collection.Offset](
		ctx,
		c,
		propose,
		reference.ID,
		shardproto.CommandPrepareAppend,
		shardproto.PrepareRequest{Reference: reference, Token: token, Reservation: duration},
	)
	if errcode.GetCode(err) == errcode.UnknownOutcome {
		return 0, errcode.Errorf(errcode.Unavailable,
			"shard=%d committed nothing before the request's deadline", c.SelectShard(reference.ID))
	}
	return headOffset, err
}

func (c *Client) appendWholeBatch(
	ctx context.Context, shardID statemachine.ShardID, reference collection.Reference, batch []byte, options *AppendOptions,
) ([]byte, error) {
	kind := shardproto.CommandAppend
	if options.IsChecked {
		kind = shardproto.CommandAppendChecked
	}
	kind, suffix := options.encodeSuffix(kind)
	address := shardproto.GetAddress(shardID, kind)
	address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
	return c.log.Propose(ctx, address, append(shardproto.AppendReference(batch, reference), suffix...))
}

// appendInChunks logs a batch above MaxChunkBytes.
func (c *Client) appendInChunks(
	ctx context.Context, shardID statemachine.ShardID, reference collection.Reference, encodedBatch []byte,
	options *AppendOptions,
) ([]byte, error) {
	batch, _, err := record.ReadBatch(encodedBatch)
	if err != nil {
		return nil, errcode.Errorf(errcode.InvalidArgument, "append: %v", err)
	}
	header := wire.AppendUint64(shardproto.AppendReference(nil, reference), rand.Uint64())
	flagsIndex := len(header)
	header = append(wire.AppendBool(header, options.IsChecked), byte(batch.Operation))
	for _, value := range [...]int{batch.RecordCount, batch.Dimension, len(encodedBatch)} {
		header = wire.AppendUint32(header, uint32(value))
	}
	if batch.FirstExpiry != 0 {
		header[flagsIndex] |= shardproto.ChunkHasExpiry
		header = wire.AppendUint32(header, uint32(batch.FirstExpiry))
	}
	kind, suffix := options.encodeSuffix(shardproto.CommandAppendChunk)
	header = wire.GrowBytes(header, 4+shardproto.MaxChunkBytes+len(suffix))
	address := shardproto.GetAddress(shardID, kind)
	for position := 0; ; position += shardproto.MaxChunkBytes {
		end := min(position+shardproto.MaxChunkBytes, len(encodedBatch))
		if end == len(encodedBatch) {
			address.OrderKey = statemachine.HashOrderKey(reference.ID[:])
		}
		body := append(wire.AppendUint32(header, uint32(position)), encodedBatch[position:end]...)
		reply, err := c.log.Propose(ctx, address, append(body, suffix...))
		switch {
		case end == len(encodedBatch):
			return reply, err
		case errcode.GetCode(err) == errcode.UnknownOutcome:
			return nil, errcode.Errorf(errcode.Unavailable,
				"shard=%d confirmed only %d of the write's %d bytes before the request's deadline",
				address.Shard, position, len(encodedBatch))
		case err != nil:
			return nil, err
		}
	}
}
