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
	if slot := s.assignSlot(row); s.getChunkIndex(slot) == s.chunkCount {
		s.reserveChunks(s.chunkCount + 1)
		s.chunkCount++
	}
	s.hasAliases = true
	s.MoveAlias(row, values)
	s.publishRows(row, row+1)
	return row
}

// ForkSet returns a Set with the same rows, on which MoveAlias does not affect s. Only one of the two may be changed afterwards.
func (s *Set) ForkSet() *Set {
	storage := *s.storage.Load()
	storage.chunks = slices.Clone(storage.chunks)
	forked := s.copySet(&storage)
	forked.rowCount.Store(s.rowCount.Load())
	return forked
}

// MoveAlias makes a row from AppendAlias refer to values, and keeps its codes. No other goroutine may be able to read the row.
func (s *Set) MoveAlias(row uint32, values []float32) {
	storage := s.storage.Load()
	storage.chunks[s.getChunkIndex(storage.getSlot(row))] = unsafe.SliceData(values[:s.dimension])
}
