package table

import (
	"math/bits"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/model/collection"
)

// cursor visits selected rows of one part in ascending insertion offset. A position is an index into
// list or, if list is nil, a row number.
type cursor struct {
	part      *part
	partIndex uint32
	list      []uint32
	// bitmap is nil if every position is selected.
	bitmap        []uint64
	position, end int
	// insertionOffset is that of the row at position, after skipUnselected.
	insertionOffset collection.Offset
}

func (c *cursor) getRow(position int) uint32 {
	if c.list != nil {
		return c.list[position]
	}
	return uint32(position)
}

// findPosition returns the first remaining position whose row was inserted at or after offset.
func (c *cursor) findPosition(offset collection.Offset) int {
	return c.position + sort.Search(c.end-c.position, func(distance int) bool {
		return c.part.getInsertionOffset(c.getRow(c.position+distance)) >= offset
	})
}

// countRowsUntil returns the number of remaining rows before position end.
func (c *cursor) countRowsUntil(end int) int {
	if c.bitmap != nil {
		return countBits(c.bitmap, c.position, end)
	}
	return end - c.position
}

// skipUnselected moves to a selected row, and reports whether there is one.
func (c *cursor) skipUnselected() bool {
	for c.bitmap != nil && c.position < c.end {
		if word := c.bitmap[c.position/64] >> (c.position % 64); word != 0 {
			c.position += bits.TrailingZeros64(word)
			break
		}
		c.position += 64 - c.position%64
	}
	if c.position >= c.end {
		return false
	}
	c.insertionOffset = c.part.getInsertionOffset(c.getRow(c.position))
	return true
}

// openCursors returns cursors over the selected rows that were inserted in offsets.
func (v *version) openCursors(s *scratch, selections []rowSet, offsets collection.OffsetRange) []cursor {
	for partIndex := range selections {
		p, selection := &v.parts[partIndex], &selections[partIndex]
		if p.memtable != nil {
			inserted, replaced := p.sortMemtableRows(s, selection)
			s.cursors = append(s.cursors,
				cursor{part: p, partIndex: uint32(partIndex), list: inserted, end: len(inserted)},
				cursor{part: p, partIndex: uint32(partIndex), list: replaced, end: len(replaced)})
			continue
		}
		c := cursor{part: p, partIndex: uint32(partIndex), list: selection.list, bitmap: selection.bitmap, end: selection.rowCount}
		if c.list != nil {
			c.end = len(c.list)
		}
		s.cursors = append(s.cursors, c)
	}
	for index := range s.cursors {
		c := &s.cursors[index]
		if offsets.Start != 0 {
			c.position = c.findPosition(offsets.Start)
		}
		if offsets.End != 0 {
			c.end = c.findPosition(offsets.End)
		}
	}
	return s.cursors
}

// sortMemtableRows splits selection into two lists in insertion order. Inserts are already in that
// order, so only the rows that replace an older one are sorted.
func (p *part) sortMemtableRows(s *scratch, selection *rowSet) (inserted, replaced []uint32) {
	selection.convertToList(s)
	rows := p.memtable.rows
	// A sort key is the insertion offset and then the row, which fits 16 bits.
	var sortKeys []uint64
	inserted, sortKeys = selection.list[:0], s.words.allocateSlice(len(selection.list))[:0]
	var lastOffset collection.Offset
	for _, row := range selection.list {
		if offset := rows[row].insertionOffset; offset >= lastOffset {
			inserted, lastOffset = append(inserted, row), offset
		} else {
			sortKeys = append(sortKeys, uint64(offset)<<16|uint64(row))
		}
	}
	slices.Sort(sortKeys)
	replaced = selection.list[len(inserted):]
	for index, sortKey := range sortKeys {
		replaced[index] = uint32(uint16(sortKey))
	}
	return inserted, replaced
}

// skipRows advances cursors past their first skipCount rows, by a binary search over the insertion
// offsets below endOffset. Each step counts only within the remaining interval.
func skipRows(cursors []cursor, skipCount int, endOffset collection.Offset) {
	for low, high := collection.Offset(0), endOffset+1; skipCount > 0 && high-low > 1; {
		middle, rowCount := low+(high-low)/2, 0
		for index := range cursors {
			rowCount += cursors[index].countRowsUntil(cursors[index].findPosition(middle))
		}
		if rowCount > skipCount {
			high = middle
			continue
		}
		for index := range cursors {
			cursors[index].position = cursors[index].findPosition(middle)
		}
		low, skipCount = middle, skipCount-rowCount
	}
}

// appendMergedRows consumes cursors, and appends at most limit rows in ascending insertion offset.
func appendMergedRows(destination []rowLocation, cursors []cursor, limit int) []rowLocation {
	activeCount := 0
	for index := range cursors {
		if cursors[index].skipUnselected() {
			cursors[activeCount] = cursors[index]
			activeCount++
		}
	}
	for cursors = cursors[:activeCount]; len(cursors) > 0 && limit > 0; limit-- {
		first := &cursors[0]
		for index := 1; index < len(cursors); index++ {
			if cursors[index].insertionOffset < first.insertionOffset {
				first = &cursors[index]
			}
		}
		destination = append(destination, rowLocation{first.partIndex, first.getRow(first.position)})
		if first.position++; !first.skipUnselected() {
			*first, cursors = cursors[len(cursors)-1], cursors[:len(cursors)-1]
		}
	}
	return destination
}
