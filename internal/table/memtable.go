package table

import (
	"bytes"
	"hash/maphash"
	"sort"
	"unsafe"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/filter"
	"github.com/nerola/logvec/internal/index"
	"github.com/nerola/logvec/internal/record"
	"github.com/nerola/logvec/internal/segment"
	"github.com/nerola/logvec/internal/wire"
)

const (
	// maxMemtableRowCount bounds the pause of rewriting one memtable, and the memory that a new manifest
	// cannot free at once.
	maxMemtableRowCount = 32768
	minArenaBlockSize   = 1 << 10
	maxArenaBlockSize   = 1 << 20
)

// memtable holds rows in memory, in ascending write offset. It is append-only: a copy of the struct is
// a snapshot, and the writer appends through its own copy.
type memtable struct {
	vectors *index.Set
	rows    []memtableRow
	// arena holds the ID, metadata, document and URI of each row, contiguously and in that order.
	arena                     [][]byte
	arenaSize, lastBlockBytes int
	// chains maps ID hashes and term hashes to rows.
	chains   hashChains
	termSeed maphash.Seed
}

type memtableRow struct {
	insertionOffset, writeOffset collection.Offset
	block, position              uint32
	idSize, metadataSize         uint32
	// documentSize and uriSize are -1 for an absent value.
	documentSize, uriSize int32
}

func newMemtable(space collection.Space, dimension int) *memtable {
	return &memtable{vectors: index.NewSet(space, dimension), termSeed: maphash.MakeSeed()}
}

// reserveRows sizes an empty memtable.
func (m *memtable) reserveRows(rowCount, entryCount int) {
	m.rows = make([]memtableRow, 0, rowCount+rowCount/4)
	m.chains.reserveEntries(entryCount + entryCount/4 + 1)
}

func getOptionalSize(value []byte) int32 {
	if value == nil {
		return -1
	}
	return int32(len(value))
}

// appendRow copies stored, whose ID has the given hash.
func (m *memtable) appendRow(stored *record.Record, hash uint64, insertionOffset, writeOffset collection.Offset) {
	size := len(stored.ID) + len(stored.Metadata) + len(stored.Document) + len(stored.URI)
	if len(m.arena) == 0 || m.lastBlockBytes+size > len(m.arena[len(m.arena)-1]) {
		blockSize := max(size, min(max(minArenaBlockSize, m.arenaSize/4), maxArenaBlockSize))
		m.arena = append(m.arena, make([]byte, blockSize))
		m.arenaSize, m.lastBlockBytes = m.arenaSize+blockSize, 0
	}
	block := m.arena[len(m.arena)-1]
	m.rows = append(m.rows, memtableRow{
		insertionOffset: insertionOffset, writeOffset: writeOffset,
		block: uint32(len(m.arena) - 1), position: uint32(m.lastBlockBytes),
		idSize: uint32(len(stored.ID)), metadataSize: uint32(len(stored.Metadata)),
		documentSize: getOptionalSize(stored.Document), uriSize: getOptionalSize(stored.URI),
	})
	for _, value := range [...][]byte{stored.ID, stored.Metadata, stored.Document, stored.URI} {
		m.lastBlockBytes += copy(block[m.lastBlockBytes:], value)
	}
	row := m.vectors.Append(stored.Vector)
	m.chains.insertRow(hash, row)
	for key, value := range stored.Metadata.IterateFields() {
		if value.GetType() != record.TypeArray {
			m.chains.insertRow(m.hashTerm(filter.KindEquals, key, value), row)
			continue
		}
		for element := range value.IterateElements() {
			m.chains.insertRow(m.hashTerm(filter.KindArrayContains, key, element), row)
		}
	}
}

// hashTerm hashes the predicate "key equals value" or "key contains value". Equal hashes are taken as
// equal terms, so that a filter reads no metadata: the seed is random and private, which leaves a
// probability of about 2^-64 per pair of terms.
func (m *memtable) hashTerm(kind filter.Kind, key []byte, value record.Value) uint64 {
	var buffer [16]byte
	if value.GetType() == record.TypeFloat {
		value = filter.AppendCanonicalValue(buffer[:0], value)
	}
	return maphash.Bytes(m.termSeed, key)*(0x9e3779b97f4a7c13+4*uint64(kind)) + maphash.Bytes(m.termSeed, value)
}

// GetValue has the contract of segment.Indexed.GetValue.
func (m *memtable) GetValue(row uint32, column segment.Column) []byte {
	if column == segment.ColumnVector {
		return wire.CastToBytes(m.vectors.GetVector(row))
	}
	stored := &m.rows[row]
	start, size := int(stored.position), int(stored.idSize)
	if column != segment.ColumnID {
		start, size = start+size, int(stored.metadataSize)
		if column != segment.ColumnMetadata {
			start, size = start+size, int(stored.documentSize)
			if column != segment.ColumnDocument {
				start, size = start+max(size, 0), int(stored.uriSize)
			}
		} else if size == 0 {
			return nil
		}
	}
	if size < 0 {
		return nil
	}
	return m.arena[stored.block][start : start+size : start+size]
}

// findRow returns the newest row of id below rowCount.
func (m *memtable) findRow(hash uint64, id []byte, rowCount int) (uint32, bool) {
	for row := range m.chains.iterateRows(hash, rowCount) {
		if bytes.Equal(m.GetValue(row, segment.ColumnID), id) {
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
		24*cap(m.arena)+m.arenaSize+m.chains.getMemoryBytes())
}
