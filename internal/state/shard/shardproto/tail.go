package shardproto

import (
	"sync/atomic"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/manifest"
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
	// OnLargeReply, if not nil, is called before the leader transfers a reply that far exceeds MaxBytes, also with IsBulk.
	// Its error ends the read.
	OnLargeReply func() error
	// IsHint skips the quorum round. The records are committed, but the head may be stale: it is not a barrier.
	IsHint bool
	// SkipsExpiry logs no due expiry, as IsHint does. No client may read at the head of such a reply.
	SkipsExpiry bool
	// MinHeadOffset makes a replica that has applied less answer errcode.Unavailable.
	MinHeadOffset collection.Offset
	// PrefersFollower, with IsHint, asks a follower first.
	PrefersFollower bool
	// IsBackground is statemachine.FollowerOptions.IsBackground.
	IsBackground bool
	// Mark makes a replica whose log does not start with that prefix answer errcode.Fenced.
	Mark LogMark
	// ReplyBuffer is statemachine.Address.ReplyBuffer. Tail.Batches is valid until its next use or its release.
	ReplyBuffer *bufferpool.Buffer
	// IsRoundPending is statemachine.Address.IsRoundPending.
	IsRoundPending *atomic.Bool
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
	// IsExpiryDue says that the log may lack the removal of expired records. The client handles it.
	IsExpiryDue bool
	// NextExpiry is the time of the next removal, and DueSecond the replica's time. Both are 0 if the replica
	// does not know the time, or does not report it.
	NextExpiry, DueSecond collection.ExpirySecond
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
// fingerprint of Mark, and a boolean that allows ReplyHasExpiryTimes. The last three are optional.
//
// A reply is the uvarints head, compacted offset, version, dimension, start and end offset; uint8 partition
// bits and space; the boolean IsReset; uint8 reply flags; if the request has a mark, uint32 head fingerprint and
// instance ID; if flagged, uint32 NextExpiry and DueSecond; the manifest; and the batches.
const (
	ReplyHasManifest = 1 << iota
	ReplyHasFingerprint
	ReplyConfirmsMark
	ReplyIsExpiryDue
	ReplyHasExpiryTimes
)

func AppendTailRequest(destination []byte, request *TailRequest) []byte {
	body := AppendReference(destination, request.Reference)
	body = wire.AppendBool(
		wire.AppendBool(wire.AppendBool(body, request.StartAtManifest), request.OmitManifest),
		request.OmitBatches,
	)
	body = append(wire.AppendBool(body, request.IsBulk), request.Hashes.Bits)
	for _, value := range [...]uint64{
		uint64(request.Hashes.Prefix), uint64(request.Cursor), uint64(request.KnownVersion),
		uint64(max(0, request.MaxBytes)), uint64(request.EndOffset), uint64(request.MinHeadOffset),
		uint64(request.Mark.Offset), uint64(request.Mark.Fingerprint),
	} {
		body = wire.AppendUvarint(body, value)
	}
	if !request.IsHint {
		body = wire.AppendBool(body, true)
	}
	return body
}

func DecodeTail(reply []byte) (Tail, error) {
	reader := wire.NewReader(reply)
	tail := Tail{
		HeadOffset:      collection.Offset(reader.ReadUvarint()),
		CompactedOffset: collection.Offset(reader.ReadUvarint()),
		Version:         collection.ManifestVersion(reader.ReadUvarint()),
		Dimension:       int(reader.ReadUvarint()),
		Offsets:         ReadOffsets(&reader),
		PartitionBits:   reader.ReadUint8(),
		Space:           collection.Space(reader.ReadUint8()),
		IsReset:         reader.ReadBool(),
	}
	flags := reader.ReadUint8()
	tail.IsMarkConfirmed, tail.IsExpiryDue = flags&ReplyConfirmsMark != 0, flags&ReplyIsExpiryDue != 0
	if flags&ReplyHasFingerprint != 0 {
		tail.HeadFingerprint, tail.InstanceID = reader.ReadUint32(), reader.ReadUint32()
	}
	if flags&ReplyHasExpiryTimes != 0 {
		tail.NextExpiry, tail.DueSecond = collection.ExpirySecond(reader.ReadUint32()), collection.ExpirySecond(reader.ReadUint32())
	}
	if flags&ReplyHasManifest != 0 {
		tail.Manifest = new(manifest.ReadManifest(&reader))
	}
	if reader.Err() != nil {
		return Tail{}, errcode.Errorf(errcode.Corruption, "read tail: malformed reply of %d bytes", len(reply))
	}
	tail.Batches = reader.PeekRemaining()
	return tail, nil
}

// LogMark identifies a prefix of a collection's log. A log whose replicas were all rolled back assigns the lost offsets
// again, so an offset alone does not. The zero value matches every log.
type LogMark struct {
	Offset collection.Offset
	// Fingerprint is odd if it is that of the batch that ends at Offset, even if it is that of the segments that end
	// there, and 0 if it is unknown.
	Fingerprint uint32
}
