package index

import (
	"context"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// FetchFunc copies the float32 vectors of rows, which are ascending and distinct, into destination in
// row-major order. It may block and fail; Search and Build call it on the calling goroutine only, and
// return its error unchanged.
type FetchFunc func(ctx context.Context, rows []uint32, destination []float32) error

// Part is one input of a search. Exactly one of Set and Index is non-nil.
type Part struct {
	Set   *Set
	Index *Index
	// Fetch is required with Index.
	Fetch FetchFunc
	// RowCount limits a Set to rows [0, RowCount), the caller's snapshot. It is ignored with Index.
	RowCount int
	// AllowedBitmap allows row if bit row%64 of word row/64 is set. Missing words are 0.
	// At most one of AllowedBitmap and AllowedRows is non-nil; if both are nil, every row is allowed.
	AllowedBitmap []uint64
	// AllowedRows lists the allowed rows, ascending and distinct. It is cheaper than a bitmap below
	// about 1/64 of the rows. In both forms, rows at or above the row count are ignored.
	AllowedRows []uint32
	// FlatRecords is optional, and needs Index and AllowedRows.
	FlatRecords FlatRecords
	// IsExcluded, if not nil, removes rows from the allowed ones. A scan calls it only for its best rows, so it
	// is cheaper than a bitmap if it excludes a small share. It is called concurrently.
	IsExcluded func(row uint32) bool
	// Insertions orders rows at equal distance. If it is nil, as it must then be in all parts, they are in the order
	// of the parts and their rows.
	Insertions InsertionOrder
}

// InsertionOrder describes the order in which the rows of a part were inserted. Search calls it on the calling
// goroutine, and only for rows whose distances may be equal.
type InsertionOrder interface {
	// GetInsertionOffset returns a value that no other allowed row of any part has.
	GetInsertionOffset(row uint32) collection.Offset
	// IsInInsertionOrder reports whether that value ascends with the row.
	IsInInsertionOrder() bool
}

func (p *Part) validateQuery(query *Query) error {
	var space collection.Space
	var dimension int
	switch {
	case p.AllowedBitmap != nil && p.AllowedRows != nil:
		return errcode.Errorf(errcode.Internal, "search: part has both AllowedBitmap and AllowedRows")
	case p.Set != nil && p.Index == nil:
		if p.RowCount < 0 || p.RowCount > p.Set.GetRowCount() {
			return errcode.Errorf(errcode.Internal, "search: row_count=%d is outside a set of %d rows", p.RowCount, p.Set.GetRowCount())
		}
		space, dimension = p.Set.space, p.Set.dimension
	case p.Index != nil && p.Set == nil && p.Fetch != nil:
		space, dimension = p.Index.space, p.Index.dimension
	default:
		return errcode.Errorf(errcode.Internal, "search: part needs either Set, or Index and Fetch")
	}
	if space != query.Space || dimension != len(query.Vector) {
		return errcode.Errorf(errcode.InvalidArgument, "search: query with space=%d dimension=%d does not match vectors with space=%d dimension=%d",
			query.Space, len(query.Vector), space, dimension)
	}
	return nil
}

// rowFilter is the set of allowed rows of a part.
type rowFilter struct {
	rowCount     int
	allowedCount int
	// If both are nil, rows [0, rowCount) are allowed. rows holds only values below rowCount.
	bitmap []uint64
	rows   []uint32
	// isExcluded may be nil. allowedCount disregards it.
	isExcluded func(row uint32) bool
}

func newRowFilter(part *Part) rowFilter {
	filter := rowFilter{rowCount: part.RowCount, bitmap: part.AllowedBitmap, isExcluded: part.IsExcluded}
	if part.Index != nil {
		filter.rowCount = part.Index.rowCount
	}
	switch {
	case part.AllowedRows != nil:
		filter.allowedCount, _ = slices.BinarySearch(part.AllowedRows, uint32(filter.rowCount))
		filter.rows = part.AllowedRows[:filter.allowedCount]
	case part.AllowedBitmap != nil:
		fullWordCount := min(len(filter.bitmap), filter.rowCount/64)
		filter.allowedCount = countSetBits(filter.bitmap[:fullWordCount]) + bits.OnesCount64(filter.getWord(fullWordCount))
	default:
		filter.allowedCount = filter.rowCount
	}
	if filter.allowedCount == filter.rowCount {
		filter.bitmap, filter.rows = nil, nil
	}
	return filter
}

// getWord returns the allowed bits of rows [64*wordIndex, 64*wordIndex+64). f.rows must be nil.
func (f *rowFilter) getWord(wordIndex int) uint64 {
	word := getLowBits(f.rowCount - 64*wordIndex)
	if f.bitmap == nil {
		return word
	}
	if wordIndex >= len(f.bitmap) {
		return 0
	}
	return word & f.bitmap[wordIndex]
}

// allowsRow takes a row below rowCount, and disregards isExcluded.
func (f *rowFilter) allowsRow(row uint32) bool {
	if f.rows != nil {
		_, isFound := slices.BinarySearch(f.rows, row)
		return isFound
	}
	return f.bitmap == nil || hasBit(f.bitmap, row)
}

func (f *rowFilter) excludesRow(row uint32) bool { return f.isExcluded != nil && f.isExcluded(row) }

// hasBit returns false beyond the end of bitmap.
func hasBit(bitmap []uint64, index uint32) bool {
	return int(index/64) < len(bitmap) && bitmap[index/64]>>(index%64)&1 != 0
}

func setBit(bitmap []uint64, index uint32) { bitmap[index/64] |= 1 << (index % 64) }

// getLowBits returns a word whose lowest count bits are set; count is clamped to [0, 64].
func getLowBits(count int) uint64 { return 1<<uint(max(count, 0)) - 1 }

// readBatch returns the next allowed rows in ascending order, at most cap(buffer) >= 64, or none at the
// end. *cursor starts at 0. The result is read-only and may alias buffer.
func (f *rowFilter) readBatch(cursor *int, buffer []uint32) []uint32 {
	for {
		batch := f.readAllowedBatch(cursor, buffer)
		if f.isExcluded == nil || len(batch) == 0 {
			return batch
		}
		if batch = slices.DeleteFunc(append(buffer[:0], batch...), f.isExcluded); len(batch) > 0 {
			return batch
		}
	}
}

// readAllowedBatch is readBatch that disregards isExcluded.
func (f *rowFilter) readAllowedBatch(cursor *int, buffer []uint32) []uint32 {
	if f.rows != nil {
		batch := f.rows[*cursor:min(*cursor+cap(buffer), len(f.rows))]
		*cursor += len(batch)
		return batch
	}
	batch := buffer[:0]
	wordIndex, wordCount := *cursor, (f.rowCount+63)/64
	for ; wordIndex < wordCount && len(batch)+64 <= cap(buffer); wordIndex++ {
		for wordIndex < len(f.bitmap) && f.bitmap[wordIndex] == 0 {
			wordIndex++
		}
		batch = appendSetBits(batch, f.getWord(wordIndex), wordIndex*64)
	}
	*cursor = wordIndex
	return batch
}

// appendSetBits appends base plus the index of each set bit of word.
func appendSetBits(destination []uint32, word uint64, base int) []uint32 {
	for ; word != 0; word &= word - 1 {
		destination = append(destination, uint32(base+bits.TrailingZeros64(word)))
	}
	return destination
}

func countSetBits(words []uint64) (count int) {
	for _, word := range words {
		count += bits.OnesCount64(word)
	}
	return count
}
