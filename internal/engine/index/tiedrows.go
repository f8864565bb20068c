package index

import (
	"cmp"
	"context"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
)

// No code separates rows at equal distances, so a search would read all of their vectors. An Index therefore lists the two
// common kinds of ties in their order, and a search removes all but the first ones from its filter. See
// journal/decisions/tied-distances.md.

const (
	// minCopyGroupSize equal vectors form a group. A search reads up to that many vectors of a smaller one.
	minCopyGroupSize = 128
	// One row in shortestRowRatio is listed by its norm.
	shortestRowRatio = 32
)

// tiedRows is empty before format version 4.
type tiedRows struct {
	// shortestRows is the start of the result of an l2 search for the zero vector, from which normalized rows differ only by
	// their rounding.
	shortestRows []uint32
	// copies lists the rows of all groups, and copyBitmap marks them.
	copies         []groupedCopy
	copyBitmap     []uint64
	copyGroupCount int
}

// groupedCopy holds a row in its low half, and its group in its high half. The rows of a group have equal vectors.
type groupedCopy uint64

func (c groupedCopy) getRow() uint32   { return uint32(c) }
func (c groupedCopy) getGroup() uint32 { return uint32(c >> 32) }

func compareCopyRow(copied groupedCopy, row uint32) int { return cmp.Compare(copied.getRow(), row) }

func countShortestRows(space collection.Space, rowCount int) int {
	if space != collection.SpaceL2 {
		return 0
	}
	return (rowCount + shortestRowRatio - 1) / shortestRowRatio
}

func (b *builder) recordNorm(row int, values []float32) {
	if b.squaredNorms != nil {
		b.squaredNorms[row] = b.origin.ComputeDistance(values)
	}
}

// findTiedRows follows Index.markSimilarRows.
func (b *builder) findTiedRows(ctx context.Context, x *Index) error {
	if b.squaredNorms != nil {
		x.shortestRows = selectShortestRows(b.squaredNorms, countShortestRows(b.Space, b.RowCount))
	}
	var rows []uint32
	for index, word := range x.similarBitmap {
		rows = appendSetBits(rows, word, 64*index)
	}
	if len(rows) < minCopyGroupSize {
		return nil
	}
	for index, position := range rows {
		rows[index] = x.getRow(position)
	}
	slices.Sort(rows)
	hashes, rowCounts := make([]uint64, len(rows)), map[uint64]int{}
	if err := b.visitRows(ctx, rows, func(index int, values []float32) {
		hashes[index] = xxhash.Sum64(wire.CastToBytes(values))
		rowCounts[hashes[index]]++
	}); err != nil {
		return err
	}
	frequentRows := rows[:0]
	for index, row := range rows {
		if rowCounts[hashes[index]] >= minCopyGroupSize {
			frequentRows = append(frequentRows, row)
		}
	}
	return b.groupCopies(ctx, x, frequentRows)
}

// groupCopies assigns the ascending rows to groups by the bytes of their vectors.
func (b *builder) groupCopies(ctx context.Context, x *Index, rows []uint32) error {
	groups := map[string]uint32{}
	err := b.visitRows(ctx, rows, func(index int, values []float32) {
		group, isFound := groups[string(wire.CastToBytes(values))]
		if !isFound {
			group = uint32(len(groups))
			groups[string(wire.CastToBytes(values))] = group
		}
		x.copies = append(x.copies, groupedCopy(group)<<32|groupedCopy(rows[index]))
	})
	x.copyGroupCount = len(groups)
	return err
}

// selectShortestRows returns the first count rows in the order of their squaredNorms, and then of their numbers.
func selectShortestRows(squaredNorms []float64, count int) []uint32 {
	candidates := make([]scoredRow, len(squaredNorms))
	for row, squaredNorm := range squaredNorms {
		candidates[row].distance = squaredNorm
	}
	selectNearestRows(candidates, count)
	limit, candidates := slices.MaxFunc(candidates[:count], compareDistances).distance, candidates[:0]
	for row, squaredNorm := range squaredNorms {
		if squaredNorm <= limit {
			candidates = append(candidates, scoredRow{distance: squaredNorm, row: uint32(row)})
		}
	}
	slices.SortFunc(candidates, func(a, b scoredRow) int { return cmp.Or(compareDistances(a, b), compareLocations(a, b)) })
	rows := make([]uint32, count)
	for index := range rows {
		rows[index] = candidates[index].row
	}
	return rows
}

func (x *Index) hasValidTiedRows() bool {
	for index, copied := range x.copies {
		if int(copied.getRow()) >= x.rowCount || int(copied.getGroup()) >= x.copyGroupCount || index > 0 && copied.getRow() <= x.copies[index-1].getRow() {
			return false
		}
	}
	return len(x.shortestRows) == 0 || int(slices.Max(x.shortestRows)) < x.rowCount
}

