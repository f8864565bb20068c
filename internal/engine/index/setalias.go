package index

import (
	"slices"
	"unsafe"
)

// CanAliasRows reports whether each row has its own chunk, which AppendAlias requires.
func (s *Set) CanAliasRows() bool { return s.chunkShift == 0 }

// AppendAlias is Append without the copy. values must stay valid and unchanged while the Set is used.
func (s *Set) AppendAlias(values []float32) uint32 {
	row := s.rowCount.Load()
	if chunkIndex := int(row - s.aliasedRowCount); chunkIndex == int(s.chunkCount.Load()) {
		s.reserveChunks(chunkIndex + 1)
		s.chunkCount.Add(1)
		s.aliasCount.Add(1)
	}
	s.MoveAlias(row, values)
	s.encodeRows(int(row), int(row)+1)
	s.rowCount.Store(row + 1)
	return row
}

// ForkSet returns a Set with the same rows, on which MoveAlias does not affect s. Nothing may be appended to s once
// something is appended to the result.
func (s *Set) ForkSet() *Set {
	forked := &Set{
		space: s.space, chunkShift: s.chunkShift, dimension: s.dimension, aliasedVectors: s.aliasedVectors, aliasedRowCount: s.aliasedRowCount, encoder: s.encoder,
	}
	storage := *s.storage.Load()
	storage.chunks = slices.Clone(storage.chunks)
	forked.storage.Store(&storage)
	forked.rowCount.Store(s.rowCount.Load())
	forked.chunkCount.Store(s.chunkCount.Load())
	forked.aliasCount.Store(s.aliasCount.Load())
	return forked
}

// MoveAlias makes a row from AppendAlias refer to values, and keeps its codes. No other goroutine may be able to read the row.
func (s *Set) MoveAlias(row uint32, values []float32) {
	s.storage.Load().chunks[row-s.aliasedRowCount] = unsafe.SliceData(values[:s.dimension])
}
