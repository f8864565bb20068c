// Package manifest encodes, validates and splits the entries of a collection's manifest.
package manifest

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// MaxPartitionBits bounds a manifest: 1,024 partitions hold two billion rows at the default size.
const MaxPartitionBits = 10

// Entry is a segment of one partition. A collection's entries are sorted by partition, then by offset.
type Entry struct {
	collection.Segment
	// SharedBits is the number of splits since the segment was planned: 2^SharedBits partitions refer to its bytes.
	SharedBits uint8
	// WriteTime is when the segment's oldest operation was appended, in whole milliseconds.
	WriteTime statemachine.Time
	// TombstoneTime, if HasFeedTombstones, is at most the time of the oldest one.
	TombstoneTime statemachine.Time
}

// GetShare returns this partition's part of a quantity of the whole segment. It rounds up, so that the
// parts of a segment's length never add up to less than the length.
func (e *Entry) GetShare(total uint64) uint64 {
	return (total + 1<<e.SharedBits - 1) >> e.SharedBits
}

func (e *Entry) GetByteShare() uint64 { return e.GetShare(e.Length) }

func (e *Entry) GetLogSize() collection.LogSize {
	return collection.LogSize{Records: uint64(e.Offsets.End - e.Offsets.Start), Bytes: e.Length}
}

// An entry is stored as collection.AppendSegment writes it, then uint8 SharedBits, then uvarint WriteTime in
// milliseconds. With HasFeedTombstones, which needs version.ChangeFeed, the uint64 TombstoneTime follows.
func AppendEntry(destination []byte, entry *Entry) []byte {
	destination = append(collection.AppendSegment(destination, &entry.Segment), entry.SharedBits)
	destination = wire.AppendUvarint(destination, uint64(time.Duration(entry.WriteTime).Milliseconds()))
	if entry.HasFeedTombstones() {
		destination = wire.AppendUint64(destination, uint64(entry.TombstoneTime))
	}
	return destination
}

func readEntry(reader *wire.Reader) Entry {
	entry := Entry{
		Segment:    collection.ReadSegment(reader),
		SharedBits: reader.ReadUint8(),
		WriteTime:  statemachine.Time(reader.ReadUvarint()) * statemachine.Time(time.Millisecond),
	}
	if entry.HasFeedTombstones() {
		entry.TombstoneTime = statemachine.Time(reader.ReadUint64())
	}
	return entry
}

const minEntryBytes = 20

func DecodeEntries(encoded []byte) ([]Entry, error) {
	entries := make([]Entry, 0, len(encoded)/minEntryBytes)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		entries = append(entries, readEntry(&reader))
	}
	return entries, reader.Err()
}

func ReadManifest(reader *wire.Reader) collection.Manifest {
	return collection.Manifest{
		Version:         collection.ManifestVersion(reader.ReadUvarint()),
		CompactedOffset: collection.Offset(reader.ReadUvarint()),
		PartitionBits:   reader.ReadUint8(),
		Segments:        ReadSegments(nil, reader),
	}
}

// ReadSegments appends the segments of a length-prefixed list of entries.
func ReadSegments(destination []collection.Segment, reader *wire.Reader) []collection.Segment {
	entryReader := wire.NewReader(reader.ReadBytes())
	for entryReader.Len() > 0 {
		destination = append(destination, readEntry(&entryReader).Segment)
	}
	if entryReader.Err() != nil {
		reader.Fail()
	}
	return destination
}

// IteratePartitions yields the entries of each partition.
func IteratePartitions(entries []Entry) iter.Seq[[]Entry] {
	return func(yield func([]Entry) bool) {
		for start, end := 0, 1; end <= len(entries); end++ {
			if end == len(entries) || entries[end].Hashes != entries[start].Hashes {
				if !yield(entries[start:end]) {
					return
				}
				start = end
			}
		}
	}
}

// SplitByKind returns the indexed segments and the delta segments of one partition.
func SplitByKind(partition []Entry) (indexed, deltas []Entry) {
	count := 0
	for count < len(partition) && partition[count].Kind == collection.SegmentIndexed {
		count++
	}
	return partition[:count], partition[count:]
}

func SumByteShares(entries []Entry) (total uint64) {
	for index := range entries {
		total += entries[index].GetByteShare()
	}
	return total
}

// AppendPerPartition appends one entry for each partition that entry covers. All refer to the same bytes.
func AppendPerPartition(entries []Entry, entry Entry, partitionBits uint8) []Entry {
	extraBits := partitionBits - entry.Hashes.Bits
	firstPrefix := entry.Hashes.Prefix << extraBits
	entry.SharedBits += extraBits
	for index := range uint32(1) << extraBits {
		entry.Hashes = collection.HashRange{Prefix: firstPrefix + index, Bits: partitionBits}
		entries = append(entries, entry)
	}
	return entries
}

func SortEntries(entries []Entry) {
	slices.SortFunc(entries, func(left, right Entry) int { return compareEntries(&left, &right) })
}

func compareEntries(left, right *Entry) int {
	return cmp.Or(
		cmp.Compare(left.Hashes.Prefix, right.Hashes.Prefix),
		cmp.Compare(left.Offsets.Start, right.Offsets.Start),
	)
}

