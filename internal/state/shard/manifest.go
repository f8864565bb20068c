package shard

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

// maxPartitionBits bounds a manifest: 1,024 partitions hold two billion rows at the default size.
const maxPartitionBits = 10

// manifestEntry is a segment of one partition. A collection's entries are sorted by partition, then by offset.
type manifestEntry struct {
	collection.Segment
	// sharedBits is the number of splits since the segment was planned: 2^sharedBits partitions refer to its bytes.
	sharedBits uint8
	// writeTime is when the segment's oldest operation was appended, in whole milliseconds.
	writeTime statemachine.Time
}

// getShare returns this partition's part of a quantity of the whole segment. It rounds up, so that the
// parts of a segment's length never add up to less than the length.
func (e *manifestEntry) getShare(total uint64) uint64 {
	return (total + 1<<e.sharedBits - 1) >> e.sharedBits
}

func (e *manifestEntry) getByteShare() uint64 { return e.getShare(e.Length) }

func (e *manifestEntry) getLogSize() logSize {
	return logSize{uint64(e.Offsets.End - e.Offsets.Start), e.Length}
}

// An entry is stored as collection.AppendSegment writes it, then uint8 sharedBits, then uvarint writeTime in milliseconds.
func appendEntry(destination []byte, entry *manifestEntry) []byte {
	destination = append(collection.AppendSegment(destination, &entry.Segment), entry.sharedBits)
	return wire.AppendUvarint(destination, uint64(time.Duration(entry.writeTime).Milliseconds()))
}

func (c *collectionState) setEntries(entries []manifestEntry) {
	var buffer [512]byte
	encoded := buffer[:0]
	for index := range entries {
		encoded = appendEntry(encoded, &entries[index])
	}
	c.setEncodedEntries(encoded)
}

func readEntry(reader *wire.Reader) manifestEntry {
	return manifestEntry{
		Segment:    collection.ReadSegment(reader),
		sharedBits: reader.ReadUint8(),
		writeTime:  statemachine.Time(reader.ReadUvarint()) * statemachine.Time(time.Millisecond),
	}
}

const minEntryBytes = 20

func decodeEntries(encoded []byte) ([]manifestEntry, error) {
	entries := make([]manifestEntry, 0, len(encoded)/minEntryBytes)
	reader := wire.NewReader(encoded)
	for reader.Len() > 0 {
		entries = append(entries, readEntry(&reader))
	}
	return entries, reader.Err()
}

// getEntries returns a copy of the entries, which were validated when they were installed.
func (c *collectionState) getEntries() []manifestEntry {
	entries, _ := decodeEntries(c.getEncodedEntries())
	return entries
}

// appendManifest copies the stored entries, so that a read barrier does not decode them on the log node.
func (c *collectionState) appendManifest(destination []byte) []byte {
	destination = wire.AppendUvarint(destination, uint64(c.version))
	destination = wire.AppendUvarint(destination, uint64(c.compactedOffset))
	return wire.AppendBytes(append(destination, c.partitionBits), c.getEncodedEntries())
}

func readManifest(reader *wire.Reader) collection.Manifest {
	return collection.Manifest{
		Version:         collection.ManifestVersion(reader.ReadUvarint()),
		CompactedOffset: collection.Offset(reader.ReadUvarint()),
		PartitionBits:   reader.ReadUint8(),
		Segments:        readSegments(nil, reader),
	}
}

// readSegments appends the segments of a length-prefixed list of entries.
func readSegments(destination []collection.Segment, reader *wire.Reader) []collection.Segment {
	entryReader := wire.NewReader(reader.ReadBytes())
	for entryReader.Len() > 0 {
		destination = append(destination, readEntry(&entryReader).Segment)
	}
	if entryReader.Err() != nil {
		reader.Fail()
	}
	return destination
}

