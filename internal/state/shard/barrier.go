package shard

import (
	"cmp"
	"math"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/registry"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	defaultTailBytes = 4 << 20
	// maxTailBytes bounds the memory of one reply, apart from its last batch.
	maxTailBytes = 32 << 20
)

func (m *Machine) readTail(query *statemachine.Query) (statemachine.Reply, error) {
	reader := wire.NewReader(query.Body)
	reference := shardproto.ReadReference(&reader)
	isReset, omitManifest, omitBatches, isBulk := reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	hashes := collection.HashRange{Bits: reader.ReadUint8(), Prefix: uint32(reader.ReadUvarint())}
	offsets := collection.OffsetRange{Start: collection.Offset(reader.ReadUvarint())}
	knownVersion := collection.ManifestVersion(reader.ReadUvarint())
	maxBytes := min(cmp.Or(reader.ReadUvarint(), defaultTailBytes), maxTailBytes)
	endOffset := collection.Offset(cmp.Or(reader.ReadUvarint(), math.MaxUint64))
	minHeadOffset := collection.Offset(reader.ReadUvarint())
	var mark shardproto.LogMark
	var flags uint8
	if reader.Len() > 0 {
		mark, flags = shardproto.LogMark{
			Offset:      collection.Offset(reader.ReadUvarint()),
			Fingerprint: uint32(reader.ReadUvarint()),
		}, shardproto.ReplyHasFingerprint
	}
	acceptsExpiryTimes := reader.Len() > 0 && reader.ReadBool()
	if reader.Err() != nil || hashes.Bits > 32 {
		return statemachine.Reply{}, errcode.Errorf(
			errcode.InvalidArgument,
			"read tail: malformed request of %d bytes",
			len(query.Body),
		)
	}
	c, err := m.registry.ResolveReference(&reference)
	if err != nil {
		return statemachine.Reply{}, err
	}
	if minHeadOffset > c.Stored.HeadOffset {
		return statemachine.Reply{}, c.NewCursorError(minHeadOffset)
	}
	if isConfirmed, err := c.CheckMark(mark); err != nil {
		return statemachine.Reply{}, err
	} else if isConfirmed && flags&shardproto.ReplyHasFingerprint != 0 {
		flags |= shardproto.ReplyConfirmsMark
	}

	var batches []registry.Batch
	if !isReset && !omitBatches {
		var isReadable bool
		batches, isReadable = c.FindReadableBatches(offsets.Start, query.Log)
		if !isReadable && offsets.Start >= c.Stored.CompactedOffset {
			return statemachine.Reply{}, c.NewCursorError(offsets.Start)
		}
		isReset = !isReadable
	}
	if isReset {
		offsets.Start = c.Stored.CompactedOffset
		batches, _ = c.FindBatches(offsets.Start)
	}
	if omitBatches || endOffset <= offsets.Start {
		batches, offsets.End = nil, offsets.Start
	} else {
		batches, offsets.End = c.CutBatches(
			batches,
			collection.LogSize{Records: uint64(endOffset - offsets.Start), Bytes: maxBytes},
		)
	}

	if replyBytes := registry.SumBatchBytes(batches); !isBulk && replyBytes > maxBytes+shardproto.MaxChunkBytes {
		return statemachine.Reply{}, errcode.Errorf(
			errcode.TooLarge,
			"read tail: a reply of %d bytes would delay other barriers; use the bulk connection",
			replyBytes,
		)
	}

	if m.admitter.IsExpiryDue(c, query.Time) {
		flags |= shardproto.ReplyIsExpiryDue
	}
	dueSecond, isTimeKnown := m.expiries.GetDueSecond(query.Time)
	if isTimeKnown && acceptsExpiryTimes {
		flags |= shardproto.ReplyHasExpiryTimes
	}
	if isReset || (!omitManifest && knownVersion != c.Stored.Version) {
		flags |= shardproto.ReplyHasManifest
	}
	body := make([]byte, 0, 48)
	for _, value := range [...]uint64{
		uint64(c.Stored.HeadOffset), uint64(c.Stored.CompactedOffset), uint64(c.Stored.Version), uint64(c.Stored.Dimension), uint64(offsets.Start), uint64(offsets.End),
	} {
		body = wire.AppendUvarint(body, value)
	}
	body = append(wire.AppendBool(append(body, c.Stored.PartitionBits, byte(c.Stored.Space)), isReset), flags)
	if flags&shardproto.ReplyHasFingerprint != 0 {
		body = wire.AppendUint32(wire.AppendUint32(body, c.GetFingerprint(0)), m.instanceID)
	}
	if flags&shardproto.ReplyHasExpiryTimes != 0 {
		body = wire.AppendUint32(wire.AppendUint32(body, uint32(c.Stored.NextExpiry)), uint32(dueSecond))
	}
	if flags&shardproto.ReplyHasManifest != 0 {
		body = c.AppendManifest(body)
	}
	if len(batches) == 0 {
		return statemachine.Reply{Body: body}, nil
	}
	return m.newBatchReply(body, batches, hashes), nil
}

// newBatchReply returns a reply that appends batches to body after the machine's lock is released.
func (m *Machine) newBatchReply(body []byte, batches []registry.Batch, hashes collection.HashRange) statemachine.Reply {
	payloadBytes, snapshot := int(registry.SumBatchBytes(batches)), m.uploads.GetSnapshot()
	complete := func(body []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		if len(snapshot) > 0 {
			payloads = snapshot.WrapReader(payloads)
		}
		body = wire.GrowBytes(body, payloadBytes>>hashes.Bits)
		if hashes.Bits == 0 {
			return appendPayloads(body, batches, payloads)
		}
		var err error
		for index := range batches {
			if body, err = m.splitBatches.appendFilteredBatch(body, payloads, batches[index].Location, hashes); err != nil {
				return nil, err
			}
		}
		return body, nil
	}
	return statemachine.Reply{Body: body, Complete: complete, PayloadBytes: payloadBytes, IsSizeExact: hashes.Bits == 0}
}

func appendPayloads(destination []byte, batches []registry.Batch, payloads statemachine.PayloadReader) ([]byte, error) {
	var err error
	for index := range batches {
		if destination, err = payloads.AppendPayload(destination, batches[index].Location); err != nil {
			return nil, err
		}
	}
	return destination, nil
}
