package table

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// The values that updates inherit from segments may exceed memory and the disk cache. A deferred value is therefore
// only a reference to a segment's row. Its memtable has neither key column cells nor vector codes for it, so filters
// and searches use the postings and the vector index of that segment. It stays deferred for as long as a row inherits
// it.

func (m *memtable) isDeferred(row uint32, column segment.Column) bool {
	return m.deferredColumns.HasColumn(column) && m.findLargeValue(row, column).source != nil
}

// deferredRows lists the deferred values of one memtable and one column that have the same source.
type deferredRows struct {
	source part
	// sourceRows is a bitmap.
	sourceRows rowSet
	// valueIndexes are indexes of memtable.largeValues.
	valueIndexes []uint32
}

// extractDeferredRows removes the rows with a deferred value in column from selection, and returns them by segment.
func (m *memtable) extractDeferredRows(s *scratch, selection *rowSet, column segment.Column) (groups []deferredRows) {
	if !m.deferredColumns.HasColumn(column) {
		return nil
	}
	selection.convertToBitmap(s)
	for valueIndex := range m.largeValues {
		value := &m.largeValues[valueIndex]
		if value.column != column || value.source == nil || int(value.row) >= selection.rowCount ||
			!hasBit(selection.bitmap, value.row) {
			continue
		}
		groupIndex := 0
		for groupIndex < len(groups) && groups[groupIndex].source.segment != value.source {
			groupIndex++
		}
		if groupIndex == len(groups) {
			rowCount := value.source.GetRowCount()
			groups = append(groups, deferredRows{
				source:     part{segment: value.source, rowCount: rowCount},
				sourceRows: rowSet{rowCount: rowCount, bitmap: makeBitmap(s, rowCount)},
			})
		}
		group := &groups[groupIndex]
		group.valueIndexes = append(group.valueIndexes, uint32(valueIndex))
		group.sourceRows.bitmap[value.sourceRow/64] |= 1 << (value.sourceRow % 64)
		selection.bitmap[value.row/64] &^= 1 << (value.row % 64)
	}
	return groups
}

// maxDeferredLeafCount is the number of leaves up to which a filter asks the sources of deferred metadata for each one.
// A source without postings reads all that metadata each time.
const maxDeferredLeafCount = 8

func countLeaves(node *filter.Filter) (leafCount int) {
	for _, child := range node.Children {
		leafCount += countLeaves(child)
	}
	return max(leafCount, 1)
}

// applyFilterWithDeferredRows is applyFilter that reads each deferred metadata value once.
func (p *part) applyFilterWithDeferredRows(
	ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter,
) error {
	deferred := selection.cloneRows(s)
	p.memtable.extractDeferredRows(s, selection, segment.ColumnMetadata)
	deferred.intersectBitmap(s, selection.bitmap, true)
	if err := p.matchRows(ctx, s, &deferred, node); err != nil {
		return err
	}
	if err := p.planAndApplyFilter(ctx, s, selection, node); err != nil {
		return err
	}
	selection.convertToBitmap(s)
	deferred.markRows(s, selection.bitmap)
	return nil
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
	// A default expiry time in a patch has no effect on a permanent source row.
	var permanentRows []uint64
	if record.IsExpiryKey(leaf.Key) {
		selection := group.sourceRows.cloneRows(outer)
		if err := group.source.applyFilter(ctx, s, &selection, filter.NewPermanent()); err != nil {
			return err
		}
		selection.convertToBitmap(s)
		permanentRows = slices.Clone(selection.bitmap)
	}
	sourceMatches := &group.sourceRows
	if err := group.source.applyFilter(ctx, s, sourceMatches, leaf); err != nil {
		return err
	}
	sourceMatches.convertToBitmap(s)
	for _, valueIndex := range group.valueIndexes {
		value := &m.largeValues[valueIndex]
		if err := s.meter.Charge(time.Duration(1+sumPatchBytes(value.patches)) * stepCost); err != nil {
			return err
		}
		isMatch := hasBit(sourceMatches.bitmap, value.sourceRow)
		metadata := record.PatchedMetadata{Patches: value.patches}
		if permanentRows != nil && hasBit(permanentRows, value.sourceRow) {
			metadata.Base = record.PermanentMetadata
		}
		if patched := metadata.FindPatchedValue(leaf.Key); patched != nil {
			isMatch = leaf.MatchValue(patched) // A null, which removes the key, matches like a missing key.
		}
		if isMatch {
			matches[value.row/64] |= 1 << (value.row % 64)
		}
	}
	return nil
}

func sumPatchBytes(patches []record.Metadata) (byteCount int) {
	for _, patch := range patches {
		byteCount += len(patch)
	}
	return byteCount
}

// rebindDeferredValues moves the deferred values of replaced segments to the present segments. Those have the same
// value: it was inherited up to a write that they do not cover, so no operation that they cover has changed it, except
// in the keys that its patches replace.
func (v *version) rebindDeferredValues() error {
	isStale := func(value largeValue) bool {
		isSource := func(p part) bool { return p.segment == value.source }
		return value.source != nil && !slices.ContainsFunc(v.getSegmentParts(), isSource)
	}
	for partIndex := v.segmentCount; partIndex < len(v.parts); partIndex++ {
		p := &v.parts[partIndex]
		if !slices.ContainsFunc(p.memtable.largeValues, isStale) {
			continue
		}
		copied, isReadable := *p.memtable, p.getReadablePredicate()
		p.memtable, copied.largeValues = &copied, slices.Clone(copied.largeValues)
		copied.termIndexes = copied.termIndexes.forkCache()
		for index := range copied.largeValues {
			var err error
			switch value := &copied.largeValues[index]; {
			case !isStale(*value):
			case isReadable(value.row):
				value.source, value.sourceRow, err = v.findSegmentRow(copied.getValue(value.row, segment.ColumnID))
			default:
				value.source = nil
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// findSegmentRow returns the newest row of id in the segments, live or dead.
func (v *version) findSegmentRow(id []byte) (*openSegment, uint32, error) {
	for _, p := range slices.Backward(v.getSegmentParts()) {
		if row, isFound := p.segment.FindRow(collection.HashRecordID(id), id); isFound {
			return p.segment, row, nil
		}
	}
	return nil, 0, errcode.Errorf(errcode.Corruption,
		"no segment has id=%q, from which a later write inherits a value", id)
}
