package table

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A value of minLargeValueBytes or more lies outside its memtable's arena. A merge that inherits it shares it, and so
// does one that inherits a wide vector from a segment. The memory of an update is therefore its own size plus a bounded
// amount per row. See journal/record-growth.md.
const minLargeValueBytes = 1 << 10

// largeValue is one value of one memtable row.
type largeValue struct {
	row    uint32
	column segment.Column
	// data is immutable. It may be nil once no read can see the row.
	data []byte
	// patch, if not nil, is the operand that every read merges into the metadata in data.
	patch record.Metadata
	// source is the segment that data aliases, or nil for the heap. It is a segment of every version that has this element.
	source *openSegment
}

// inheritance names the values that a new row takes from an existing one. The zero value names none.
type inheritance struct {
	part    *part
	row     uint32
	columns segment.Columns
	// patch is the change to the inherited metadata, or nil.
	patch record.Metadata
}

// inheritValues returns what merged, the result of operand, can share with row.
func (p *part) inheritValues(row uint32, operand, merged *record.Record) inheritance {
	if len(merged.Metadata)-len(operand.Metadata) < minLargeValueBytes {
		return inheritance{part: p, row: row, columns: getInheritedColumns(operand) &^ segment.ColumnMetadata.GetMask()}
	}
	return inheritance{p, row, getInheritedColumns(operand), operand.Metadata}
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

func (v largeValue) getBytes() []byte {
	v.reverifyData()
	if v.patch == nil {
		return slices.Clip(v.data)
	}
	return record.MergeRecord(&record.Record{Metadata: v.data}, &record.Record{Metadata: v.patch}, nil).Metadata
}

func (i *inheritance) findLargeValue(column segment.Column) largeValue {
	switch {
	case !i.columns.HasColumn(column):
		return largeValue{}
	case i.part.segment != nil:
		return largeValue{data: i.part.getValue(i.row, column), source: i.part.segment}
	default:
		return i.part.memtable.findLargeValue(i.row, column)
	}
}

// appendLargeValue adds a value of the next row.
func (m *memtable) appendLargeValue(column segment.Column, data []byte, inherited inheritance) {
	value := inherited.findLargeValue(column)
	switch {
	case value.data == nil && m.vectors == nil && column != segment.ColumnMetadata:
		value.data = data // The inputs of a compaction outlive it. Only metadata lies in a reused buffer.
	case value.data == nil:
		value.data, m.largeValueBytes = wire.AppendLarge(nil, data), m.largeValueBytes+len(data)
	case value.source == nil && inherited.part.memtable != m:
		m.largeValueBytes += len(value.data)
	}
	if column == segment.ColumnMetadata && inherited.patch != nil {
		value.patch = record.CombineOperands([]*record.Record{{Metadata: value.patch}, {Metadata: inherited.patch}}).Metadata
	}
	value.row, value.column, m.largeValueBytes = uint32(len(m.rows)), column, m.largeValueBytes+len(value.patch)
	m.largeValues = append(m.largeValues, value)
}

// appendVector adds the vector of the next row.
func (m *memtable) appendVector(values []float32, inherited inheritance) {
	if m.vectors == nil {
		m.borrowedVectors = append(m.borrowedVectors, values)
		return
	}
	if len(m.rows) < m.vectors.GetRowCount() {
		return // A rewrite has taken over the vector.
	}
	if m.vectors.CanAliasRows() {
		if value := inherited.findLargeValue(segment.ColumnVector); value.source != nil {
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
	for _, value := range m.largeValues {
		if !isIncluded(value.row) {
			continue
		}
		if byteCount += len(value.patch); value.source == nil && value.data != nil && !isCounted[&value.data[0]] {
			isCounted[&value.data[0]], byteCount = true, byteCount+len(value.data)
		}
	}
	return byteCount
}

// rebindLargeValues moves the values that alias a replaced segment to the present segments. Those have the same value:
// it was inherited up to a write that they do not cover, so no operation that they cover has changed it, except in the keys
// that its patch replaces.
func (v *version) rebindLargeValues(ctx context.Context) error {
	isStale := func(value largeValue) bool {
		return value.source != nil && !slices.ContainsFunc(v.getSegmentParts(), func(p part) bool { return p.segment == value.source })
	}
	var requests []segment.RowRequest
	var rebound []*largeValue
	var changedMemtables []*memtable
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
				value.data, value.source = nil, nil
			default:
				source, row, err := v.findSegmentRow(p.getValue(value.row, segment.ColumnID))
				if err != nil {
					return err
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
	// The Set encodes unreadable rows too.
	zeroVector := make([]float32, dimension)
	m.vectors = m.vectors.ForkSet()
	for _, value := range m.largeValues {
		switch {
		case value.column != segment.ColumnVector:
		case value.data == nil:
			m.vectors.MoveAlias(value.row, zeroVector)
		default:
			m.vectors.MoveAlias(value.row, wire.CastFromBytes[float32](value.data))
		}
	}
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
