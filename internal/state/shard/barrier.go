package shard

import (
	"cmp"
	"context"
	"math"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	defaultTailBytes = 4 << 20
	// maxTailBytes bounds the memory of one reply, apart from its last batch.
	maxTailBytes = 32 << 20
)

// TailRequest asks for a collection's head, manifest and log records.
type TailRequest struct {
	Reference collection.Reference
	// Cursor is the first offset that the caller lacks, on a batch boundary. Offsets below the compacted
	// offset are served while the log still has them.
	Cursor collection.Offset
	// StartAtManifest ignores Cursor: batches start at the compacted offset, and the reply has IsReset.
	StartAtManifest bool
	// KnownVersion suppresses a manifest of that version unless IsReset. Versions start at 1.
	KnownVersion collection.ManifestVersion
	// OmitManifest suppresses any manifest unless IsReset.
	OmitManifest bool
	// OmitBatches asks only for the head and the manifest. Cursor need not be readable.
	OmitBatches bool
	// Hashes removes other records with record.FilterBatches. The zero value keeps all.
	Hashes collection.HashRange
	// MaxBytes ends the reply at the first batch that reaches it, before filtering. The default is 4 MiB.
	MaxBytes int
	// EndOffset, if not 0, ends the reply at that batch boundary instead of the head.
	EndOffset collection.Offset
	// IsBulk uses the connection for large replies.
	IsBulk bool
	// OnLargeReply, if not nil, is called before the leader transfers a reply that far exceeds MaxBytes, also with IsBulk. Its error ends the read.
	OnLargeReply func() error
	// IsHint skips the quorum round. The records are committed, but the head may be stale: it is not a barrier.
	IsHint bool
	// MinHeadOffset makes a replica that has applied less answer errcode.Unavailable.
	MinHeadOffset collection.Offset
	// PrefersFollower, with IsHint, asks a follower first.
	PrefersFollower bool
	// IsBackground is statemachine.FollowerOptions.IsBackground.
	IsBackground bool
	// Mark makes a replica whose log does not start with that prefix answer errcode.Fenced.
	Mark LogMark
}

// Tail is the reply to a TailRequest.
type Tail struct {
	HeadOffset      collection.Offset
	CompactedOffset collection.Offset
	Version         collection.ManifestVersion
	PartitionBits   uint8
	Space           collection.Space
	Dimension       int
	// HeadFingerprint completes the LogMark of HeadOffset. InstanceID is a random value that changes whenever the
	// answering replica loads its state. Both are 0 if the replica does not report them.
	HeadFingerprint, InstanceID uint32
	// IsMarkConfirmed says that the request's Mark is known to be a prefix of the replica's log.
	IsMarkConfirmed bool
	// IsReset means that Cursor was not used. Manifest is then set, and Offsets starts at CompactedOffset,
	// which may be above the request's EndOffset.
	IsReset bool
	// Manifest is nil if the request suppressed it.
	Manifest *collection.Manifest
	// Offsets is the range in Batches. If it ends below HeadOffset, read again from its end.
	Offsets collection.OffsetRange
	// Batches holds concatenated record batches, and belongs to the caller.
	Batches []byte
}

// A request is a reference, four booleans (StartAtManifest, OmitManifest, OmitBatches, IsBulk), uint8 hash bits,
// and the uvarints hash prefix, Cursor, KnownVersion, MaxBytes, EndOffset, MinHeadOffset, and the offset and
// fingerprint of Mark. The last two are optional.
//
// A reply is the uvarints head, compacted offset, version, dimension, start and end offset; uint8 partition
// bits and space; the boolean IsReset; uint8 reply flags; if the request has a mark, uint32 head fingerprint and
// instance ID; the manifest; and the batches.
const (
	replyHasManifest = 1 << iota
	replyHasFingerprint
	replyConfirmsMark
)

func encodeTailRequest(request *TailRequest) []byte {
	body := appendReference(make([]byte, 0, GetAppendOverhead(request.Reference)+48), request.Reference)
	body = wire.AppendBool(wire.AppendBool(wire.AppendBool(body, request.StartAtManifest), request.OmitManifest), request.OmitBatches)
	body = append(wire.AppendBool(body, request.IsBulk), request.Hashes.Bits)
	for _, value := range [...]uint64{
		uint64(request.Hashes.Prefix), uint64(request.Cursor), uint64(request.KnownVersion),
		uint64(max(0, request.MaxBytes)), uint64(request.EndOffset), uint64(request.MinHeadOffset),
		uint64(request.Mark.Offset), uint64(request.Mark.Fingerprint),
	} {
		body = wire.AppendUvarint(body, value)
	}
	return body
}

