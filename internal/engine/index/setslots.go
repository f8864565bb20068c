package index

import (
	"math/bits"
	"slices"
)

// slotAllocator lets a Set reuse the storage of dead rows, so that an overwrite allocates nothing and a rewrite
// copies no vector (journal/decisions/small-views.md).
//
// Invariant: each slot below slotCount belongs to exactly one unreleased row, or is in freeSlots or in retiredSlots.
type slotAllocator struct {
	slotCount uint32
	// hasAliases is set if some slots are memory of the caller. No further slot is then freed.
	hasAliases bool
	freeSlots  []uint32
	// retiredSlots belong to rows that SelectRows omitted. Readers of the earlier Set may still use them.
	retiredSlots []uint32
	releasedRows []uint64
}

func (s *setStorage) getSlot(row uint32) uint32 {
	if s.slots == nil {
		return row
	}
	return s.slots[row]
}

// getSlots returns the slots of rows, in buffer unless they equal rows.
func (s *setStorage) getSlots(rows, buffer []uint32) []uint32 {
	if s.slots == nil {
		return rows
	}
	for index, row := range rows {
		buffer[index] = s.slots[row]
	}
	return buffer[:len(rows)]
}

func getSlotTableLength(rowCount int) int { return rowCount + rowCount/2 + 8 }

// assignSlot gives the next row a free slot, or else a new one, whose chunk may not exist yet.
func (s *Set) assignSlot(row uint32) (slot uint32) {
	if last := len(s.freeSlots) - 1; last >= 0 {
		slot, s.freeSlots = s.freeSlots[last], s.freeSlots[:last]
	} else {
		slot = s.slotCount
		s.slotCount++
	}
	storage := s.storage.Load()
	if storage.slots == nil && slot == row {
		return slot
	}
	if int(row) >= len(storage.slots) {
		grown := *storage
		grown.slots = make([]uint32, getSlotTableLength(int(row)))
		for earlier := range row {
			grown.slots[earlier] = storage.getSlot(earlier)
		}
		storage = &grown
		s.storage.Store(storage)
	}
	storage.slots[row] = slot
	return slot
}

// ReleaseRows frees the slots of the rows in bitmap, whose first bit is row 64*firstWord, and of the rows that SelectRows
// omitted. No goroutine may read those rows again. A row may be released repeatedly.
func (s *Set) ReleaseRows(firstWord int, bitmap []uint64) {
	if s.hasAliases {
		return
	}
	s.freeSlots, s.retiredSlots = append(s.freeSlots, s.retiredSlots...), nil
	if missingCount := firstWord + len(bitmap) - len(s.releasedRows); missingCount > 0 {
		s.releasedRows = append(s.releasedRows, make([]uint64, missingCount)...)
	}
	storage, released := s.storage.Load(), s.releasedRows[firstWord:]
	for index, word := range bitmap {
		for added := word &^ released[index]; added != 0; added &= added - 1 {
			s.freeSlots = append(s.freeSlots, storage.getSlot(uint32(64*(firstWord+index)+bits.TrailingZeros64(added))))
		}
		released[index] |= word
	}
}

// GetSlotCount returns the number of vectors for which the Set has used storage. The caller is the writer.
func (s *Set) GetSlotCount() int { return int(s.slotCount) }

// SelectRows returns a Set of the given distinct, unreleased rows that takes over the storage of s, or nil if s has
// aliases. s stays readable, and must not be changed once the result is.
func (s *Set) SelectRows(rows []uint32) *Set {
	if s.hasAliases {
		return nil
	}
	storage, slots := s.storage.Load(), make([]uint32, getSlotTableLength(len(rows)))
	copy(slots, storage.getSlots(rows, slots))
	selected := s.copySet(&setStorage{chunks: storage.chunks, slots: slots, byteRecords: storage.byteRecords})
	selected.encoder, selected.slotAllocator = nil, slotAllocator{slotCount: s.slotCount, freeSlots: s.freeSlots}
	isAccounted := make([]bool, s.slotCount)
	for _, slot := range slices.Concat(slots[:len(rows)], s.freeSlots) {
		isAccounted[slot] = true
	}
	for slot := range s.slotCount {
		if !isAccounted[slot] {
			selected.retiredSlots = append(selected.retiredSlots, slot)
		}
	}
	// Codes that the storage lacks are built from row 0.
	selected.publishRows(uint32(len(rows)), uint32(len(rows)))
	return selected
}
