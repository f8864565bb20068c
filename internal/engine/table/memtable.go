package table

import (
	"bytes"
	"hash/maphash"
	"sort"
	"time"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// maxMemtableRowCount bounds the memory that a new manifest covers but cannot free.
	maxMemtableRowCount = 32768
	minArenaBlockSize   = 1 << 10
	maxArenaBlockSize   = 1 << 20
)

// memtable holds rows in memory, in ascending write offset. It is append-only: a copy of the struct is
// a snapshot, and the writer appends through its own copy. Rows that were copied from segments come first, in any
// order: no read and no manifest distinguishes the offsets below the end of those segments.
type memtable struct {
	// vectors is nil if borrowedVectors holds the vectors instead.
	vectors         *index.Set
	borrowedVectors [][]float32
	rows            []memtableRow
	// arena holds the ID, metadata, document and URI of each row, contiguously and in that order, except large values.
	arena                     [][]byte
	arenaSize, lastBlockBytes int
	expectedRowCount          int
	creationTime              time.Time
	// largeValues is in ascending row order. largeValueBytes is its size on the heap.
	largeValues     []largeValue
	largeValueBytes int
	// largeValueStarts holds the number of large values before each row, up to the last row that has one.
	largeValueStarts []uint32
	// deferredColumns includes the column of each deferred value.
	deferredColumns segment.Columns
	// rows, ids and keyColumns have the same capacity.
	ids        idTable
	keyColumns keyColumns
	// termIndexes is filled by queries.
	termIndexes *termIndexCache
}

type memtableRow struct {
	insertionOffset, writeOffset collection.Offset
	block, position              uint32
	idSize                       uint32
	// valueSizes is parallel to valueColumns, and has -1 for an absent value. That of a deferred value is an
	// estimate of at least minLargeValueBytes.
	valueSizes [len(valueColumns)]int32
}

var valueColumns = [...]segment.Column{segment.ColumnMetadata, segment.ColumnDocument, segment.ColumnURI}

// getArenaSize returns the bytes that a value of size takes in the arena.
func getArenaSize(size int32) int {
	if size < 0 || size >= minLargeValueBytes {
		return 0
	}
	return int(size)
}

func (r *memtableRow) getArenaBytes() int {
	return int(r.idSize) + getArenaSize(r.valueSizes[0]) + getArenaSize(r.valueSizes[1]) + getArenaSize(r.valueSizes[2])
}

// newMemtable returns an empty memtable with room for about expectedRowCount rows.
func newMemtable(vectors *index.Set, expectedRowCount int) *memtable {
	m := &memtable{vectors: vectors, creationTime: time.Now(), keyColumns: keyColumns{seed: maphash.MakeSeed()}}
	m.termIndexes = new(termIndexCache)
	m.reserveRows(expectedRowCount)
	if m.expectedRowCount = expectedRowCount; vectors != nil {
		vectors.ExpectRows(expectedRowCount)
	}
	return m
}

// reserveRows makes room for rowCount rows and some growth.
func (m *memtable) reserveRows(rowCount int) {
	rowCapacity := min(rowCount+rowCount/2+8, maxMemtableRowCount)
	m.ids = m.ids.copyTable(len(m.rows), rowCapacity)
	m.keyColumns.resizeColumns(rowCapacity)
	m.rows = append(make([]memtableRow, 0, rowCapacity), m.rows...)
}

func getOptionalSize(value []byte) int32 {
	if value == nil {
		return -1
	}
	return int32(len(value))
}

