package table

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A value of minLargeValueBytes or more lies outside its memtable's arena. A merge that inherits it shares it, and so
// does one that inherits a wide vector from a segment. The memory of an update is therefore its own size plus a bounded
// amount per row. See journal/decisions/record-growth.md.
const minLargeValueBytes = 1 << 10

// largeValue is one value of one memtable row.
type largeValue struct {
	row    uint32
	column segment.Column
	// data is immutable. It may be nil once no read can see the row.
	data []byte
	// patches are the operands that every read merges into the metadata in data.
	patches []record.Metadata
	// source is the segment that data aliases, or nil for the heap. It is a segment of every version that has this element.
	source *openSegment
	// needsFetch is set for a deferred value, whose data is valid only after a fetch of sourceRow.
	needsFetch bool
	sourceRow  uint32
}

// textColumns are those that a merge inherits without reading them.
var textColumns = [...]segment.Column{segment.ColumnDocument, segment.ColumnURI}

var inheritableColumns = [...]segment.Column{segment.ColumnVector, segment.ColumnDocument, segment.ColumnURI, segment.ColumnMetadata}

// inheritance names the values that a new row takes from an existing one. The zero value names none.
type inheritance struct {
	part    *part
	row     uint32
	columns segment.Columns
	// metadata and metadataSize are those of the new row, if columns has the metadata.
	metadata     record.PatchedMetadata
	metadataSize int
	// isMetadataUnfetched is set if metadata lacks its Base. metadataSize is then an estimate, of at least minLargeValueBytes.
	isMetadataUnfetched bool
}

// getInheritedRecord is getRecord without the metadata. A deferred value, and a large document or URI of a memtable, give only their size.
func (p *part) getInheritedRecord(row uint32, columns segment.Columns) record.Record {
	getValue := func(column segment.Column) []byte {
		if !columns.HasColumn(column) {
			return nil
		}
		var data []byte
		if p.memtable != nil && column != segment.ColumnVector {
			data = p.memtable.findLargeValue(row, column).data
		} else {
			data = p.findDeferredValue(row, column).data
		}
		if data != nil {
			return data
		}
		return p.getValue(row, column)
	}
	stored := record.Record{ID: p.getValue(row, segment.ColumnID), Document: getValue(segment.ColumnDocument), URI: getValue(segment.ColumnURI)}
	if columns.HasColumn(segment.ColumnVector) {
		stored.Vector = wire.CastFromBytes[float32](getValue(segment.ColumnVector))
	}
	return stored
}

// measureInheritedValues returns the size of the values of row that a merge of operand reads.
func (p *part) measureInheritedValues(row uint32, operand *record.Record) int {
	current := p.getInheritedRecord(row, getInheritedColumns(operand)&^segment.ColumnMetadata.GetMask())
	return getInheritedSize(&current) + p.getMetadataSize(row)
}

// inheritValues returns the values of row that a merge of operand reads, and what the result can share with row.
// current omits shared metadata.
func (p *part) inheritValues(row uint32, operand *record.Record, v *version) (current record.Record, inherited inheritance) {
	inherited = inheritance{part: p, row: row, columns: getInheritedColumns(operand) &^ segment.ColumnMetadata.GetMask()}
	current = p.getInheritedRecord(row, inherited.columns)
	if p.getMetadataSize(row) < minLargeValueBytes {
		current.Metadata = p.getValue(row, segment.ColumnMetadata)
		return current, inherited
	}
	if value := p.findDeferredValue(row, segment.ColumnMetadata); value.needsFetch {
		inherited.metadata, _ = record.PatchedMetadata{Patches: value.patches}.AddPatch(operand.Metadata)
		inherited.metadataSize = min(max(minLargeValueBytes, len(value.data)+sumPatchBytes(inherited.metadata.Patches)), math.MaxInt32)
		inherited.columns, inherited.isMetadataUnfetched = inherited.columns|segment.ColumnMetadata.GetMask(), true
		return current, inherited
	}
	addPatch := record.PatchedMetadata.AddPatch
	if v.borrowsVectors {
		addPatch = record.PatchedMetadata.AddSharedPatch // The inputs of a compaction outlive it.
	}
	if v.omitsStreamedText && p.hasStreamedMetadata(row) {
		inherited.metadata, _ = addPatch(record.PatchedMetadata{Patches: p.getLargeMetadata(row).Patches}, operand.Metadata)
		inherited.metadataSize, inherited.isMetadataUnfetched = p.getMetadataSize(row), true
		inherited.columns |= segment.ColumnMetadata.GetMask()
		return current, inherited
	}
	inherited.metadata, inherited.metadataSize = addPatch(p.getLargeMetadata(row), operand.Metadata)
	if inherited.metadataSize-len(operand.Metadata) < minLargeValueBytes {
		current.Metadata = inherited.metadata.EncodeFields(nil) // A second merge of operand changes nothing.
	} else {
		inherited.columns |= segment.ColumnMetadata.GetMask()
	}
	return current, inherited
}