func (x *Index) deriveCopyBitmap() {
	if len(x.copies) > 0 {
		x.copyBitmap = make([]uint64, countBlocks(x.rowCount))
	}
	for _, copied := range x.copies {
		setBit(x.copyBitmap, copied.getRow())
	}
}

// tieBuffers is the part of a search that holds the filters of omitLaterTies.
type tieBuffers struct {
	// reducedFilters is indexed by part.
	reducedFilters []reducedFilter
	// groupRowCounts counts the kept rows of each group.
	groupRowCounts []int
}

type reducedFilter struct {
	bitmap []uint64
	rows   []uint32
}

// omitLaterTies removes from the filter of a part the rows that follow Count+1 allowed rows in any result. The last of those
// shows that the result omits a tie.
func (s *search) omitLaterTies(partIndex int, queryNorm float64) {
	part, filter, keptCount := &s.parts[partIndex], &s.filters[partIndex], s.query.Count+1
	x := part.Index
	if x == nil || s.query.Exact || filter.allowedCount <= keptCount || part.Insertions != nil && !part.Insertions.IsInInsertionOrder() {
		return
	}
	// With fewer allowed rows, too few are expected among the shortest.
	usesNorms := queryNorm == 0 && len(x.shortestRows) > 0 && filter.allowedCount/shortestRowRatio >= keptCount
	if !usesNorms && len(x.copies) == 0 {
		return
	}
	for len(s.reducedFilters) <= partIndex {
		s.reducedFilters = append(s.reducedFilters, reducedFilter{})
	}
	reduced := &s.reducedFilters[partIndex]
	if usesNorms && reduced.keepShortestRows(x, filter, keptCount) {
		return
	}
	s.groupRowCounts = resizeSlice(s.groupRowCounts, x.copyGroupCount)
	clear(s.groupRowCounts)
	if filter.rows != nil {
		reduced.keepFirstListedCopies(x, filter, keptCount, s.groupRowCounts)
	} else if len(x.copies) > 0 {
		reduced.keepFirstCopies(x, filter, keptCount, s.groupRowCounts)
	}
}

// keepShortestRows leaves filter unchanged, and returns false, if it allows fewer than keptCount of the shortest rows.
func (r *reducedFilter) keepShortestRows(x *Index, filter *rowFilter, keptCount int) bool {
	r.rows = r.rows[:0]
	for _, row := range x.shortestRows {
		if !filter.allowsRow(row) || filter.excludesRow(row) {
			continue
		}
		if r.rows = append(r.rows, row); len(r.rows) == keptCount {
			slices.Sort(r.rows)
			r.rows = slices.Compact(r.rows) // Only an invalid index repeats a row.
			filter.bitmap, filter.rows, filter.allowedCount = nil, r.rows, len(r.rows)
			return true
		}
	}
	return false
}

func (r *reducedFilter) keepFirstListedCopies(x *Index, filter *rowFilter, keptCount int, groupRowCounts []int) {
	r.rows = r.rows[:0]
	for _, row := range filter.rows {
		if hasBit(x.copyBitmap, row) {
			index, _ := slices.BinarySearchFunc(x.copies, row, compareCopyRow)
			rowCount := &groupRowCounts[x.copies[index].getGroup()]
			if *rowCount == keptCount || filter.excludesRow(row) {
				continue
			}
			*rowCount++
		}
		r.rows = append(r.rows, row)
	}
	if filter.allowedCount = len(r.rows); len(r.rows) == 0 {
		filter.rows = filter.rows[:0] // nil would allow every row.
	} else {
		filter.rows = r.rows
	}
}

func (r *reducedFilter) keepFirstCopies(x *Index, filter *rowFilter, keptCount int, groupRowCounts []int) {
	r.bitmap = resizeSlice(r.bitmap, len(x.copyBitmap))
	for index, word := range x.copyBitmap {
		r.bitmap[index] = filter.getWord(index) &^ word
	}
	incompleteCount := x.copyGroupCount
	for _, copied := range x.copies {
		rowCount := &groupRowCounts[copied.getGroup()]
		if *rowCount == keptCount || !filter.allowsRow(copied.getRow()) || filter.excludesRow(copied.getRow()) {
			continue
		}
		setBit(r.bitmap, copied.getRow())
		if *rowCount++; *rowCount == keptCount {
			if incompleteCount--; incompleteCount == 0 {
				break
			}
		}
	}
	filter.bitmap, filter.allowedCount = r.bitmap, countSetBits(r.bitmap)
}