// appendRow copies stored, except for the large values that it inherits.
func (m *memtable) appendRow(
	stored *record.Record, inherited *inheritance, insertionOffset, writeOffset collection.Offset,
) {
	values := [...][]byte{stored.Metadata, stored.Document, stored.URI}
	added := memtableRow{insertionOffset: insertionOffset, writeOffset: writeOffset, idSize: uint32(len(stored.ID))}
	for index, value := range values {
		added.valueSizes[index] = getOptionalSize(value)
		if column := valueColumns[index]; inherited.columns.HasColumn(column) {
			added.valueSizes[index] = inherited.sizes[column]
		}
	}
	if added.valueSizes[0] == 0 {
		added.valueSizes[0] = -1
	}
	size := added.getArenaBytes()
	if len(m.arena) == 0 || m.lastBlockBytes+size > len(m.arena[len(m.arena)-1]) {
		blockSize := max(size, min(max(minArenaBlockSize, m.arenaSize/8, min(size, minArenaBlockSize)*(m.expectedRowCount-len(m.rows))), maxArenaBlockSize))
		m.arena = append(m.arena, make([]byte, blockSize))
		m.arenaSize, m.lastBlockBytes = m.arenaSize+blockSize, 0
	}
	if len(m.rows) == cap(m.rows) {
		m.reserveRows(len(m.rows))
	}
	block := m.arena[len(m.arena)-1]
	added.block, added.position = uint32(len(m.arena)-1), uint32(m.lastBlockBytes)
	m.lastBlockBytes += copy(block[m.lastBlockBytes:], stored.ID)
	for index, value := range values {
		if added.valueSizes[index] >= minLargeValueBytes {
			m.appendLargeValue(valueColumns[index], value, inherited)
		} else {
			m.lastBlockBytes += copy(block[m.lastBlockBytes:], value)
		}
	}
	m.appendVector(stored.Vector, inherited)
	m.rows = append(m.rows, added)
	row := uint32(len(m.rows) - 1)
	m.ids.insertRow(maphash.Bytes(idSeed, stored.ID), row)
	switch {
	case m.isDeferred(row, segment.ColumnMetadata):
	case inherited.columns.HasColumn(segment.ColumnMetadata):
		m.keyColumns.setPatchedRow(row, inherited.metadata)
	default:
		m.keyColumns.setRow(row, stored.Metadata)
	}
}

// getValue implements part.getValue.
func (m *memtable) getValue(row uint32, column segment.Column) []byte {
	stored := &m.rows[row]
	switch {
	case column == segment.ColumnInsertionOffset:
		return wire.CastToBytes(unsafe.Slice(&stored.insertionOffset, 1))
	case column != segment.ColumnVector:
	case m.isDeferred(row, column):
		return m.findLargeValue(row, column).getBytes()
	case m.vectors == nil:
		return wire.CastToBytes(m.borrowedVectors[row])
	default:
		return wire.CastToBytes(m.vectors.GetVector(row))
	}
	start, size := int(stored.position), int(stored.idSize)
	if column != segment.ColumnID {
		index := 0
		for start += size; valueColumns[index] != column; index++ {
			start += getArenaSize(stored.valueSizes[index])
		}
		if size = int(stored.valueSizes[index]); size < 0 {
			return nil
		} else if size >= minLargeValueBytes {
			return m.findLargeValue(row, column).getBytes()
		}
	}
	return m.arena[stored.block][start : start+size : start+size]
}

// findRow returns the newest row of id below rowCount.
func (m *memtable) findRow(id []byte, rowCount int) (uint32, bool) {
	for row := range m.ids.iterateRows(maphash.Bytes(idSeed, id), rowCount) {
		if bytes.Equal(m.getValue(row, segment.ColumnID), id) {
			return row, true
		}
	}
	return 0, false
}

// countRowsBefore returns the number of rows written before offset.
func (m *memtable) countRowsBefore(offset collection.Offset) int {
	return sort.Search(len(m.rows), func(row int) bool { return m.rows[row].writeOffset >= offset })
}

func (m *memtable) getMemoryBytes() int64 {
	return m.vectors.GetMemorySize() + int64(int(unsafe.Sizeof(*m))+cap(m.rows)*int(unsafe.Sizeof(memtableRow{}))+
		24*cap(m.arena)+m.arenaSize+4*cap(m.largeValueStarts)+
		cap(m.largeValues)*int(unsafe.Sizeof(largeValue{}))+m.largeValueBytes+m.ids.getMemoryBytes()+m.keyColumns.getMemoryBytes())
}

// GetInsertionOffset implements index.InsertionOrder.
func (m *memtable) GetInsertionOffset(row uint32) collection.Offset {
	return m.rows[row].insertionOffset
}

// IsInInsertionOrder implements index.InsertionOrder. An overwrite appends a row with an earlier insertion offset.
func (m *memtable) IsInInsertionOrder() bool { return false }