// iteratePartitions yields the entries of each partition.
func iteratePartitions(entries []manifestEntry) iter.Seq[[]manifestEntry] {
	return func(yield func([]manifestEntry) bool) {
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

// splitByKind returns the indexed segments and the delta segments of one partition.
func splitByKind(partition []manifestEntry) (indexed, deltas []manifestEntry) {
	count := 0
	for count < len(partition) && partition[count].Kind == collection.SegmentIndexed {
		count++
	}
	return partition[:count], partition[count:]
}

func sumByteShares(entries []manifestEntry) (total uint64) {
	for index := range entries {
		total += entries[index].getByteShare()
	}
	return total
}

// appendPerPartition appends one entry for each partition that entry covers. All refer to the same bytes.
func appendPerPartition(entries []manifestEntry, entry manifestEntry, partitionBits uint8) []manifestEntry {
	extraBits := partitionBits - entry.Hashes.Bits
	firstPrefix := entry.Hashes.Prefix << extraBits
	entry.sharedBits += extraBits
	for index := range uint32(1) << extraBits {
		entry.Hashes = collection.HashRange{Prefix: firstPrefix + index, Bits: partitionBits}
		entries = append(entries, entry)
	}
	return entries
}

func sortEntries(entries []manifestEntry) {
	slices.SortFunc(entries, func(left, right manifestEntry) int { return compareEntries(&left, &right) })
}

func compareEntries(left, right *manifestEntry) int {
	return cmp.Or(cmp.Compare(left.Hashes.Prefix, right.Hashes.Prefix), cmp.Compare(left.Offsets.Start, right.Offsets.Start))
}

// containsEntry searches sorted entries.
func containsEntry(entries []manifestEntry, entry *manifestEntry) bool {
	index := sort.Search(len(entries), func(index int) bool { return compareEntries(&entries[index], entry) >= 0 })
	return index < len(entries) && entries[index].Segment == entry.Segment
}

// validateEntries checks invariant 2, before a commit and after a load.
func validateEntries(entries []manifestEntry, partitionBits uint8, compactedOffset collection.Offset) error {
	if partitionBits > maxPartitionBits {
		return errcode.Errorf(errcode.Corruption, "manifest: partition_bits=%d is above %d", partitionBits, maxPartitionBits)
	}
	expected := collection.HashRange{Bits: partitionBits}
	for partition := range iteratePartitions(entries) {
		var offset collection.Offset
		indexed, _ := splitByKind(partition)
		for index, entry := range partition {
			if entry.Hashes != expected || entry.Offsets.Start != offset || entry.Offsets.End <= offset ||
				entry.sharedBits > partitionBits || (index >= len(indexed) && entry.Kind != collection.SegmentDelta) {
				return errcode.Errorf(errcode.Corruption, "manifest: segment=%+v cannot follow offset=%d of partition=%+v", entry.Segment, offset, expected)
			}
			offset = entry.Offsets.End
		}
		if offset != compactedOffset {
			return errcode.Errorf(errcode.Corruption, "manifest: partition=%+v ends at offset=%d, compacted_offset=%d", expected, offset, compactedOffset)
		}
		expected.Prefix++
	}
	if compactedOffset > 0 && expected.Prefix != 1<<partitionBits {
		return errcode.Errorf(errcode.Corruption, "manifest: partition_count=%d, partition_bits=%d", expected.Prefix, partitionBits)
	}
	return nil
}

// estimateRowCount is inserts less tombstones. Overwrites do not count, because a split cannot be undone.
func estimateRowCount(entries []manifestEntry) (rowCount int64) {
	for index := range entries {
		if entry := &entries[index]; entry.Kind == collection.SegmentIndexed {
			rowCount += int64(entry.getShare(uint64(entry.RowCount-entry.OverwriteCount))) - int64(entry.getShare(uint64(entry.TombstoneCount)))
		}
	}
	return rowCount
}

// splitPartitions doubles the partitions until their mean is at most partitionRows. No data moves: both
// halves refer to the old segments until merges rewrite them.
func splitPartitions(entries []manifestEntry, partitionBits uint8, partitionRows int) ([]manifestEntry, uint8) {
	newBits := partitionBits
	for rowCount := estimateRowCount(entries); newBits < maxPartitionBits && rowCount>>newBits > int64(partitionRows); {
		newBits++
	}
	if newBits == partitionBits {
		return entries, partitionBits
	}
	var split []manifestEntry
	for _, entry := range entries {
		split = appendPerPartition(split, entry, newBits)
	}
	sortEntries(split)
	return split, newBits
}

// findDeadRowTime returns the earliest time at which a row of one partition may have been deleted or
// overwritten, and false if its segments hold only live rows.
func findDeadRowTime(partition []manifestEntry) (statemachine.Time, bool) {
	if partition[0].Kind == collection.SegmentDelta {
		return partition[0].writeTime, true
	}
	if len(partition) > 1 {
		return partition[1].writeTime, true
	}
	return 0, false
}

// trimEqualPartitions removes the leading and trailing partitions of oldEntries with which entries also begins and ends.
func trimEqualPartitions(oldEntries, entries []manifestEntry) (oldChanged, changed []manifestEntry) {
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

// replaceEntries installs entries, and moves the object references and the derived sizes from oldEntries.
// An entry in both lists does not touch its blob.
func (m *machine) replaceEntries(c *collectionState, oldEntries, entries []manifestEntry, now statemachine.Time) {
	oldEntries, changed := trimEqualPartitions(oldEntries, entries)
	for index := range changed {
		if !containsEntry(oldEntries, &changed[index]) {
			m.addReference(c, &changed[index])
		}
	}
	for partition := range iteratePartitions(oldEntries) {
		deadRowTime, hasDeadRows := findDeadRowTime(partition)
		if !hasDeadRows {
			deadRowTime = now
		}
		for index := range partition {
			if !containsEntry(changed, &partition[index]) {
				m.removeReference(&partition[index], deadRowTime, now)
			}
		}
	}
	m.feed.publishChange(c, oldEntries, changed, entries)
	c.setEntries(entries)
	c.updateSizes(entries)
}

func (c *collectionState) updateSizes(entries []manifestEntry) {
	usage := &c.getDatabase().tenant.usage
	usage.StoredBytes -= c.segmentBytes
	c.segmentBytes, c.deltaSize = sumByteShares(entries), logSize{}
	usage.StoredBytes += c.segmentBytes
	c.hasOversizedMetadata = slices.ContainsFunc(entries, func(entry manifestEntry) bool { return entry.HasOversizedMetadata })
	for partition := range iteratePartitions(entries) {
		if _, deltas := splitByKind(partition); len(deltas) > 0 {
			// A record leaves the backlog when every partition has indexed its offset.
			c.deltaSize.records = max(c.deltaSize.records, uint64(deltas[len(deltas)-1].Offsets.End-deltas[0].Offsets.Start))
			c.deltaSize.bytes += sumByteShares(deltas)
		}
	}
}
