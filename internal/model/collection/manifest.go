package collection

import (
	"cmp"
	"fmt"

	"github.com/nerola/logvec/internal/platform/wire"
)

// ManifestVersion increases with every commit to a collection's manifest.
type ManifestVersion uint64

// FencingEpoch identifies one compaction job of a shard. It is never reused.
type FencingEpoch uint64

// ObjectID names an immutable blob: a pack of many small segments, or one large segment.
type ObjectID struct {
	Epoch    FencingEpoch
	Shard    uint32
	Sequence uint32
}

// CompareObjectIDs orders blobs by their keys.
func CompareObjectIDs(left, right ObjectID) int {
	return cmp.Or(
		cmp.Compare(left.Shard, right.Shard), cmp.Compare(left.Epoch, right.Epoch),
		cmp.Compare(left.Sequence, right.Sequence),
	)
}

// SegmentKeyPrefix starts the key of every segment blob.
const SegmentKeyPrefix = "segments/"

// FormatShardPrefix returns the prefix of the keys of one shard's blobs.
func FormatShardPrefix(shard uint32) string { return fmt.Sprintf("%s%04x/", SegmentKeyPrefix, shard) }

// FormatJobPrefix returns the prefix of the keys that one job uploads.
func FormatJobPrefix(shard uint32, epoch FencingEpoch) string {
	return fmt.Sprintf("%s%016x/", FormatShardPrefix(shard), uint64(epoch))
}

// FormatKey returns the blob's key in the object store.
func (id ObjectID) FormatKey() string {
	return fmt.Sprintf("%s%04x", FormatJobPrefix(id.Shard, id.Epoch), id.Sequence)
}

// SegmentKind is the format of a segment. The values are stored.
type SegmentKind uint8

const (
	// SegmentDelta holds the unresolved batches of its offset range.
	SegmentDelta SegmentKind = iota + 1
	// SegmentIndexed holds resolved rows and tombstones, which shadow older segments by record ID.
	SegmentIndexed
)

// Segment is a manifest entry: a byte range of a blob, and the part of the log that it covers.
type Segment struct {
	Object           ObjectID
	Position, Length uint64
	Offsets          OffsetRange
	// Hashes is the range of record IDs for which this entry is valid. The blob may hold more.
	Hashes HashRange
	// RowCount counts the operations of a delta segment, or the live rows of an indexed segment.
	RowCount       uint32
	TombstoneCount uint32
	// FeedTombstoneBytes is the part of Length that tombstones take if HasFeedTombstones, and otherwise 0.
	FeedTombstoneBytes uint32
	// OverwriteCount counts the rows of an indexed segment that were inserted before Offsets, and so replace an older row.
	OverwriteCount uint32
	// Checksum is defined by the segment format, and transitively covers all Length bytes.
	Checksum uint32
	// FirstExpiry is the earliest among the segment's records.
	FirstExpiry ExpirySecond
	Kind        SegmentKind
	// HasOversizedMetadata is set if a row of an indexed segment exceeds record.MaxMetadataBytes.
	HasOversizedMetadata bool
	// IsTextIndexed is set if the segment was written after its collection had requested a text index. It then has one,
	// unless its documents are below MinTextIndexBytes.
	IsTextIndexed bool
	// IsTextCaseFolded is set with IsTextIndexed from version.StateValidation, whose index has case-folded tokens.
	IsTextCaseFolded bool
}

// MinTextIndexBytes is the size of a column below which a segment stores no index of it. A query node scans that
// size in 2 ms, and indexes it in 30 ms.
const MinTextIndexBytes = 2 << 20

// HasFeedTombstones reports whether the segment has tombstones that shadow nothing, and so serve only a change feed.
func (s *Segment) HasFeedTombstones() bool { return s.Offsets.Start == 0 && s.TombstoneCount > 0 }

// These are stored in the byte of the SegmentKind. With expiryFlag, the uint32 FirstExpiry follows the checksum.
const oversizedMetadataFlag, expiryFlag, textIndexedFlag, caseFoldedFlag = 0x80, 0x40, 0x20, 0x10