func (p *part) getMetadataSize(row uint32) int {
	if p.defersLargeValues {
		return len(p.segment.GetUnfetchedValue(row, segment.ColumnMetadata))
	}
	if p.memtable == nil {
		return len(p.getValue(row, segment.ColumnMetadata))
	}
	return int(max(p.memtable.rows[row].valueSizes[0], 0))
}

// getLargeMetadata returns metadata of at least minLargeValueBytes without copying it.
func (p *part) getLargeMetadata(row uint32) record.PatchedMetadata {
	if p.memtable == nil {
		return record.PatchedMetadata{Base: p.getValue(row, segment.ColumnMetadata)}
	}
	return p.memtable.findLargeValue(row, segment.ColumnMetadata).getMetadata()
}

// getFilteredMetadata returns at least the fields of row that node reads.
func (p *part) getFilteredMetadata(meter *overload.Meter, row uint32, node *filter.Filter) record.Metadata {
	if !node.NeedsMetadata() {
		return nil
	}
	if p.memtable != nil && p.getMetadataSize(row) > overload.SmallAllocationBytes {
		if metadata := p.getLargeMetadata(row); metadata.Patches != nil {
			_ = meter.Charge(time.Duration(p.getMetadataSize(row))) // The caller checks the Meter's error.
			keys := map[string]bool{}
			node.CollectKeys(keys)
			return metadata.EncodeFields(keys)
		}
	}
	return p.getValue(row, segment.ColumnMetadata)
}

// findLargeValue returns the zero value if the row has no large value in column.
func (m *memtable) findLargeValue(row uint32, column segment.Column) largeValue {
	index, _ := slices.BinarySearchFunc(m.largeValues, row, func(value largeValue, row uint32) int { return cmp.Compare(value.row, row) })
	for ; index < len(m.largeValues) && m.largeValues[index].row == row; index++ {
		if m.largeValues[index].column == column {
			return m.largeValues[index]
		}
	}
	return largeValue{}
}

func (v largeValue) reverifyData() {
	if v.source != nil {
		v.source.ReverifyValue(v.data)
	}
}

// reverifyVector verifies the vector of row if it aliases a segment.
func (m *memtable) reverifyVector(row uint32) {
	if len(m.largeValues) > 0 {
		m.findLargeValue(row, segment.ColumnVector).reverifyData()
	}
}

func (v largeValue) getMetadata() record.PatchedMetadata {
	v.reverifyData()
	return record.PatchedMetadata{Base: v.data, Patches: v.patches}
}

// reverifyVectors precedes an append, which may compute codes from the aliased vectors of earlier rows.
func (m *memtable) reverifyVectors() {
	startRow := m.vectors.GetEncodingStartRow()
	for index := len(m.largeValues) - 1; index >= 0 && m.largeValues[index].row >= startRow; index-- {
		if value := &m.largeValues[index]; value.column == segment.ColumnVector && !value.needsFetch {
			value.reverifyData()
		}
	}
}