// ContainsEntry searches sorted entries.
func ContainsEntry(entries []Entry, entry *Entry) bool {
	index := sort.Search(len(entries), func(index int) bool { return compareEntries(&entries[index], entry) >= 0 })
	return index < len(entries) && entries[index].Segment == entry.Segment
}

// ValidateEntries checks invariant 2, before a commit and after a load.
func ValidateEntries(entries []Entry, partitionBits uint8, compactedOffset collection.Offset) error {
	if partitionBits > MaxPartitionBits {
		return errcode.Errorf(errcode.Corruption, "manifest: partition_bits=%d is above %d", partitionBits, MaxPartitionBits)
	}
	expected := collection.HashRange{Bits: partitionBits}
	for partition := range IteratePartitions(entries) {
		var offset collection.Offset
		indexed, _ := SplitByKind(partition)
		for index, entry := range partition {
			if entry.Hashes != expected || entry.Offsets.Start != offset || entry.Offsets.End <= offset ||
				entry.SharedBits > partitionBits || (index >= len(indexed) && entry.Kind != collection.SegmentDelta) {
				return errcode.Errorf(
					errcode.Corruption,
					"manifest: segment=%+v cannot follow offset=%d of partition=%+v",
					entry.Segment,
					offset,
					expected,
				)
			}
			offset = entry.Offsets.End
		}
		if offset != compactedOffset {
			return errcode.Errorf(
				errcode.Corruption,
				"manifest: partition=%+v ends at offset=%d, compacted_offset=%d",
				expected,
				offset,
				compactedOffset,
			)
		}
		expected.Prefix++
	}
	if compactedOffset > 0 && expected.Prefix != 1<<partitionBits {
		return errcode.Errorf(
			errcode.Corruption,
			"manifest: partition_count=%d, partition_bits=%d",
			expected.Prefix,
			partitionBits,
		)
	}
	return nil
}

// EstimateRowCount is inserts less tombstones. Overwrites do not count, because a split cannot be undone.
func EstimateRowCount(entries []Entry) (rowCount int64) {
	for index := range entries {
		if entry := &entries[index]; entry.Kind == collection.SegmentIndexed {
			rowCount += int64(entry.GetShare(uint64(entry.RowCount - entry.OverwriteCount)))
			if !entry.HasFeedTombstones() {
				rowCount -= int64(entry.GetShare(uint64(entry.TombstoneCount)))
			}
		}
	}
	return rowCount
}

// SplitPartitions doubles the partitions until their mean is at most partitionRows. No data moves: both
// halves refer to the old segments until merges rewrite them.
func SplitPartitions(entries []Entry, partitionBits uint8, partitionRows int) ([]Entry, uint8) {
	newBits := partitionBits
	for rowCount := EstimateRowCount(entries); newBits < MaxPartitionBits && rowCount>>newBits > int64(partitionRows); {
		newBits++
	}
	if newBits == partitionBits {
		return entries, partitionBits
	}
	var split []Entry
	for _, entry := range entries {
		split = AppendPerPartition(split, entry, newBits)
	}
	SortEntries(split)
	return split, newBits
}

// FindDeadRowTime returns the earliest time at which a row of one partition may have been deleted or
// overwritten, and false if its segments hold only live rows.
func FindDeadRowTime(partition []Entry) (statemachine.Time, bool) {
	switch first := &partition[0]; {
	case first.Kind == collection.SegmentDelta:
		return first.WriteTime, true
	case len(partition) == 1:
		return first.TombstoneTime, first.HasFeedTombstones()
	case first.HasFeedTombstones():
		return min(first.TombstoneTime, partition[1].WriteTime), true
	default:
		return partition[1].WriteTime, true
	}
}

// TrimEqualPartitions removes the leading and trailing partitions of oldEntries with which entries also begins and
// ends.
func TrimEqualPartitions(oldEntries, entries []Entry) (oldChanged, changed []Entry) {
	isBoundary := func(index int) bool {
		return index == 0 || index == len(oldEntries) || oldEntries[index].Hashes != oldEntries[index-1].Hashes
	}
	maxCount, prefixCount, suffixCount := min(len(oldEntries), len(entries)), 0, 0
	for count := 1; count <= maxCount && oldEntries[count-1] == entries[count-1]; count++ {
		if isBoundary(count) {
			prefixCount = count
		}
	}
	for count := 1; count <= maxCount-prefixCount && oldEntries[len(oldEntries)-count] == entries[len(entries)-count]; count++ {
		if isBoundary(len(oldEntries) - count) {
			suffixCount = count
		}
	}
	return oldEntries[prefixCount : len(oldEntries)-suffixCount], entries[prefixCount : len(entries)-suffixCount]
}

// SumFeedTombstoneBytes is at most SumByteShares.
func SumFeedTombstoneBytes(entries []Entry) (sizeBytes uint64) {
	for index := range entries {
		sizeBytes += entries[index].GetShare(min(uint64(entries[index].FeedTombstoneBytes), entries[index].Length))
	}
	return sizeBytes
}
