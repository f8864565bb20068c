package segment

import (
	"encoding/binary"
	"math/bits"

	"github.com/nerola/logvec/internal/model/collection"
)

// sectionWriteOffsets has, per row and then per tombstone, the offset of its last write less the segment's start
// offset. Its parameter is the uint8 size of one element, from 1 to 8.
const sectionWriteOffsets sectionType = 2

// writeOffsetSection has a zero elementSize in a segment without sectionWriteOffsets.
type writeOffsetSection struct {
	extent
	elementSize int
}

func (s *writeOffsetSection) isValid(elementCount int) bool {
	return s.elementSize <= 8 && s.length == s.elementSize*elementCount
}

func (w *indexedWriter) writeWriteOffsets() {
	if !w.contents.allowsWriteOffsets() || w.contents.GetWriteOffset == nil {
		return
	}
	d := &w.directory
	elementSize := max(1, (bits.Len64(uint64(d.offsets.End-d.offsets.Start))+7)/8)
	d.writeOffsets = writeOffsetSection{extent{w.output.bodySize, elementSize * d.countValues(ColumnID)}, elementSize}
	var encoded [8]byte
	for row := range uint32(d.countValues(ColumnID)) {
		binary.LittleEndian.PutUint64(encoded[:], uint64(w.contents.GetWriteOffset(row)-d.offsets.Start))
		w.output.writeBytes(encoded[:elementSize])
	}
}

// GetWriteOffset returns the offset of the last write of a row, or of the deletion of a tombstone. A segment without
// that section returns its last offset.
func (s *Indexed) GetWriteOffset(row uint32) collection.Offset {
	d := &s.directory
	size := d.writeOffsets.elementSize
	if size == 0 {
		return d.offsets.End - 1
	}
	var encoded [8]byte
	copy(encoded[:], s.file.readLoaded(encoded[:], extent{d.writeOffsets.position + size*int(row), size}))
	return min(d.offsets.Start+collection.Offset(binary.LittleEndian.Uint64(encoded[:])), d.offsets.End-1)
}