func (v largeValue) getBytes() []byte {
	v.reverifyData()
	if v.patches == nil {
		return slices.Clip(v.data)
	}
	if encoded := v.getMetadata().EncodeFields(nil); len(encoded) > 0 {
		return encoded
	}
	return nil // The patches of deferred metadata have removed every key.
}

func (i *inheritance) findLargeValue(column segment.Column) largeValue {
	switch {
	case !i.columns.HasColumn(column):
		return largeValue{}
	case i.part.segment != nil:
		if value := i.part.findDeferredValue(i.row, column); value.needsFetch {
			return value
		}
		return largeValue{data: i.part.getValue(i.row, column), source: i.part.segment}
	default:
		return i.part.memtable.findLargeValue(i.row, column)
	}
}

// appendLargeValue adds a value of the next row.
func (m *memtable) appendLargeValue(column segment.Column, data []byte, inherited inheritance) {
	value := inherited.findLargeValue(column)
	switch {
	case value.needsFetch:
		m.deferredColumns |= column.GetMask()
	case value.data == nil && m.vectors == nil && column != segment.ColumnMetadata:
		value.data = data // The inputs of a compaction outlive it. Only metadata lies in a reused buffer.
	case value.data == nil:
		value.data, m.largeValueBytes = wire.AppendLarge(nil, data), m.largeValueBytes+len(data)
	case value.source == nil && inherited.part.memtable != m:
		m.largeValueBytes += len(value.data)
	}
	if column == segment.ColumnMetadata && inherited.columns.HasColumn(column) {
		for index, patch := range inherited.metadata.Patches {
			if inherited.part.memtable != m || index >= len(value.patches) || &patch[0] != &value.patches[index][0] {
				m.largeValueBytes += len(patch)
			}
		}
		value.patches = inherited.metadata.Patches
	}
	value.row, value.column = uint32(len(m.rows)), column
	m.largeValues = append(m.largeValues, value)
}

// appendVector adds the vector of the next row.
func (m *memtable) appendVector(values []float32, inherited inheritance) {
	if m.vectors == nil {
		m.borrowedVectors = append(m.borrowedVectors, values)
		return
	}
	if !m.vectors.CanAliasRows() && inherited.columns.HasColumn(segment.ColumnVector) {
		if value := inherited.part.findDeferredValue(inherited.row, segment.ColumnVector); value.needsFetch {
			m.appendLargeValue(segment.ColumnVector, value.data, inherited)
			values = m.getZeroVector(len(values))
		}
	}
	if len(m.rows) < m.vectors.GetRowCount() {
		return // A rewrite has taken over the vector.
	}
	if m.vectors.CanAliasRows() {
		m.reverifyVectors()
		if value := inherited.findLargeValue(segment.ColumnVector); value.source != nil {
			if value.needsFetch {
				values = m.getZeroVector(len(values))
				m.deferredColumns |= segment.ColumnVector.GetMask()
			}
			value.row, value.column = m.vectors.AppendAlias(values), segment.ColumnVector
			m.largeValues = append(m.largeValues, value)
			return
		}
	}
	m.vectors.Append(values)
}

// sumLargeValueBytes returns the heap size of the distinct large values of the rows for which isIncluded is true.
func (m *memtable) sumLargeValueBytes(isIncluded func(row uint32) bool) (byteCount int) {
	isCounted := map[*byte]bool{}
	countBytes := func(data []byte) {
		if data != nil && !isCounted[&data[0]] {
			isCounted[&data[0]], byteCount = true, byteCount+len(data)
		}
	}
	for _, value := range m.largeValues {
		if !isIncluded(value.row) {
			continue
		}
		if value.source == nil {
			countBytes(value.data)
		}
		for _, patch := range value.patches {
			countBytes(patch)
		}
	}
	return byteCount
}

