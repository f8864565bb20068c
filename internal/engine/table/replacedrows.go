package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
)

// A merge copies an inherited vector of up to maxCopiedBytes from a segment, and metadata that exceeds its operand by
// at most as much. Searches and filters then need not ask that segment. Larger values are deferred.
const maxCopiedBytes = 4 << 10

// replacedRow is what the merges of one group inherit from one row of a segment.
type replacedRow struct {
	rowLocation
	// columns and maxMetadataBytes cover the operands of all those merges.
	columns, deferredColumns segment.Columns
	maxMetadataBytes         int
	// These are indexed by column. values has those that are not deferred, in scratch memory or in a segment on the
	// heap.
	values [len(inheritableColumns)][]byte
	sizes  [len(inheritableColumns)]int
}

// locateReplacedRows locates the staged IDs in the segments.
func (v *version) locateReplacedRows(s *scratch) {
	if v.segmentCount == 0 {
		return
	}
	// Most IDs of a bulk load are in no segment. Testing them against one segment at a time avoids most cache misses.
	s.hashes = s.hashes[:0]
	for index := range s.operations {
		s.hashes = append(s.hashes, s.operations[index].hash)
	}
	candidates := s.rows.allocateSlice(len(s.operations))
	for _, p := range v.getSegmentParts() {
		for _, index := range p.segment.AppendCandidates(candidates[:0], s.hashes) {
			s.operations[index].isInSegment = true
		}
	}
	s.hashes = s.hashes[:0]
	for index := range s.operations {
		staged := &s.operations[index]
		if !staged.isInSegment {
			continue
		}
		staged.segmentRow, staged.isInSegment = v.findLiveRow(staged.hash, staged.operand.ID, 0, v.segmentCount)
	}
}

// getInheritedColumns returns the columns of the current row that record.MergeRecord reads.
func getInheritedColumns(operand *record.Record) segment.Columns {
	columns := segment.ColumnMetadata.GetMask()
	if operand.Vector == nil {
		columns |= segment.ColumnVector.GetMask()
	}
	if operand.Document == nil {
		columns |= segment.ColumnDocument.GetMask()
	}
	if operand.URI == nil {
		columns |= segment.ColumnURI.GetMask()
	}
	return columns
}

// collectReplacedRows sets s.replacedRows, in ascending order, and the replacedIndex of their operations.
func (s *scratch) collectReplacedRows() {
	indexes := s.rows.allocateSlice(len(s.operations))[:0]
	for index := range s.operations {
		staged := &s.operations[index]
		if record.GetEffect(staged.operation, staged.isInSegment) == record.EffectReplace {
			indexes = append(indexes, uint32(index))
		}
	}
	slices.SortFunc(indexes, func(leftIndex, rightIndex uint32) int {
		left, right := s.operations[leftIndex].segmentRow, s.operations[rightIndex].segmentRow
		return cmp.Compare(uint64(left.partIndex)<<32|uint64(left.row), uint64(right.partIndex)<<32|uint64(right.row))
	})
	for _, index := range indexes {
		staged := &s.operations[index]
		if len(s.replacedRows) == 0 || s.replacedRows[len(s.replacedRows)-1].rowLocation != staged.segmentRow {
			s.replacedRows = append(s.replacedRows, replacedRow{rowLocation: staged.segmentRow})
		}
		staged.replacedIndex = int32(len(s.replacedRows) - 1)
		replaced := &s.replacedRows[staged.replacedIndex]
		replaced.columns |= getInheritedColumns(&staged.operand)
		replaced.maxMetadataBytes = max(replaced.maxMetadataBytes, len(staged.operand.Metadata))
	}
}

// readReplacedRows reads the values that the staged operations copy from segments. A compaction defers all values of a
// file, and reads them in the order of its output.
func (v *version) readReplacedRows(ctx context.Context, s *scratch) error {
	if v.segmentCount == 0 {
		return nil
	}
	s.collectReplacedRows()
	reader := &s.reader
	// owners has the index in s.replacedRows of each request.
	owners := s.rows.allocateSlice(len(inheritableColumns) * len(s.replacedRows))[:0]
	for index := range s.replacedRows {
		replaced := &s.replacedRows[index]
		source := v.parts[replaced.partIndex].segment
		if v.isCompaction && source.file != nil {
			replaced.deferAllColumns(source)
			continue
		}
		for columns := replaced.columns; columns != 0; columns &= columns - 1 {
			request := segment.ValueRequest{Segment: source.Indexed, Row: replaced.row, Column: getFirstColumn(columns)}
			reader.requests, owners = append(reader.requests, request), append(owners, uint32(index))
		}
	}
	if err := reader.values.LocateValues(ctx, reader.requests); err != nil {
		return err
	}
	copied := reader.requests[:0]
	for index, request := range reader.requests {
		if s.replacedRows[owners[index]].setSize(request.Column, request.GetSize()) {
			owners[len(copied)] = owners[index]
			copied = append(copied, request)
		}
	}
	return reader.values.VisitValues(ctx, copied, func(index int, value []byte) {
		replaced := &s.replacedRows[owners[index]]
		if v.parts[replaced.partIndex].segment.file != nil {
			value = append(s.bytes.allocateSlice(len(value))[:0], value...)
		}
		replaced.values[copied[index].Column] = value
	})
}

func (r *replacedRow) deferAllColumns(source *openSegment) {
	for _, column := range inheritableColumns {
		if source.GetColumnBytes(column) > 0 {
			r.deferredColumns |= column.GetMask()
		}
	}
}

// setSize takes the result of segment.ValueRequest.GetSize, and reports whether the value must be read.
func (r *replacedRow) setSize(column segment.Column, sizeBytes int) (isCopied bool) {
	maxBytes := minLargeValueBytes - 1
	if column == segment.ColumnVector {
		maxBytes = maxCopiedBytes
	}
	if column == segment.ColumnMetadata {
		maxBytes = maxCopiedBytes + r.maxMetadataBytes
	}
	r.sizes[column] = max(sizeBytes, 0)
	if sizeBytes > maxBytes {
		r.deferredColumns |= column.GetMask()
	}
	return 0 <= sizeBytes && sizeBytes <= maxBytes
}

// measureInheritedValues returns the size of the values that a merge of operand reads, as far as it is known.
func (r *replacedRow) measureInheritedValues(operand *record.Record) (sizeBytes int) {
	for columns := getInheritedColumns(operand); columns != 0; columns &= columns - 1 {
		sizeBytes += r.sizes[getFirstColumn(columns)]
	}
	return sizeBytes
}

// inheritValues is part.inheritValues for the row of a segment.
func (r *replacedRow) inheritValues(operand *record.Record, v *version) (record.Record, inheritance) {
	var current storedRow
	inherited := inheritance{part: &v.parts[r.partIndex], row: r.row}
	for columns := getInheritedColumns(operand); columns != 0; columns &= columns - 1 {
		switch column := getFirstColumn(columns); {
		case !r.deferredColumns.HasColumn(column):
			current.values[column] = r.values[column]
		case column == segment.ColumnMetadata:
			inherited.addPatch(v, record.PatchedMetadata{}, operand.Metadata)
			inherited.shareColumn(column, r.sizes[column]+len(operand.Metadata))
		default:
			inherited.shareColumn(column, r.sizes[column])
		}
	}
	return current.getRecord(), inherited
}