// ReadTail is the linearizable read barrier. The manifest and the batches of a reply never leave a gap.
func (c *Client) ReadTail(ctx context.Context, request TailRequest) (Tail, error) {
	body := encodeTailRequest(&request)
	address := getAddress(c.SelectShard(request.Reference.ID), readTail)
	if request.IsHint && request.PrefersFollower {
		if reply, isRead := c.readFollower(ctx, address, body, statemachine.FollowerOptions{Selector: int(request.Hashes.Prefix), IsBackground: request.IsBackground}); isRead {
			return decodeTail(reply)
		}
	}
	isSizeLimited := !request.IsBulk || request.OnLargeReply != nil
	if request.IsBulk && isSizeLimited {
		limited := request
		limited.IsBulk = false
		body = encodeTailRequest(&limited)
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
					return Tail{}, err
				}
			}
			refusedBody, body = body, encodeTailRequest(&request)
		} else if code != errcode.Truncated {
			break
		}
	}
	if err != nil {
		return Tail{}, err
	}
	return decodeTail(reply)
}

func decodeTail(reply []byte) (Tail, error) {
	reader := wire.NewReader(reply)
	tail := Tail{
		HeadOffset:      collection.Offset(reader.ReadUvarint()),
		CompactedOffset: collection.Offset(reader.ReadUvarint()),
		Version:         collection.ManifestVersion(reader.ReadUvarint()),
		Dimension:       int(reader.ReadUvarint()),
		Offsets:         readOffsets(&reader),
		PartitionBits:   reader.ReadUint8(),
		Space:           collection.Space(reader.ReadUint8()),
		IsReset:         reader.ReadBool(),
	}
	flags := reader.ReadUint8()
	tail.IsMarkConfirmed = flags&replyConfirmsMark != 0
	if flags&replyHasFingerprint != 0 {
		tail.HeadFingerprint, tail.InstanceID = reader.ReadUint32(), reader.ReadUint32()
	}
	if flags&replyHasManifest != 0 {
		tail.Manifest = new(readManifest(&reader))
	}
	if reader.Err() != nil {
		return Tail{}, errcode.Errorf(errcode.Corruption, "read tail: malformed reply of %d bytes", len(reply))
	}
	tail.Batches = reader.PeekRemaining()
	return tail, nil
}

// findReadableBatches is findBatches for a reader: it also fails if this replica's log has deleted the first batch,
// or if a later one was a flushed upload.
func (c *collectionState) findReadableBatches(offset collection.Offset, log statemachine.LogStatus) ([]tailBatch, bool) {
	batches, isFound := c.findBatches(offset)
	return batches, isFound && (offset >= c.compactedOffset || (batches[0].location.Index >= log.FirstIndex && offset >= c.activity.firstReadableOffset))
}

