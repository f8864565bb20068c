package index

import (
	"fmt"
	"math/bits"
	"sync/atomic"
	"unsafe"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// maxChunkBytes bounds the unused vector storage of a small Set.
	maxChunkBytes = 8 << 10
	// A larger Set allocates a sixteenth of its chunks at once, and at most maxAllocationChunkCount, because the
	// duration of a garbage collection follows the number of objects.
	allocationDivisor       = 16
	maxAllocationChunkCount = 128
)

// Set is an append-only list of vectors, for small collections and log tails. Each row's vector is in a slot,
// which a later row reuses after ReleaseRows.
//
// One goroutine at a time, the writer, may change a Set. GetVector, GetRowCount, GetMemorySize and Search may run
// concurrently with it. There is no delete: exclude rows through Part.AllowedBitmap.
type Set struct {
	setLayout
	// Append stores rowCount last, so a storage loaded after it holds the vectors and codes of all its rows.
	rowCount atomic.Uint32
	// codedSlotCount is the number of byte records in use. It may be newer than a storage loaded earlier.
	codedSlotCount atomic.Uint32
	// ownedChunkCount excludes the chunks that AppendPlaceholder added.
	ownedChunkCount atomic.Int32
	storage         atomic.Pointer[setStorage]
	setWriter
}

// setLayout is the constant part of a Set.
type setLayout struct {
	space      collection.Space
	chunkShift uint8 // a chunk holds 1<<chunkShift slots
	// aliasedVectors holds the first aliasedSlotCount slots; chunks hold the others.
	aliasedSlotCount uint32
	aliasedVectors   []float32
	dimension        int
}

// setWriter is the part of a Set that only its writer uses.
type setWriter struct {
	// encoder is nil while the Set has no tiles.
	encoder                      *rowEncoder
	expectedRowCount, chunkCount int
	// isApproximate is set by AllowApproximation.
	isApproximate bool
	// zeroVector is nil until AppendPlaceholder.
	zeroVector *float32
	slotAllocator
}

// setStorage holds the arrays of a Set. The slice headers are immutable once published; Append writes
// only elements that no published, unreleased row uses.
type setStorage struct {
	chunks []*float32
	// slots is indexed by row. It is nil while each row has the slot of its own number.
	slots []uint32
	// byteRecords is indexed by slot. It is non-nil from minByteCodedRowCount slots, until quantizer and tiles,
	// which are indexed by row, replace it.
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
	rowsPerChunk := countRowsPerChunk(dimension)
	s := &Set{setLayout: setLayout{space: space, dimension: dimension, aliasedVectors: vectors, chunkShift: uint8(bits.Len(uint(rowsPerChunk)) - 1)}}
	if len(vectors) > 0 {
		s.aliasedSlotCount = uint32(len(vectors) / dimension)
		s.slotCount, s.hasAliases = s.aliasedSlotCount, true
	}
	s.storage.Store(&setStorage{})
	s.publishRows(0, s.slotCount)
	return s
}

func countRowsPerChunk(dimension int) int { return max(1, maxChunkBytes/(4*max(dimension, 1))) }

// Append copies values into a new row and returns its number.
func (s *Set) Append(values []float32) uint32 {
	if len(values) != s.dimension {
		panic(fmt.Sprintf("index: append of length=%d to a set of dimension=%d", len(values), s.dimension))
	}
	row := s.rowCount.Load()
	if slot := s.assignSlot(row); s.getChunkIndex(slot) == s.chunkCount {
		s.allocateChunks()
	}
	copy(s.GetVector(row), values)
	s.publishRows(row, row+1)
	return row
}

// publishRows encodes the stored vectors of rows [startRow, endRow), and makes those rows readable.
func (s *Set) publishRows(startRow, endRow uint32) {
	switch {
	case endRow >= MinIndexedRowCount || s.isApproximate && endRow >= minApproximateRowCount:
		s.encodeTiles(int(startRow), int(endRow))
	case s.slotCount >= minByteCodedRowCount && s.dimension >= minByteCodedDimension:
		s.encodeByteRecords(startRow, endRow)
	}
	s.rowCount.Store(endRow)
}

