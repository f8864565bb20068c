package index

import "unsafe"

// AppendPlaceholder appends a zero vector, for a row that the caller excludes from every search. Placeholders share
// their memory if each row has its own chunk, which holds above 1,024 dimensions.
func (s *Set) AppendPlaceholder() {
	if s.zeroVector == nil {
		s.zeroVector = unsafe.SliceData(make([]float32, s.dimension))
	}
	if s.chunkShift > 0 {
		s.Append(unsafe.Slice(s.zeroVector, s.dimension))
		return
	}
	row := s.rowCount.Load()
	chunkIndex := s.getChunkIndex(s.assignSlot(row))
	if chunkIndex == s.chunkCount {
		s.reserveChunks(s.chunkCount + 1)
		s.chunkCount++
	}
	s.hasAliases = true
	s.storage.Load().chunks[chunkIndex] = s.zeroVector
	s.publishRows(row, row+1)
}