// Manifest lists the segments of one version of a collection.
//
// Invariant: for every record ID hash, the segments that contain it, in list order, cover
// [0, CompactedOffset) without gap or overlap, and indexed segments precede delta segments.
type Manifest struct {
	Version         ManifestVersion
	CompactedOffset Offset
	// PartitionBits splits the collection into 2^PartitionBits partitions. It never decreases, and no
	// segment has a narrower hash range than a partition.
	PartitionBits uint8
	Segments      []Segment
}

// SelectSegments returns the segments that overlap hashes, oldest first.
func (m *Manifest) SelectSegments(hashes HashRange) []Segment {
	var selected []Segment
	for _, segment := range m.Segments {
		if segment.Hashes.OverlapsRange(hashes) {
			selected = append(selected, segment)
		}
	}
	return selected
}

// AppendSegment appends the encoding of segment. The enclosing format carries the version.
func AppendSegment(destination []byte, segment *Segment) []byte {
	kindAndFlag := byte(segment.Kind)
	if segment.HasOversizedMetadata {
		kindAndFlag |= oversizedMetadataFlag
	}
	if segment.FirstExpiry != 0 {
		kindAndFlag |= expiryFlag
	}
	if segment.IsTextIndexed {
		kindAndFlag |= textIndexedFlag
	}
	if segment.IsTextCaseFolded {
		kindAndFlag |= caseFoldedFlag
	}
	destination = append(destination, kindAndFlag, segment.Hashes.Bits)
	for _, value := range [...]uint64{
		uint64(segment.Hashes.Prefix),
		uint64(segment.Object.Epoch), uint64(segment.Object.Shard), uint64(segment.Object.Sequence),
		segment.Position, segment.Length, uint64(segment.Offsets.Start), uint64(segment.Offsets.End),
		uint64(segment.RowCount), uint64(segment.TombstoneCount), uint64(segment.OverwriteCount),
	} {
		destination = wire.AppendUvarint(destination, value)
	}
	destination = wire.AppendUint32(destination, segment.Checksum)
	if segment.FirstExpiry != 0 {
		destination = wire.AppendUint32(destination, uint32(segment.FirstExpiry))
	}
	if segment.HasFeedTombstones() {
		destination = wire.AppendUint32(destination, segment.FeedTombstoneBytes)
	}
	return destination
}

// ReadSegment decodes a segment written by AppendSegment.
func ReadSegment(reader *wire.Reader) Segment {
	kindAndFlag := reader.ReadUint8()
	segment := Segment{
		Kind:                 SegmentKind(kindAndFlag &^ (oversizedMetadataFlag | expiryFlag | textIndexedFlag | caseFoldedFlag)),
		HasOversizedMetadata: kindAndFlag&oversizedMetadataFlag != 0,
		IsTextIndexed:        kindAndFlag&textIndexedFlag != 0,
		IsTextCaseFolded:     kindAndFlag&caseFoldedFlag != 0,
		Hashes:               HashRange{Bits: reader.ReadUint8(), Prefix: uint32(reader.ReadUvarint())},
		Object: ObjectID{
			Epoch: FencingEpoch(reader.ReadUvarint()), Shard: uint32(reader.ReadUvarint()), Sequence: uint32(reader.ReadUvarint()),
		},
		Position:       reader.ReadUvarint(),
		Length:         reader.ReadUvarint(),
		Offsets:        OffsetRange{Start: Offset(reader.ReadUvarint()), End: Offset(reader.ReadUvarint())},
		RowCount:       uint32(reader.ReadUvarint()),
		TombstoneCount: uint32(reader.ReadUvarint()),
		OverwriteCount: uint32(reader.ReadUvarint()),
		Checksum:       reader.ReadUint32(),
	}
	if kindAndFlag&expiryFlag != 0 {
		segment.FirstExpiry = ExpirySecond(reader.ReadUint32())
	}
	if segment.HasFeedTombstones() {
		segment.FeedTombstoneBytes = reader.ReadUint32()
	}
	return segment
}
