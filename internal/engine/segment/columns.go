package segment

import (
	"context"
	"encoding/binary"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/wire"
)

// Column is one field of a record. The values are stored.
type Column uint8

// The columns of an indexed segment.
const (
	ColumnVector Column = iota
	ColumnDocument
	ColumnURI
	ColumnMetadata
	ColumnID
	columnCount
)

const (
	// ColumnInsertionOffset is not a field of a record, but a Reader reads it like one.
	ColumnInsertionOffset = columnCount + iota
	// These are the 4-bit records of a vector index, with and without their own checksums. See recordFile.
	columnChecksummedRecord
	columnPlainRecord
	// ReadableColumnCount exceeds every Column.
	ReadableColumnCount
)

// Columns is a set of columns.
type Columns uint8

// AllColumns holds every field of a record.
const AllColumns Columns = 1<<columnCount - 1

// GetMask returns the set that holds only the column.
func (c Column) GetMask() Columns { return 1 << c }

// HasColumn reports whether column is in the set.
func (c Columns) HasColumn(column Column) bool { return c&column.GetMask() != 0 }

// hasPresenceByte reports whether an empty value of the column differs from an absent one.
func (c Column) hasPresenceByte() bool { return c == ColumnDocument || c == ColumnURI }

// decodeValue returns nil for an absent value.
func (s *Indexed) decodeValue(column Column, stored []byte) []byte {
	if len(stored) == 0 {
		return nil
	}
	end := len(stored) - s.directory.getChecksumSize(column)
	if column.hasPresenceByte() {
		return stored[1:end:end]
	}
	return stored[:end:end]
}

// GetValue returns ValueRequest.Value for a segment from OpenBytes. The result aliases the segment.
func (s *Indexed) GetValue(row uint32, column Column) []byte {
	if s.file.source != nil {
		panic("segment: GetValue of a segment that is not on the heap")
	}
	location, _ := s.decodeEnds(row, column, s.file.getUnverifiedBytes(s.locateEnds(row, column)))
	return s.decodeValue(column, s.file.getUnverifiedBytes(location))
}

// GetRecord is GetValue for all fields.
func (s *Indexed) GetRecord(row uint32) record.Record {
	return record.Record{
		ID: s.GetValue(row, ColumnID), Vector: wire.CastFromBytes[float32](s.GetValue(row, ColumnVector)),
		Document: s.GetValue(row, ColumnDocument), URI: s.GetValue(row, ColumnURI),
		Metadata: s.GetValue(row, ColumnMetadata),
	}
}

// ReadID returns the ID of a row or a tombstone, read-only. It aliases buffer or the segment.
func (s *Indexed) ReadID(buffer []byte, row uint32) []byte {
	var endsBuffer [16]byte
	location, _ := s.decodeEnds(row, ColumnID, s.file.readLoaded(endsBuffer[:], s.locateEnds(row, ColumnID)))
	return s.file.readLoaded(buffer, location)
}

// IDBufferSize is a size of the buffer of ReadID that most IDs fit.
const IDBufferSize = 128

// GetColumnBytes returns the size of all values of a field.
func (s *Indexed) GetColumnBytes(column Column) int { return s.directory.columns[column].values.length }

// locateEnds returns the bytes that decodeEnds needs.
func (s *Indexed) locateEnds(row uint32, column Column) extent {
	if column == ColumnVector || column == ColumnInsertionOffset {
		return extent{}
	}
	sections := &s.directory.columns[column]
	endSize := getEndSize(sections.values.length)
	if row == 0 {
		return extent{sections.ends.position, endSize}
	}
	return extent{sections.ends.position + int(row-1)*endSize, 2 * endSize}
}

func (s *Indexed) decodeEnds(row uint32, column Column, ends []byte) (location extent, isValid bool) {
	if column == ColumnInsertionOffset {
		return extent{s.directory.insertionOffsets.position + 8*int(row), 8}, true
	}
	values := s.directory.columns[column].values
	if size := s.directory.getVectorStride(); column == ColumnVector {
		return extent{values.position + int(row)*size, size}, true
	}
	var start, end uint64
	switch getEndSize(values.length) {
	case 4:
		start, end = uint64(binary.LittleEndian.Uint32(ends)), uint64(binary.LittleEndian.Uint32(ends[len(ends)-4:]))
	case 8:
		start, end = binary.LittleEndian.Uint64(ends), binary.LittleEndian.Uint64(ends[len(ends)-8:])
	}
	if row == 0 {
		start = 0
	}
	if start > end || end > uint64(values.length) ||
		start < end && int(end-start) <= s.directory.getChecksumSize(column) {
		return extent{}, false
	}
	return extent{values.position + int(start), int(end - start)}, true
}

func (s *Indexed) newValueError(row uint32, column Column) error {
	return newCorruptionError(&s.file.entry, "value of row=%d lies outside column=%d", row, column)
}

// validateEnds checks that every value of column, whose ends are loaded, lies inside its section.
func (s *Indexed) validateEnds(column Column) error {
	sections, minSize := &s.directory.columns[column], s.directory.getChecksumSize(column)+1
	var isValid bool
	if size := sections.values.length; getEndSize(size) == 8 {
		isValid = isAscendingUpTo(openNumberArray[uint64](&s.file, sections.ends), uint64(minSize), uint64(size))
	} else {
		isValid = isAscendingUpTo(openNumberArray[uint32](&s.file, sections.ends), uint32(minSize), uint32(size))
	}
	if !isValid {
		return newCorruptionError(&s.file.entry, "a value lies outside column=%d", column)
	}
	return nil
}

// isAscendingUpTo reports whether the elements rise from 0 to at most maximum, in steps of 0 or at least minStep.
func isAscendingUpTo[T ~uint32 | ~uint64](array numberArray[T], minStep, maximum T) bool {
	var previous T
	for _, values := range array.iterateRanges(0, array.getLength()) {
		for _, value := range values {
			if value < previous || value > previous && value-previous < minStep {
				return false
			}
			previous = value
		}
	}
	return previous <= maximum
}

// FetchColumns fetches whole columns into the disk cache, in fewer requests than a Reader would need. A full cache is
// blobcache.ErrFull, unless ctx derives from a BypassContext.
func (s *Indexed) FetchColumns(ctx context.Context, columns Columns) error {
	var plan fetchPlan
	for column := range columnCount {
		if columns.HasColumn(column) && !s.file.isStreamed {
			plan.addExtent(&s.file, s.directory.columns[column].values)
			plan.addExtent(&s.file, s.directory.columns[column].ends)
		}
	}
	if len(plan.ranges) == 0 || getBypassContext(ctx) == nil {
		return plan.runPlan(ctx)
	}
	_, err := fetchUnlessFull(ctx, func() error { return plan.runPlan(ctx) })
	return err
}
