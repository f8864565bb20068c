package table

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/collection"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// A value of minLargeValueBytes or more lies outside its memtable's arena. A merge that inherits it shares it, so a small
// update of a large record copies neither its document nor its URI. See journal/record-growth.md.
const minLargeValueBytes = 4 << 10

// largeValue is one value of one memtable row.
type largeValue struct {
	row    uint32
	column segment.Column
	// data is immutable. It may be nil once no read can see the row.
	data []byte
	// source is the segment that data aliases, or nil for the heap. It is a segment of every version that has this element.
	source *openSegment
}

// inheritance names the values that a new row takes unchanged from an existing one. The zero value names none.
type inheritance struct {
	part    *part
	row     uint32
	columns segment.Columns
}

func (m *memtable) findLargeValue(row uint32, column segment.Column) *largeValue {
	index, _ := slices.BinarySearchFunc(m.largeValues, row, func(value largeValue, row uint32) int { return cmp.Compare(value.row, row) })
	for m.largeValues[index].column != column {
		index++
	}
	return &m.largeValues[index]
}

// appendLargeValue adds a value of the next row.
func (m *memtable) appendLargeValue(column segment.Column, data []byte, inherited inheritance) {
	value := largeValue{row: uint32(len(m.rows)), column: column}
	switch origin := inherited.part; {
	case !inherited.columns.HasColumn(column):
		value.data, m.largeValueBytes = bytes.Clone(data), m.largeValueBytes+len(data)
	case origin.segment != nil:
		value.data, value.source = origin.getValue(inherited.row, column), origin.segment
	default:
		shared := origin.memtable.findLargeValue(inherited.row, column)
		if value.data, value.source = shared.data, shared.source; origin.memtable != m && shared.source == nil {
			m.largeValueBytes += len(data)
		}
	}
	m.largeValues = append(m.largeValues, value)
}

// sumLargeValueBytes returns the heap size of the distinct large values of the rows for which isIncluded is true.
func (m *memtable) sumLargeValueBytes(isIncluded func(row uint32) bool) (byteCount int) {
	isCounted := map[*byte]bool{}
	for _, value := range m.largeValues {
		if value.source == nil && value.data != nil && isIncluded(value.row) && !isCounted[&value.data[0]] {
			isCounted[&value.data[0]], byteCount = true, byteCount+len(value.data)
		}
	}
	return byteCount
}

// rebindLargeValues moves the values that alias a replaced segment to the present segments. Those have the same value:
// it was inherited up to a write that they do not cover, so no operation that they cover has changed it.
func (v *version) rebindLargeValues(ctx context.Context) error {
	isStale := func(value largeValue) bool {
		return value.source != nil && !slices.ContainsFunc(v.getSegmentParts(), func(p part) bool { return p.segment == value.source })
	}
	var requests []segment.RowRequest
	var rebound []*largeValue
	for partIndex := v.segmentCount; partIndex < len(v.parts); partIndex++ {
		p := &v.parts[partIndex]
		if !slices.ContainsFunc(p.memtable.largeValues, isStale) {
			continue
		}
		copied, isReadable := *p.memtable, p.getReadablePredicate()
		p.memtable, copied.largeValues = &copied, slices.Clone(copied.largeValues)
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
	return nil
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
