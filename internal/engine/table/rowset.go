package table

import (
	"iter"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/vector"
)

// sparseRatio is the number of rows per member from which a list is cheaper than a bitmap.
const sparseRatio = 64

// rowSet is a subset of the rows [0, rowCount) of one part, in scratch memory. If both list and bitmap
// are nil it holds every row.
type rowSet struct {
	rowCount int
	// list is ascending and distinct.
	list []uint32
	// bitmap has no bit set at or above rowCount.
	bitmap []uint64
	// isDead, if not nil, reports the rows that the set still holds although they are dead. See scratch.defersDeadRows.
	isDead func(row uint32) bool
}

func (r *rowSet) isFull() bool { return r.list == nil && r.bitmap == nil }

// isEmpty reports whether the set is an empty list.
func (r *rowSet) isEmpty() bool { return r.list != nil && len(r.list) == 0 }

func (r *rowSet) countRows() int {
	switch {
	case r.list != nil:
		return len(r.list)
	case r.bitmap != nil:
		return countBits(r.bitmap, 0, r.rowCount)
	default:
		return r.rowCount
	}
}

// countBits returns the number of set bits in [start, end).
func countBits(bitmap []uint64, start, end int) int {
	if start >= end {
		return 0
	}
	words := bitmap[start/64 : (end+63)/64]
	count := 0
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	count -= bits.OnesCount64(words[0] & (1<<(start%64) - 1))
	if end%64 != 0 {
		count -= bits.OnesCount64(words[len(words)-1] >> (end % 64))
	}
	return count
}

func hasBit(bitmap []uint64, row uint32) bool { return bitmap[row/64]&(1<<(row%64)) != 0 }

// iterateRows yields the rows in ascending order. The yielded row may be cleared from a bitmap.
func (r *rowSet) iterateRows() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		if r.isFull() {
			for row := range uint32(r.rowCount) {
				if !yield(row) {
					return
				}
			}
		}
		for _, row := range r.list {
			if !yield(row) {
				return
			}
		}
		for wordIndex, word := range r.bitmap {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(wordIndex*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}

// makeBitmap returns an empty bitmap.
func makeBitmap(s *scratch, rowCount int) []uint64 {
	bitmap := s.words.allocateSlice((rowCount + 63) / 64)
	clear(bitmap)
	return bitmap
}

func (r *rowSet) cloneRows(s *scratch) rowSet {
	clone := *r
	if r.list != nil {
		clone.list = append(s.rows.allocateSlice(len(r.list))[:0], r.list...)
	} else if r.bitmap != nil {
		clone.bitmap = append(s.words.allocateSlice(len(r.bitmap))[:0], r.bitmap...)
	}
	return clone
}

// markRows sets the bit of each row in bitmap.
func (r *rowSet) markRows(s *scratch, bitmap []uint64) {
	if r.isFull() {
		r.convertToBitmap(s)
	}
	vector.SetBits(bitmap, r.list)
	for wordIndex, word := range r.bitmap {
		bitmap[wordIndex] |= word
	}
}

func (r *rowSet) convertToBitmap(s *scratch) {
	if r.list != nil {
		r.bitmap = makeBitmap(s, r.rowCount)
		vector.SetBits(r.bitmap, r.list)
		r.list = nil
	} else if r.bitmap == nil {
		r.bitmap = s.words.allocateSlice((r.rowCount + 63) / 64)
		for wordIndex := range r.bitmap {
			r.bitmap[wordIndex] = ^uint64(0)
		}
		if r.rowCount%64 != 0 {
			r.bitmap[len(r.bitmap)-1] = 1<<(r.rowCount%64) - 1
		}
	}
}

func (r *rowSet) convertToList(s *scratch) {
	if r.list == nil {
		list := s.rows.allocateSlice(r.countRows())[:0]
		for row := range r.iterateRows() {
			list = append(list, row)
		}
		r.list, r.bitmap = list, nil
	}
}

// removeRows removes the rows for which isRemoved is true.
func (r *rowSet) removeRows(s *scratch, isRemoved func(row uint32) bool) {
	if r.list != nil {
		r.list = slices.DeleteFunc(r.list, isRemoved)
		return
	}
	r.convertToBitmap(s)
	for row := range r.iterateRows() {
		if isRemoved(row) {
			r.bitmap[row/64] &^= 1 << (row % 64)
		}
	}
}

// listPostings makes a set that is not a list into a list of its rows in ranges.
func (r *rowSet) listPostings(s *scratch, ranges []segment.PostingRange) {
	list := s.rows.allocateSlice(countPostings(ranges))[:0]
	for _, postings := range ranges {
		list = postings.AppendRows(list)
	}
	if r.bitmap != nil {
		list = slices.DeleteFunc(list, func(row uint32) bool { return !hasBit(r.bitmap, row) })
	}
	slices.Sort(list)
	r.list, r.bitmap = slices.Compact(list), nil
}

// probePostings keeps the rows of a list that are in one of ranges or, if isNegated, in none. It returns false, and
// changes nothing, if a range cannot be probed.
func (r *rowSet) probePostings(s *scratch, ranges []segment.PostingRange, isNegated bool) bool {
	matches := makeBitmap(s, len(r.list))
	for _, postings := range ranges {
		if !postings.ProbeRows(matches, r.list) {
			return false
		}
	}
	kept := r.list[:0]
	for index, row := range r.list {
		if hasBit(matches, uint32(index)) != isNegated {
			kept = append(kept, row)
		}
	}
	r.list = kept
	return true
}

// intersectBitmap keeps the rows that are in matches or, if isNegated, that are not. It may retain matches.
func (r *rowSet) intersectBitmap(s *scratch, matches []uint64, isNegated bool) {
	switch {
	case r.list != nil:
		r.removeRows(s, func(row uint32) bool { return hasBit(matches, row) == isNegated })
	case r.bitmap == nil && !isNegated:
		r.bitmap = matches
	default:
		r.convertToBitmap(s)
		var complement uint64
		if isNegated {
			complement = ^complement
		}
		for wordIndex, word := range matches {
			r.bitmap[wordIndex] &= word ^ complement
		}
	}
}