func (m *machine) readTail(query *statemachine.Query) (statemachine.Reply, error) {
	reader := wire.NewReader(query.Body)
	reference := readReference(&reader)
	isReset, omitManifest, omitBatches, isBulk := reader.ReadBool(), reader.ReadBool(), reader.ReadBool(), reader.ReadBool()
	hashes := collection.HashRange{Bits: reader.ReadUint8(), Prefix: uint32(reader.ReadUvarint())}
	offsets := collection.OffsetRange{Start: collection.Offset(reader.ReadUvarint())}
	knownVersion := collection.ManifestVersion(reader.ReadUvarint())
	maxBytes := min(cmp.Or(reader.ReadUvarint(), defaultTailBytes), maxTailBytes)
	endOffset := collection.Offset(cmp.Or(reader.ReadUvarint(), math.MaxUint64))
	minHeadOffset := collection.Offset(reader.ReadUvarint())
	var mark LogMark
	var flags uint8
	if reader.Len() > 0 {
		mark, flags = LogMark{collection.Offset(reader.ReadUvarint()), uint32(reader.ReadUvarint())}, replyHasFingerprint
	}
	if reader.Err() != nil || hashes.Bits > 32 {
		return statemachine.Reply{}, errcode.Errorf(errcode.InvalidArgument, "read tail: malformed request of %d bytes", len(query.Body))
	}
	c, err := m.resolveReference(&reference)
	if err != nil {
		return statemachine.Reply{}, err
	}
	if minHeadOffset > c.headOffset {
		return statemachine.Reply{}, c.newCursorError(minHeadOffset)
	}
	if isConfirmed, err := c.checkMark(mark); err != nil {
		return statemachine.Reply{}, err
	} else if isConfirmed && flags&replyHasFingerprint != 0 {
		flags |= replyConfirmsMark
	}

	var batches []tailBatch
	if !isReset && !omitBatches {
		var isReadable bool
		batches, isReadable = c.findReadableBatches(offsets.Start, query.Log)
		if !isReadable && offsets.Start >= c.compactedOffset {
			return statemachine.Reply{}, c.newCursorError(offsets.Start)
		}
		isReset = !isReadable
	}
	if isReset {
		offsets.Start = c.compactedOffset
		batches, _ = c.findBatches(offsets.Start)
	}
	if omitBatches || endOffset <= offsets.Start {
		batches, offsets.End = nil, offsets.Start
	} else {
		batches, offsets.End = c.cutBatches(batches, logSize{uint64(endOffset - offsets.Start), maxBytes})
	}

	if replyBytes := sumBatchBytes(batches); !isBulk && replyBytes > maxBytes+maxChunkBytes {
		return statemachine.Reply{}, errcode.Errorf(errcode.TooLarge, "read tail: a reply of %d bytes would delay other barriers; use the bulk connection", replyBytes)
	}

	if isReset || (!omitManifest && knownVersion != c.version) {
		flags |= replyHasManifest
	}
	body := make([]byte, 0, 48)
	for _, value := range [...]uint64{
		uint64(c.headOffset), uint64(c.compactedOffset), uint64(c.version), uint64(c.dimension), uint64(offsets.Start), uint64(offsets.End),
	} {
		body = wire.AppendUvarint(body, value)
	}
	body = append(wire.AppendBool(append(body, c.partitionBits, byte(c.space)), isReset), flags)
	if flags&replyHasFingerprint != 0 {
		body = wire.AppendUint32(wire.AppendUint32(body, c.getFingerprint(0)), m.instanceID)
	}
	if flags&replyHasManifest != 0 {
		body = c.appendManifest(body)
	}
	if len(batches) == 0 {
		return statemachine.Reply{Body: body}, nil
	}
	return m.newBatchReply(body, batches, hashes), nil
}

func (c *collectionState) newCursorError(cursor collection.Offset) error {
	if cursor > c.headOffset {
		// Only a follower or a deposed leader can be behind its caller.
		return errcode.Errorf(errcode.Unavailable, "read tail: collection_id=%s cursor=%d is above head_offset=%d", c.id, cursor, c.headOffset)
	}
	return errcode.Errorf(errcode.InvalidArgument, "read tail: collection_id=%s cursor=%d is not a batch boundary", c.id, cursor)
}

// newBatchReply returns a reply that appends batches to body after the machine's lock is released.
func (m *machine) newBatchReply(body []byte, batches []tailBatch, hashes collection.HashRange) statemachine.Reply {
	payloadBytes, uploads := int(sumBatchBytes(batches)), m.uploads
	complete := func(body []byte, payloads statemachine.PayloadReader) ([]byte, error) {
		if len(uploads) > 0 {
			payloads = uploadReader{payloads, uploads}
		}
		body = wire.GrowBytes(body, payloadBytes>>hashes.Bits)
		if hashes.Bits == 0 {
			return appendPayloads(body, batches, payloads)
		}
		var err error
		for index := range batches {
			if body, err = m.splitBatches.appendFilteredBatch(body, payloads, batches[index].location, hashes); err != nil {
				return nil, err
			}
		}
		return body, nil
	}
	return statemachine.Reply{Body: body, Complete: complete, PayloadBytes: payloadBytes}
}

func appendPayloads(destination []byte, batches []tailBatch, payloads statemachine.PayloadReader) ([]byte, error) {
	var err error
	for index := range batches {
		if destination, err = payloads.AppendPayload(destination, batches[index].location); err != nil {
			return nil, err
		}
	}
	return destination, nil
}
