// Package slab stores millions of short byte strings in a few large allocations, and names them by handles
// without pointers. The garbage collector's work then does not grow with their number (journal/decisions/many-collections-memory.md).
package slab

import "bytes"

const (
	chunkBytes = 64 << 10
	// Slots are multiples of alignmentBytes. A string longer than maxSlotBytes gets a chunk of its own.
	alignmentBytes = 8
	maxSlotBytes   = 1024
)

// Handle names a stored string. The zero value is the empty string.
type Handle struct {
	// chunkNumber is the index of the chunk plus one. length is zero if the string is the whole chunk.
	chunkNumber      uint32
	position, length uint16
}

// Store is an allocator with a free list per slot size. The zero value is empty. Only GetBytes may run concurrently.
type Store struct {
	chunks           [][]byte
	freeChunkNumbers []uint32
	freeSlots        [maxSlotBytes/alignmentBytes + 1][]Handle
	// The chunk numbered openChunkNumber has unused space from openPosition on.
	openChunkNumber uint32
	openPosition    int
}

func getSizeClass(length int) int { return (length + alignmentBytes - 1) / alignmentBytes }

func (s *Store) addChunk(chunk []byte) (chunkNumber uint32) {
	if last := len(s.freeChunkNumbers) - 1; last >= 0 {
		chunkNumber, s.freeChunkNumbers = s.freeChunkNumbers[last], s.freeChunkNumbers[:last]
		s.chunks[chunkNumber-1] = chunk
		return chunkNumber
	}
	s.chunks = append(s.chunks, chunk)
	return uint32(len(s.chunks))
}

func (s *Store) allocateSlot(sizeClass int) (slot Handle) {
	if free := s.freeSlots[sizeClass]; len(free) > 0 {
		s.freeSlots[sizeClass] = free[:len(free)-1]
		return free[len(free)-1]
	}
	if s.openChunkNumber == 0 || s.openPosition+sizeClass*alignmentBytes > chunkBytes {
		s.openChunkNumber, s.openPosition = s.addChunk(make([]byte, chunkBytes)), 0
	}
	slot = Handle{chunkNumber: s.openChunkNumber, position: uint16(s.openPosition)}
	s.openPosition += sizeClass * alignmentBytes
	return slot
}

// AddBytes stores a copy of data.
func (s *Store) AddBytes(data []byte) Handle {
	if len(data) == 0 {
		return Handle{}
	}
	if len(data) > maxSlotBytes {
		return Handle{chunkNumber: s.addChunk(bytes.Clone(data))}
	}
	handle := s.allocateSlot(getSizeClass(len(data)))
	handle.length = uint16(len(data))
	copy(s.GetBytes(handle), data)
	return handle
}

// GetBytes returns the stored string, which is valid until RemoveBytes.
func (s *Store) GetBytes(handle Handle) []byte {
	switch {
	case handle.chunkNumber == 0:
		return nil
	case handle.length == 0:
		return s.chunks[handle.chunkNumber-1]
	default:
		return s.chunks[handle.chunkNumber-1][handle.position:][:handle.length:handle.length]
	}
}

// RemoveBytes frees a string. handle must not be used again.
func (s *Store) RemoveBytes(handle Handle) {
	switch {
	case handle.chunkNumber == 0:
	case handle.length == 0:
		s.chunks[handle.chunkNumber-1], s.freeChunkNumbers = nil, append(s.freeChunkNumbers, handle.chunkNumber)
	default:
		clear(s.GetBytes(handle))
		sizeClass := getSizeClass(int(handle.length))
		s.freeSlots[sizeClass] = append(s.freeSlots[sizeClass], handle)
	}
}