// AllowApproximation gives the Set 1-bit codes from minApproximateRowCount rows on. It is for a part of a large
// collection, whose int8 codes would cost every query twenty times as much per row as an Index.
func (s *Set) AllowApproximation() {
	s.isApproximate = true
	rowCount := s.rowCount.Load()
	s.publishRows(rowCount, rowCount)
}

// ExpectRows announces that the Set will soon have rowCount rows, so that it allocates them together.
func (s *Set) ExpectRows(rowCount int) { s.expectedRowCount = rowCount }

func (s *Set) getChunkIndex(slot uint32) int { return int((slot - s.aliasedSlotCount) >> s.chunkShift) }

func (s *Set) allocateChunks() {
	expectedChunkCount := (s.expectedRowCount - int(s.aliasedSlotCount) + 1<<s.chunkShift - 1) >> s.chunkShift
	count := min(max(1, s.chunkCount/allocationDivisor, expectedChunkCount-s.chunkCount), maxAllocationChunkCount)
	if s.hasAliases && s.chunkShift == 0 {
		count = 1 // The next rows may be aliases too.
	}
	storage, chunkLength := s.reserveChunks(s.chunkCount+count), s.dimension<<s.chunkShift
	values := make([]float32, count*chunkLength)
	for index := range count {
		storage.chunks[s.chunkCount+index] = unsafe.SliceData(values[index*chunkLength:])
	}
	s.chunkCount += count
	s.ownedChunkCount.Add(int32(count))
}

// reserveChunks returns the storage, with room for chunkCount chunks.
func (s *Set) reserveChunks(chunkCount int) *setStorage {
	storage := s.storage.Load()
	if chunkCount > len(storage.chunks) {
		grown := *storage
		grown.chunks = make([]*float32, max(4, 2*s.chunkCount, chunkCount))
		copy(grown.chunks, storage.chunks)
		storage = &grown
		s.storage.Store(storage)
	}
	return storage
}

// GetVector returns the vector of row, bit for bit. The result is read-only, and valid until the row is released.
func (s *Set) GetVector(row uint32) []float32 {
	storage := s.storage.Load()
	vectors, slot := s.aliasedVectors, storage.getSlot(row)
	if slot >= s.aliasedSlotCount {
		vectors = unsafe.Slice(storage.chunks[s.getChunkIndex(slot)], s.dimension<<s.chunkShift)
		slot = (slot - s.aliasedSlotCount) & (1<<s.chunkShift - 1)
	}
	start := int(slot) * s.dimension
	return vectors[start : start+s.dimension : start+s.dimension]
}

// GetRowCount returns the number of rows.
func (s *Set) GetRowCount() int { return int(s.rowCount.Load()) }

// GetMemorySize returns the heap bytes that the Set references, aliased vectors included.
func (s *Set) GetMemorySize() int64 {
	chunkCount := int(s.ownedChunkCount.Load())
	storage := s.storage.Load()
	size := int(unsafe.Sizeof(*s)+unsafe.Sizeof(*storage)) + 8*len(storage.chunks) + 4*len(storage.slots)
	size += 4 * (len(s.aliasedVectors) + chunkCount*s.dimension<<s.chunkShift)
	size += len(storage.byteRecords)
	if q := storage.quantizer; q != nil {
		tile := &storage.tiles[0]
		size += q.getMemorySize() + len(storage.tiles)*(len(tile.blocks)+len(tile.records)+4*len(tile.centroid))
	}
	return int64(size)
}

// copySet returns a Set with the state of s, but with storage and without published rows.
func (s *Set) copySet(storage *setStorage) *Set {
	copied := &Set{setLayout: s.setLayout, setWriter: s.setWriter}
	copied.storage.Store(storage)
	copied.ownedChunkCount.Store(s.ownedChunkCount.Load())
	copied.codedSlotCount.Store(s.codedSlotCount.Load())
	return copied
}
