package table

import (
	"iter"
	"math/bits"
	"slices"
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

// makeBitmap returns a bitmap of the rows in lists.
func makeBitmap(s *scratch, rowCount int, lists ...[]uint32) []uint64 {
	bitmap := s.words.allocateSlice((rowCount + 63) / 64)
	clear(bitmap)
	for _, list := range lists {
		for _, row := range list {
			bitmap[row/64] |= 1 << (row % 64)
		}
	}
	return bitmap
}

func (r *rowSet) convertToBitmap(s *scratch) {
	if r.list != nil {
		r.bitmap, r.list = makeBitmap(s, r.rowCount, r.list), nil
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

func countPostings(lists [][]uint32) int {
	postingCount := 0
	for _, list := range lists {
		postingCount += len(list)
	}
	return postingCount
}

// intersectPostings keeps the rows that are in one of lists or, if isNegated, in none.
func (r *rowSet) intersectPostings(s *scratch, lists [][]uint32, isNegated bool) {
	if postingCount := countPostings(lists); r.list == nil && !isNegated && postingCount*sparseRatio <= r.rowCount {
		list := s.rows.allocateSlice(postingCount)[:0]
		for _, postings := range lists {
			list = append(list, postings...)
		}
		if r.bitmap != nil {
			list = slices.DeleteFunc(list, func(row uint32) bool { return !hasBit(r.bitmap, row) })
		}
		slices.Sort(list)
		r.list, r.bitmap = slices.Compact(list), nil
		return
	}
	r.intersectBitmap(s, makeBitmap(s, r.rowCount, lists...), isNegated)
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
