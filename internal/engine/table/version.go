package table

import (
	"iter"
	"slices"
	"time"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// version is the state of a table at one offset. The writer changes a clone and publishes it. A clone
// shares append-only arrays with its original, so only the newest version may be cloned and changed.
//
// Invariant: historyOffset <= offset, and every row of a memtable is newer than every row of a segment.
type version struct {
	offset collection.Offset
	// historyOffset is the oldest readable offset.
	historyOffset   collection.Offset
	historyMarks    []historyMark
	manifestVersion collection.ManifestVersion
	dimension       int
	// parts holds segmentCount segments and then memtables, oldest first.
	parts        []part
	segmentCount int
	// deletionLog lists every deletion from deletionLogOffset on, each as a uvarint offset and a
	// length-prefixed ID. It shadows the rows of segments that a later manifest adds.
	deletionLog       []byte
	deletionLogOffset collection.Offset
	// partHashes is set in the union of a Group, and holds the hash range of each part's table.
	partHashes []collection.HashRange
	// sharers maps the index of a part of such a union to the parts of all tables that have its segment, if there are several.
	sharers map[int][]*part
	// isHidden is set if only a read with an offset may use the version: see HideVersionsBefore.
	isHidden bool
	// isCompaction is set in a compaction, whose inputs outlive the version and which never searches.
	isCompaction bool
	// expectedRowCount sizes a memtable that the current group of operations starts.
	expectedRowCount int
}

// historyMark records that the table had reached offset at time.
type historyMark struct {
	time   time.Time
	offset collection.Offset
}

// rowLocation names a row of a version.
type rowLocation struct{ partIndex, row uint32 }

func (v *version) getSegmentParts() []part  { return v.parts[:v.segmentCount] }
func (v *version) getMemtableParts() []part { return v.parts[v.segmentCount:] }

func (v *version) getRowCount() int {
	rowCount := 0
	for partIndex := range v.parts {
		rowCount += v.parts[partIndex].getLiveCount()
	}
	return rowCount
}

func (v *version) cloneVersion() *version {
	next := *v
	next.parts = slices.Clone(v.parts)
	for partIndex := range next.parts {
		next.parts[partIndex].dead.markShared()
	}
	if len(next.parts) > next.segmentCount {
		last := &next.parts[len(next.parts)-1]
		writable := *last.memtable
		last.memtable = &writable
	}
	return &next
}

// findLiveRow searches parts [startIndex, endIndex), newest first. A segment that names the ID shadows all older ones.
func (v *version) findLiveRow(hash uint64, id []byte, startIndex, endIndex int) (rowLocation, bool) {
	for partIndex := endIndex - 1; partIndex >= startIndex; partIndex-- {
		p := &v.parts[partIndex]
		if p.segment != nil {
			if row, isFound := p.segment.FindRowOrTombstone(hash, id); isFound {
				return rowLocation{uint32(partIndex), row}, int(row) < p.rowCount && !p.dead.containsRow(row)
			}
		} else if row, isFound := p.findRow(hash, id, p.rowCount); isFound && !p.dead.containsRow(row) {
			return rowLocation{uint32(partIndex), row}, true
		}
	}
	return rowLocation{}, false
}

// adoptDimension sets the dimension if it is unknown, and rejects a different one.
func (v *version) adoptDimension(dimension int) error {
	if v.dimension == 0 {
		v.dimension = dimension
	}
	if dimension != v.dimension || dimension == 0 {
		return errcode.Errorf(errcode.Corruption, "stored vector has dimension=%d, expected %d", dimension, v.dimension)
	}
	return nil
}

// createVectorSet returns the vectors of a new memtable, or nil if it borrows them.
func (v *version) createVectorSet(space collection.Space) *index.Set {
	if v.isCompaction {
		return nil
	}
	vectors := index.NewSet(space, v.dimension)
	if v.hasLargeSegments() {
		vectors.AllowApproximation()
	}
	return vectors
}

// minLargeTableRowCount is the size of a table's segments from which its small parts get 1-bit codes too. A partition has
// up to six small segments and a memtable, and a node has many partitions.
const minLargeTableRowCount = 1 << 16

func (v *version) hasLargeSegments() bool {
	rowCount := 0
	for _, p := range v.getSegmentParts() {
		rowCount += p.rowCount
	}
	return rowCount >= minLargeTableRowCount
}

func (v *version) appendRow(
	space collection.Space, stored *record.Record, inherited *inheritance, insertionOffset, writeOffset collection.Offset,
) {
	if len(v.parts) == v.segmentCount || v.parts[len(v.parts)-1].rowCount >= maxMemtableRowCount {
		v.parts = append(v.parts, part{memtable: newMemtable(v.createVectorSet(space), v.expectedRowCount)})
	}
	last := &v.parts[len(v.parts)-1]
	last.memtable.appendRow(stored, inherited, insertionOffset, writeOffset)
	last.rowCount++
}

// deletionHeaderBytes holds the offset and the ID length of nearly every entry of a deletion log.
const deletionHeaderBytes = 8

func (v *version) logDeletion(offset collection.Offset, id []byte) {
	v.deletionLog = wire.AppendBytes(wire.AppendUvarint(wire.GrowBytes(v.deletionLog, deletionHeaderBytes+len(id)), uint64(offset)), id)
}

// getDeletionLogFrom returns the suffix of the deletion log that starts at offset.
func (v *version) getDeletionLogFrom(offset collection.Offset) []byte {
	for reader := wire.NewReader(v.deletionLog); reader.Len() > 0; reader.ReadBytes() {
		if suffix := reader.PeekRemaining(); collection.Offset(reader.ReadUvarint()) >= offset {
			return suffix
		}
	}
	return nil
}

// iterateDeletions yields the offset and ID of each logged deletion at or after startOffset.
func (v *version) iterateDeletions(startOffset collection.Offset) iter.Seq2[collection.Offset, []byte] {
	return func(yield func(collection.Offset, []byte) bool) {
		for reader := wire.NewReader(v.getDeletionLogFrom(startOffset)); reader.Len() > 0; {
			if !yield(collection.Offset(reader.ReadUvarint()), reader.ReadBytes()) {
				return
			}
		}
	}
}

// maxKeptDeletionBytes bounds the deletions from the offset of KeepDeletionsFrom on. It holds about 26,000 UUIDs.
const maxKeptDeletionBytes = 1 << 20

// limitDeletionLog drops the deletions before keptOffset from a table without segments, if the log exceeds 1/64 of its
// memory, and all of them if the rest exceeds maxKeptDeletionBytes. Such a table may never see another manifest; if it
// does, it skips those that end before deletionLogOffset. With segments, each manifest shortens the log.
func (v *version) limitDeletionLog(keptOffset collection.Offset) {
	if v.segmentCount > 0 || len(v.deletionLog) == 0 || int64(len(v.deletionLog)) <= v.getMemoryBytes()/64 {
		return
	}
	keptLog := v.getDeletionLogFrom(keptOffset)
	if len(keptLog) > maxKeptDeletionBytes {
		keptLog = nil
	}
	if len(keptLog) == len(v.deletionLog) {
		return
	}
	for reader := wire.NewReader(v.deletionLog); reader.Len() > len(keptLog); reader.ReadBytes() {
		v.deletionLogOffset = max(v.deletionLogOffset, collection.Offset(reader.ReadUvarint())+1)
	}
	v.deletionLog = slices.Clone(keptLog)
}

// isAbsentSince reports whether a table without segments can show that none of ids has had a row since offset.
func (v *version) isAbsentSince(ids [][]byte, offset collection.Offset) bool {
	if len(ids) == 0 || v.segmentCount > 0 || offset < v.deletionLogOffset {
		return false
	}
	isSelected := make(map[string]bool, len(ids))
	for _, id := range ids {
		if _, isLive := v.findLiveRow(collection.HashRecordID(id), id, 0, len(v.parts)); isLive {
			return false
		}
		isSelected[string(id)] = true
	}
	for _, id := range v.iterateDeletions(offset) {
		if isSelected[string(id)] {
			return false
		}
	}
	return true
}

// expireHistory advances historyOffset to an offset that the table had reached duration ago.
func (v *version) expireHistory(duration time.Duration) {
	if duration == 0 {
		v.historyOffset = v.offset
		return
	}
	const markCount = 8
	now := time.Now()
	if len(v.historyMarks) == 0 || now.Sub(v.historyMarks[len(v.historyMarks)-1].time) >= duration/markCount {
		v.historyMarks = append(v.historyMarks, historyMark{now, v.offset})
	}
	for now.Sub(v.historyMarks[0].time) > duration {
		v.historyOffset, v.historyMarks = max(v.historyOffset, v.historyMarks[0].offset), v.historyMarks[1:]
	}
	for partIndex := range v.parts {
		v.parts[partIndex].history = v.parts[partIndex].getHistoryFrom(v.historyOffset)
	}
}

func (v *version) getMemoryBytes() int64 {
	const writerSlotSize = 112
	size := int64(unsafe.Sizeof(Table{})+unsafe.Sizeof(*v)) + int64(writerSlotSize+cap(v.deletionLog))
	for partIndex := range v.parts {
		size += v.parts[partIndex].getMemoryBytes()
	}
	return size
}
