package table

import (
	"math"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A value of minLargeValueBytes or more lies outside its memtable's arena, and a merge that inherits it shares it. The
// memory of an update is therefore its own size plus a bounded amount per row. See journal/decisions/record-growth.md.
const minLargeValueBytes = 1 << 10

// largeValue is one value of one memtable row.
type largeValue struct {
	row, sourceRow uint32
	column         segment.Column
	// data is immutable. It is nil for a deferred value, and may be nil once no read can see the row.
	data []byte
	// source is set for a deferred value, which is that of its sourceRow. It is a segment of every version that has
	// this element.
	source *openSegment
	// patches are the operands that every read merges into the metadata.
	patches []record.Metadata
}

// missingValue is the result of findLargeValue for a row without one. It is read-only.
var missingValue largeValue

var inheritableColumns = [...]segment.Column{
	segment.ColumnVector, segment.ColumnDocument, segment.ColumnURI, segment.ColumnMetadata,
}

// inheritance names the values that a new row shares with an existing one. The zero value names none.
type inheritance struct {
	part    *part
	row     uint32
	columns segment.Columns
	// sizes is indexed by column, and holds values of memtableRow.valueSizes.
	sizes [len(inheritableColumns)]int32
	// metadata is that of the new row, if columns has it. A deferred one has no Base.
	metadata record.PatchedMetadata
}

func (i *inheritance) shareColumn(column segment.Column, sizeBytes int) {
	i.columns |= column.GetMask()
	i.sizes[column] = int32(min(max(minLargeValueBytes, sizeBytes), math.MaxInt32))
}

// addPatch sets i.metadata to current after a merge of patch, and returns its size, which disregards a deferred Base.
func (i *inheritance) addPatch(v *version, current record.PatchedMetadata, patch record.Metadata) (sizeBytes int) {
	if v.isCompaction { // Its inputs outlive it.
		i.metadata, sizeBytes = current.AddSharedPatch(patch)
	} else {
		i.metadata, sizeBytes = current.AddPatch(patch)
	}
	return sizeBytes
}

// measureInheritedValues returns the size of the values of row that a merge of operand reads.
func (m *memtable) measureInheritedValues(row uint32, operand *record.Record, dimension int) (sizeBytes int) {
	columns := getInheritedColumns(operand)
	if columns.HasColumn(segment.ColumnVector) {
		sizeBytes = 4 * dimension
	}
	for index, column := range valueColumns {
		if columns.HasColumn(column) {
			sizeBytes += int(max(m.rows[row].valueSizes[index], 0))
		}
	}
	return sizeBytes
}

// inheritValues returns the values of a memtable's row that a merge of operand copies, and those that it shares.
func (p *part) inheritValues(row uint32, operand *record.Record, v *version) (record.Record, inheritance) {
	m, columns, inherited := p.memtable, getInheritedColumns(operand), inheritance{part: p, row: row}
	var current storedRow
	current.values[segment.ColumnID] = m.getValue(row, segment.ColumnID)
	if columns.HasColumn(segment.ColumnVector) && m.isDeferred(row, segment.ColumnVector) {
		inherited.shareColumn(segment.ColumnVector, 0)
	} else if columns.HasColumn(segment.ColumnVector) {
		current.values[segment.ColumnVector] = m.getValue(row, segment.ColumnVector)
	}
	for index, column := range valueColumns {
		switch size := int(m.rows[row].valueSizes[index]); {
		case !columns.HasColumn(column):
		case size < minLargeValueBytes:
			current.values[column] = m.getValue(row, column)
		case column != segment.ColumnMetadata:
			inherited.shareColumn(column, size)
		default:
			value := m.findLargeValue(row, column)
			current.values[column] = inherited.inheritLargeMetadata(v, value, size, operand.Metadata)
		}
	}
	return current.getRecord(), inherited
}

// inheritLargeMetadata shares value, or returns a copy with patch if that replaces most of it.
func (i *inheritance) inheritLargeMetadata(
	v *version, value *largeValue, size int, patch record.Metadata,
) record.Metadata {
	mergedSize := i.addPatch(v, record.PatchedMetadata{Base: value.data, Patches: value.patches}, patch)
	if value.source != nil {
		mergedSize = size - sumPatchBytes(value.patches) + sumPatchBytes(i.metadata.Patches)
	} else if mergedSize-len(patch) < minLargeValueBytes {
		return i.metadata.EncodeFields(nil) // A second merge of patch changes nothing.
	}
	i.shareColumn(segment.ColumnMetadata, mergedSize)
	return nil
}

// encodeMetadata returns nil if metadata has no field. It copies metadata that has patches.
func encodeMetadata(metadata record.PatchedMetadata) record.Metadata {
	if metadata.Patches == nil {
		return metadata.Base
	}
	if encoded := metadata.EncodeFields(nil); len(encoded) > 0 {
		return encoded
	}
	return nil
}

// measurePatchedMetadata returns the length of the result of encodeMetadata, or -1 for nil.
func measurePatchedMetadata(metadata record.PatchedMetadata) int {
	if sizeBytes := metadata.GetSize(); sizeBytes > 0 {
		return sizeBytes
	}
	return -1
}

// measureMetadata is measurePatchedMetadata for a row whose metadata is in memory.
func (m *memtable) measureMetadata(row uint32) int {
	if m.isDeferred(row, segment.ColumnMetadata) {
		return measurePatchedMetadata(m.getMetadata(row))
	}
	return int(m.rows[row].valueSizes[0])
}

// getMetadata needs metadata that is in memory.
func (m *memtable) getMetadata(row uint32) record.PatchedMetadata {
	return record.PatchedMetadata{Base: m.getValue(row, segment.ColumnMetadata), Patches: m.getPatches(row)}
}

func (m *memtable) getPatches(row uint32) []record.Metadata {
	if m.rows[row].valueSizes[0] < minLargeValueBytes {
		return nil
	}
	return m.findLargeValue(row, segment.ColumnMetadata).patches
}

// findLargeValue returns a read-only value, which is zero if the row has no large value in column.
func (m *memtable) findLargeValue(row uint32, column segment.Column) *largeValue {
	if int(row) >= len(m.largeValueStarts) {
		return &missingValue
	}
	for index := int(m.largeValueStarts[row]); index < len(m.largeValues) && m.largeValues[index].row == row; index++ {
		if m.largeValues[index].column == column {
			return &m.largeValues[index]
		}
	}
	return &missingValue
}

// getBytes returns a value that is in memory, without its patches.
func (v *largeValue) getBytes() []byte {
	if v.source != nil {
		return v.source.GetValue(v.sourceRow, v.column)
	}
	return slices.Clip(v.data)
}

// appendLargeValue adds a value of the next row: the one that inherited names, or else data.
func (m *memtable) appendLargeValue(column segment.Column, data []byte, inherited *inheritance) {
	var value largeValue
	switch isShared := inherited.columns.HasColumn(column); {
	case isShared && inherited.part.segment != nil:
		value.source, value.sourceRow = inherited.part.segment, inherited.row
	case isShared:
		value = *inherited.part.memtable.findLargeValue(inherited.row, column)
		if inherited.part.memtable != m {
			m.largeValueBytes += len(value.data)
		}
	case m.vectors == nil && column != segment.ColumnMetadata:
		value.data = data // The inputs of a compaction outlive it. Only metadata lies in a reused buffer.
	default:
		value.data, m.largeValueBytes = wire.AppendLarge(nil, data), m.largeValueBytes+len(data)
	}
	if column == segment.ColumnMetadata && inherited.columns.HasColumn(column) {
		for index, patch := range inherited.metadata.Patches {
			if inherited.part.memtable != m || index >= len(value.patches) || &patch[0] != &value.patches[index][0] {
				m.largeValueBytes += len(patch)
			}
		}
		value.patches = inherited.metadata.Patches
	}
	if value.source != nil {
		m.deferredColumns |= column.GetMask()
	}
	value.row, value.column = uint32(len(m.rows)), column
	for len(m.largeValueStarts) <= len(m.rows) {
		m.largeValueStarts = append(m.largeValueStarts, uint32(len(m.largeValues)))
	}
	m.largeValues = append(m.largeValues, value)
}

// appendVector adds the vector of the next row.
func (m *memtable) appendVector(values []float32, inherited *inheritance) {
	isDeferred := inherited.columns.HasColumn(segment.ColumnVector)
	if isDeferred {
		m.appendLargeValue(segment.ColumnVector, nil, inherited)
	}
	switch {
	case m.vectors == nil:
		m.borrowedVectors = append(m.borrowedVectors, values)
	case len(m.rows) < m.vectors.GetRowCount(): // A rewrite has taken over the vector.
	case isDeferred:
		m.vectors.AppendPlaceholder()
	default:
		m.vectors.Append(values)
	}
}
