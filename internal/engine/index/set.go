package index

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/collection"
)

const (
	// maxChunkBytes bounds the unused vector storage of a small Set.
	maxChunkBytes = 8 << 10
	// A larger Set allocates an eighth of its chunks at once, and at most maxAllocationChunkCount, because the
	// duration of a garbage collection follows the number of objects.
	allocationDivisor       = 8
	maxAllocationChunkCount = 128
)

// Set is an append-only vector set, for small collections and log tails.
//
// One goroutine at a time may call Append. Every other method, and Search, may run concurrently with
// it. There is no delete: exclude rows through Part.AllowedBitmap.
type Set struct {
	space      collection.Space
	chunkShift uint8 // a chunk holds 1<<chunkShift rows
	dimension  int
	// aliasedVectors holds the first aliasedRowCount rows; chunks hold the others.
	aliasedVectors  []float32
	aliasedRowCount uint32
	// Append stores rowCount last, so a storage loaded after it holds the vectors and codes of all its rows.
	rowCount atomic.Uint32
	storage  atomic.Pointer[setStorage]
	// encoder is used by Append only. It is nil below MinIndexedRowCount rows.
	encoder *rowEncoder
	// expectedRowCount is used by Append only.
	expectedRowCount int
	// chunkCount is the number of chunks. aliasCount of them come from AppendAlias.
	chunkCount, aliasCount atomic.Int32
}

// setStorage holds the arrays of a Set. The slice headers are immutable once published; Append writes
// only elements that belong to unpublished rows.
type setStorage struct {
	chunks []*float32
	// byteRecords is non-nil from minByteCodedRowCount rows, until quantizer and tiles replace it.
	byteRecords []byte
	quantizer   *quantizer
	tiles       []codeTile
}

// NewSet returns an empty Set.
func NewSet(space collection.Space, dimension int) *Set {
	return NewSetFromVectors(space, dimension, nil)
}

// NewSetFromVectors returns a Set whose first rows alias the row-major array vectors, which must
// stay valid and unchanged.
func NewSetFromVectors(space collection.Space, dimension int, vectors []float32) *Set {
	rowsPerChunk := max(1, maxChunkBytes/(4*max(dimension, 1)))
	s := &Set{space: space, dimension: dimension, aliasedVectors: vectors, chunkShift: uint8(bits.Len(uint(rowsPerChunk)) - 1)}
	if len(vectors) > 0 {
		s.aliasedRowCount = uint32(len(vectors) / dimension)
	}
	s.storage.Store(&setStorage{})
	s.encodeRows(0, int(s.aliasedRowCount))
	s.rowCount.Store(s.aliasedRowCount)
	return s
}

// Append copies values into a new row and returns its number.
func (s *Set) Append(values []float32) uint32 {
	if len(values) != s.dimension {
		panic(fmt.Sprintf("index: append of length=%d to a set of dimension=%d", len(values), s.dimension))
	}
	row := s.rowCount.Load()
	if chunkIndex := int((row - s.aliasedRowCount) >> s.chunkShift); chunkIndex == int(s.chunkCount.Load()) {
		s.allocateChunks(chunkIndex)
	}
	copy(s.GetVector(row), values)
	s.encodeRows(int(row), int(row)+1)
	s.rowCount.Store(row + 1)
	return row
}

// ExpectRows announces that the Set will soon have rowCount rows, so that it allocates them together.
// The caller is the one that calls Append.
func (s *Set) ExpectRows(rowCount int) { s.expectedRowCount = rowCount }

func (s *Set) allocateChunks(startIndex int) {
	expectedChunkCount := (s.expectedRowCount - int(s.aliasedRowCount) + 1<<s.chunkShift - 1) >> s.chunkShift
	count := min(max(1, startIndex/allocationDivisor, expectedChunkCount-startIndex), maxAllocationChunkCount)
	if s.aliasCount.Load() > 0 {
		count = 1 // The next rows may be aliases too.
	}
	endIndex, chunkLength := startIndex+count, s.dimension<<s.chunkShift
	storage := s.reserveChunks(endIndex)
	values := make([]float32, count*chunkLength)
	for index := range count {
		storage.chunks[startIndex+index] = unsafe.SliceData(values[index*chunkLength:])
	}
	s.chunkCount.Store(int32(endIndex))
}

// reserveChunks returns the storage, with room for chunkCount chunks.
func (s *Set) reserveChunks(chunkCount int) *setStorage {
	storage := s.storage.Load()
	if chunkCount > len(storage.chunks) {
		grown := *storage
		grown.chunks = make([]*float32, max(4, 2*int(s.chunkCount.Load()), chunkCount))
		copy(grown.chunks, storage.chunks)
		storage = &grown
		s.storage.Store(storage)
	}
	return storage
}

// GetVector returns the vector of row, bit for bit. The result is read-only and stays valid.
func (s *Set) GetVector(row uint32) []float32 {
	rows := s.aliasedVectors
	if row >= s.aliasedRowCount {
		row -= s.aliasedRowCount
		rows = unsafe.Slice(s.storage.Load().chunks[row>>s.chunkShift], s.dimension<<s.chunkShift)
		row &= 1<<s.chunkShift - 1
	}
	start := int(row) * s.dimension
	return rows[start : start+s.dimension : start+s.dimension]
}

// GetRowCount returns the number of rows.
func (s *Set) GetRowCount() int { return int(s.rowCount.Load()) }

// GetMemorySize returns the heap bytes that the Set references, aliased vectors included.
func (s *Set) GetMemorySize() int64 {
	chunkCount := int(s.chunkCount.Load() - s.aliasCount.Load())
	storage := s.storage.Load()
	size := int(unsafe.Sizeof(*s)+unsafe.Sizeof(*storage)) + 8*len(storage.chunks)
	size += 4 * (len(s.aliasedVectors) + chunkCount*s.dimension<<s.chunkShift)
	size += len(storage.byteRecords)
	if q := storage.quantizer; q != nil {
		tile := &storage.tiles[0]
		size += q.getMemorySize() + len(storage.tiles)*(len(tile.blocks)+len(tile.records)+4*len(tile.centroid))
	}
	return int64(size)
}
