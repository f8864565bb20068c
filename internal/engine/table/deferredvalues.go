package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
)

// The values that updates inherit from segments may exceed the disk cache. A deferred value (largeValue.needsFetch) is therefore
// fetched only by a read that needs its bytes. Its memtable has neither key column cells nor vector codes for it, so filters and
// searches use the postings and the vector index of its segment. A value stays deferred for as long as a row inherits it.

// findDeferredValue returns the zero value unless a merge into row inherits column without a fetch.
func (p *part) findDeferredValue(row uint32, column segment.Column) largeValue {
	if p.memtable != nil {
		return p.memtable.findDeferredValue(row, column)
	}
	if !p.defersLargeValues {
		return largeValue{}
	}
	data := p.segment.GetUnfetchedValue(row, column)
	if len(data) < minLargeValueBytes && column != segment.ColumnVector {
		return largeValue{}
	}
	return largeValue{data: data, source: p.segment, needsFetch: true, sourceRow: row}
}

func (m *memtable) findDeferredValue(row uint32, column segment.Column) largeValue {
	if m.deferredColumns.HasColumn(column) {
		if value := m.findLargeValue(row, column); value.needsFetch {
			return value
		}
	}
	return largeValue{}
}

// removeDeferredColumns returns columns without those in which row has a deferred value.
func (p *part) removeDeferredColumns(row uint32, columns segment.Columns) segment.Columns {
	for _, column := range inheritableColumns {
		if columns.HasColumn(column) && p.findDeferredValue(row, column).needsFetch {
			columns &^= column.GetMask()
		}
	}
	return columns
}

// appendDeferredRequests appends the requests that make the deferred values of row in columns readable.
func (m *memtable) appendDeferredRequests(requests []segment.RowRequest, row uint32, columns segment.Columns) []segment.RowRequest {
	if columns&m.deferredColumns == 0 {
		return requests
	}
	for _, column := range inheritableColumns {
		if value := m.findDeferredValue(row, column); value.needsFetch && columns.HasColumn(column) {
			requests = append(requests, segment.RowRequest{Segment: value.source.Indexed, Row: value.sourceRow, Columns: column.GetMask()})
		}
	}
	return requests
}

// deferredRows lists rows of one memtable that have a deferred value in source, in ascending sourceRow.
type deferredRows struct {
	source *openSegment
	rows   []deferredRow
}

type deferredRow struct{ sourceRow, row uint32 }

func compareSourceRows(left, right deferredRow) int {
	return cmp.Compare(left.sourceRow, right.sourceRow)
}

// extractDeferredRows removes the rows with a deferred value in column from selection, and returns them by segment.
func (m *memtable) extractDeferredRows(s *scratch, selection *rowSet, column segment.Column) (groups []deferredRows) {
	if !m.deferredColumns.HasColumn(column) {
		return nil
	}
	selection.removeRows(s, func(row uint32) bool {
		value := m.findDeferredValue(row, column)
		if value.needsFetch {
			groupIndex := slices.IndexFunc(groups, func(group deferredRows) bool { return group.source == value.source })
			if groupIndex < 0 {
				groupIndex, groups = len(groups), append(groups, deferredRows{source: value.source})
			}
			groups[groupIndex].rows = append(groups[groupIndex].rows, deferredRow{value.sourceRow, row})
		}
		return value.needsFetch
	})
	for _, group := range groups {
		slices.SortFunc(group.rows, compareSourceRows)
	}
	return groups
}

// selectSourceRows returns the source as a part, and the source rows in it.
func (d *deferredRows) selectSourceRows(s *scratch) (*part, *rowSet) {
	rowCount := d.source.GetRowCount()
	bitmap := makeBitmap(s, rowCount)
	for _, deferred := range d.rows {
		bitmap[deferred.sourceRow/64] |= 1 << (deferred.sourceRow % 64)
	}
	return &part{segment: d.source, rowCount: rowCount}, &rowSet{rowCount: rowCount, bitmap: bitmap}
}

// findMemtableRow returns the row that inherits from sourceRow. The rows must have distinct IDs.
func (d *deferredRows) findMemtableRow(sourceRow uint32) uint32 {
	rowIndex, _ := slices.BinarySearchFunc(d.rows, deferredRow{sourceRow: sourceRow}, compareSourceRows)
	return d.rows[rowIndex].row
}

// applyLeafWithDeferredRows is applyLeaf for a metadata leaf and a memtable with deferred metadata.
func (p *part) applyLeafWithDeferredRows(ctx context.Context, s *scratch, selection *rowSet, leaf *filter.Filter) error {
	matches := makeBitmap(s, selection.rowCount)
	mark := s.markAllocations()
	otherRows := selection.cloneRows(s)
	for _, group := range p.memtable.extractDeferredRows(s, &otherRows, segment.ColumnMetadata) {
		if err := p.memtable.markDeferredMatches(ctx, s, &group, leaf, matches); err != nil {
			return err
		}
	}
	if err := p.applyLeaf(ctx, s, &otherRows, leaf); err != nil {
		return err
	}
	otherRows.markRows(s, matches)
	s.freeAllocations(mark)
	selection.intersectBitmap(s, matches, false)
	return nil
}

// markDeferredMatches sets the bit in matches of each row of group that matches a metadata leaf. A row's patches
// decide if they have the key of leaf, and its source row decides otherwise.
func (m *memtable) markDeferredMatches(ctx context.Context, outer *scratch, group *deferredRows, leaf *filter.Filter, matches []uint64) error {
	s := acquireScratch() // applyFilter would release the plan in outer.
	defer s.releaseScratch()
	s.meter = outer.meter
	source, sourceMatches := group.selectSourceRows(s)
	if err := source.applyFilter(ctx, s, sourceMatches, leaf); err != nil {
		return err
	}
	sourceMatches.convertToBitmap(s)
	keys := map[string]bool{string(leaf.Key): true}
	for _, deferred := range group.rows {
		isMatch, patches := hasBit(sourceMatches.bitmap, deferred.sourceRow), m.findLargeValue(deferred.row, segment.ColumnMetadata).patches
		if err := s.meter.Charge(operandCost + time.Duration(sumPatchBytes(patches))*stepCost); err != nil {
			return err
		}
		if slices.ContainsFunc(patches, func(patch record.Metadata) bool { return patch.FindValue(leaf.Key) != nil }) {
			isMatch = leaf.MatchMetered(s.meter, record.PatchedMetadata{Patches: patches}.EncodeFields(keys), nil)
		}
		if isMatch {
			matches[deferred.row/64] |= 1 << (deferred.row % 64)
		}
	}
	return s.meter.GetError()
}

func sumPatchBytes(patches []record.Metadata) (byteCount int) {
	for _, patch := range patches {
		byteCount += len(patch)
	}
	return byteCount
}

// measureFetchedMetadata is getMetadataSize that is exact for deferred metadata too, which must have been fetched.
func (p *part) measureFetchedMetadata(row uint32) int {
	if value := p.findDeferredValue(row, segment.ColumnMetadata); value.needsFetch {
		_, sizeBytes := value.getMetadata().AddPatch(nil)
		return sizeBytes
	}
	return p.getMetadataSize(row)
}
