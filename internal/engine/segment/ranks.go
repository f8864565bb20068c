package segment

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/nerola/logvec/internal/engine/vector"
)

const (
	// maxRankColumnCount bounds the rank columns of a segment to 16 bytes per row.
	maxRankColumnCount = 8
	// ranksPerPosting is the number of ranks whose scan costs as much as setting the bit of one posting.
	ranksPerPosting = 8
)

// rankColumn inverts the postings of a scalar field, so that testing a row against a PostingRange takes one read
// however long the range is. It is built in memory when a filter first needs it.
type rankColumn struct {
	// ranks holds, for each row, 1 + (the position of its posting >> shift), or 0 if it has none.
	ranks []uint16
	shift int
}

// getRanks returns nil if the field cannot have a rank column.
func (f *fieldIndex) getRanks() *rankColumn {
	f.rankOnce.Do(func() {
		s := f.segment
		if !f.isScalar || s.rankColumnCount.Add(1) > maxRankColumnCount {
			return
		}
		column := &rankColumn{ranks: make([]uint16, s.directory.rowCount)}
		for f.rows.getLength()>>column.shift >= math.MaxUint16-1 {
			column.shift++
		}
		for start, rows := range f.rows.iterateRanges(0, f.rows.getLength()) {
			for index, row := range rows {
				column.ranks[row] = uint16(1 + (start+index)>>column.shift)
			}
		}
		f.ranks = column
		f.hasRanks.Store(true)
		s.fieldMemoryBytes.Add(2 * int64(len(column.ranks)))
	})
	return f.ranks
}

// rankInterval is a PostingRange as the ranks [low, low+width), and its rows that have the rank before or after those.
type rankInterval struct {
	low, width            uint16
	rowsBefore, rowsAfter []uint32
}

// convertToRanks returns a nil column if the field has none, or the range lies inside one rank.
func (r PostingRange) convertToRanks() (*rankColumn, rankInterval) {
	column := r.field.getRanks()
	if column == nil || r.start>>column.shift == r.end>>column.shift {
		return nil, rankInterval{}
	}
	first, end := (r.start+1<<column.shift-1)>>column.shift, r.end>>column.shift
	return column, rankInterval{
		low: uint16(1 + first), width: uint16(end - first),
		rowsBefore: r.field.rows.readRange(nil, r.start, first<<column.shift),
		rowsAfter:  r.field.rows.readRange(nil, end<<column.shift, r.end),
	}
}

// MarkRows sets the bit of each row of the range. bitmap has a bit for each row of the segment.
func (r PostingRange) MarkRows(bitmap []uint64) {
	if (r.end-r.start)*ranksPerPosting > r.field.segment.directory.rowCount {
		if column, interval := r.convertToRanks(); column != nil {
			vector.MarkInterval16(bitmap, column.ranks, interval.low, interval.width)
			vector.SetBits(bitmap, interval.rowsBefore)
			vector.SetBits(bitmap, interval.rowsAfter)
			return
		}
	}
	for _, rows := range r.field.rows.iterateRanges(r.start, r.end) {
		vector.SetBits(bitmap, rows)
	}
}

// ProbeRows sets bit i of matches if the range holds rows[i], at a cost that does not follow the length of the
// range. It returns false if that is not possible.
func (r PostingRange) ProbeRows(matches []uint64, rows []uint32) bool {
	column, interval := r.convertToRanks()
	if column == nil {
		return r.searchRows(matches, rows)
	}
	for wordIndex := range matches {
		// The cache misses of this loop overlap, because no branch depends on them.
		var ranks [64]uint16
		chunk := rows[64*wordIndex : min(64*wordIndex+64, len(rows))]
		for index, row := range chunk {
			ranks[index] = column.ranks[row]
		}
		for index, row := range chunk {
			if rank := ranks[index] - interval.low; rank < interval.width || rank == math.MaxUint16 && slices.Contains(interval.rowsBefore, row) ||
				rank == interval.width && slices.Contains(interval.rowsAfter, row) {
				matches[wordIndex] |= 1 << index
			}
		}
	}
	return true
}

// searchRows is ProbeRows without a rank column. It needs a range of one sort key, whose rows ascend.
func (r PostingRange) searchRows(matches []uint64, rows []uint32) bool {
	if r.start < r.end && r.field.sortKeys.readValue(r.start) != r.field.sortKeys.readValue(r.end-1) {
		return false
	}
	for index, row := range rows {
		compareRow := func(offset int) int { return cmp.Compare(row, r.field.rows.readValue(r.start+offset)) }
		if _, isFound := sort.Find(r.GetRowCount(), compareRow); isFound {
			matches[index/64] |= 1 << (index % 64)
		}
	}
	return true
}