// rebindLargeValues moves the values that alias a replaced segment to the present segments. Those have the same value:
// it was inherited up to a write that they do not cover, so no operation that they cover has changed it, except in the keys
// that its patch replaces. Documents and URIs become deferred. With defersAllColumns, so do the other values, and the
// large ones that later merges inherit.
func (v *version) rebindLargeValues(ctx context.Context, defersAllColumns bool) error {
	for partIndex := 0; defersAllColumns && partIndex < v.segmentCount; partIndex++ {
		if err := v.parts[partIndex].segment.FetchValueLocations(ctx); err != nil {
			return err
		}
		v.parts[partIndex].defersLargeValues = true
	}
	isStale := func(value largeValue) bool {
		return value.source != nil && !slices.ContainsFunc(v.getSegmentParts(), func(p part) bool { return p.segment == value.source })
	}
	var requests []segment.RowRequest
	var rebound []*largeValue
	var changedMemtables []*memtable
	hasLocations := map[*openSegment]bool{}
	for partIndex := v.segmentCount; partIndex < len(v.parts); partIndex++ {
		p := &v.parts[partIndex]
		if !slices.ContainsFunc(p.memtable.largeValues, isStale) {
			continue
		}
		copied, isReadable := *p.memtable, p.getReadablePredicate()
		p.memtable, copied.largeValues = &copied, slices.Clone(copied.largeValues)
		changedMemtables = append(changedMemtables, p.memtable)
		for index := range copied.largeValues {
			switch value := &copied.largeValues[index]; {
			case !isStale(*value):
			case !isReadable(value.row):
				value.data, value.source, value.needsFetch = nil, nil, false
			default:
				source, row, err := v.findSegmentRow(p.getValue(value.row, segment.ColumnID))
				if err != nil {
					return err
				}
				if defersAllColumns || slices.Contains(textColumns[:], value.column) {
					if !hasLocations[source] {
						if err := source.FetchValueLocations(ctx); err != nil {
							return err
						}
						hasLocations[source] = true
					}
					value.data, value.source, value.sourceRow, value.needsFetch = source.GetUnfetchedValue(row, value.column), source, row, true
					copied.deferredColumns |= value.column.GetMask()
					continue
				}
				value.source, rebound = source, append(rebound, value)
				requests = append(requests, segment.RowRequest{Segment: source.Indexed, Row: row, Columns: value.column.GetMask()})
			}
		}
	}
	if err := segment.FetchRows(ctx, requests); err != nil {
		return err
	}
	for index, value := range rebound {
		value.data = value.source.GetValue(requests[index].Row, value.column)
	}
	for _, changed := range changedMemtables {
		changed.rebindVectors(v.dimension)
	}
	return nil
}

// rebindVectors makes the aliased vectors those of largeValues. Earlier versions keep their Set.
func (m *memtable) rebindVectors(dimension int) {
	if m.vectors == nil || !m.vectors.CanAliasRows() {
		return
	}
	m.vectors = m.vectors.ForkSet()
	for _, value := range m.largeValues {
		switch {
		case value.column != segment.ColumnVector:
		case value.data == nil || value.needsFetch:
			m.vectors.MoveAlias(value.row, m.getZeroVector(dimension))
		default:
			m.vectors.MoveAlias(value.row, wire.CastFromBytes[float32](value.data))
		}
	}
}

// getZeroVector returns the placeholder for the vectors that are deferred or unreadable, because the Set encodes those too.
func (m *memtable) getZeroVector(dimension int) []float32 {
	if m.zeroVector == nil {
		m.zeroVector = make([]float32, dimension)
	}
	return m.zeroVector
}

// findSegmentRow returns the newest row of id in the segments, live or dead.
func (v *version) findSegmentRow(id []byte) (*openSegment, uint32, error) {
	for _, p := range slices.Backward(v.getSegmentParts()) {
		if row, isFound := p.segment.FindRow(collection.HashRecordID(id), id); isFound {
			return p.segment, row, nil
		}
	}
	return nil, 0, errcode.Errorf(errcode.Corruption, "no segment has id=%q, from which a later write inherits a value", id)
}
