package segment

import (
	"context"
	"iter"
	"slices"
)

// ScalarPostings holds the rows that have a scalar under one metadata key. A range without rows must not be read.
type ScalarPostings struct {
	// Numbers is in ascending order of value. Texts holds the strings and booleans, in no useful order.
	Numbers, Texts PostingRange
}

// FetchScalarPostings returns isIndexed false if the segment may have scalars under key that lack postings.
func (s *Indexed) FetchScalarPostings(ctx context.Context, key []byte) (_ ScalarPostings, isIndexed bool, _ error) {
	var ranges [classText + 1]PostingRange
	for class := range ranges {
		fieldNumber, isFound := s.findField(fieldClass(class), key)
		if !isFound {
			continue
		}
		field, err := s.fetchField(ctx, fieldNumber)
		if err != nil {
			return ScalarPostings{}, false, err
		}
		ranges[class] = PostingRange{field, 0, field.rows.getLength()}
	}
	postings := ScalarPostings{Numbers: ranges[classNumber], Texts: ranges[classText]}
	numberCount, textCount := postings.Numbers.GetRowCount(), postings.Texts.GetRowCount()
	return postings, s.directory.hasAllFields || min(numberCount, textCount) > 0 || numberCount+textCount == s.directory.rowCount, nil
}

// SkipToSortKey returns the part of a whole field that starts at the run of first, in the given direction.
func (r PostingRange) SkipToSortKey(first uint64, isDescending bool) PostingRange {
	if start, end := r.field.findRun(first); isDescending {
		r.end = end
	} else {
		r.start = start
	}
	return r
}

// IterateRuns yields each run of equal sort keys that has a row in bitmap. r consists of whole runs.
func (r PostingRange) IterateRuns(bitmap []uint64, isDescending bool) iter.Seq2[uint64, PostingRange] {
	return func(yield func(uint64, PostingRange) bool) {
		for position := r.findSelected(bitmap, isDescending); position >= 0; position = r.findSelected(bitmap, isDescending) {
			sortKey := r.field.sortKeys.readValue(position)
			start, end := r.field.findRun(sortKey)
			if !yield(sortKey, PostingRange{r.field, start, end}) {
				return
			}
			if isDescending {
				r.end = start
			} else {
				r.start = end
			}
		}
	}
}

// findSelected returns the first or the last position whose row is in bitmap, or -1.
func (r PostingRange) findSelected(bitmap []uint64, isLast bool) int {
	var buffer [128]uint32
	isSelected := func(row uint32) bool { return bitmap[row/64]&(1<<(row%64)) != 0 }
	for ; !isLast && r.start < r.end; r.start += len(buffer) {
		if index := slices.IndexFunc(r.field.rows.readRange(buffer[:], r.start, min(r.start+len(buffer), r.end)), isSelected); index >= 0 {
			return r.start + index
		}
	}
	for ; r.start < r.end; r.end -= len(buffer) {
		start := max(r.start, r.end-len(buffer))
		for index, row := range slices.Backward(r.field.rows.readRange(buffer[:], start, r.end)) {
			if isSelected(row) {
				return start + index
			}
		}
	}
	return -1
}

// IterateRows yields the rows of the range that are in bitmap. Those of one run ascend.
func (r PostingRange) IterateRows(bitmap []uint64) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		var buffer [128]uint32
		for start := r.start; start < r.end; start += len(buffer) {
			for _, row := range r.field.rows.readRange(buffer[:], start, min(start+len(buffer), r.end)) {
				if bitmap[row/64]&(1<<(row%64)) != 0 && !yield(row) {
					return
				}
			}
		}
	}
}
