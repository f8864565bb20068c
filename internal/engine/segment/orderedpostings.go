package segment

import (
	"context"
	"iter"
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

// findSelected returns the first or the last position whose row is in bitmap, or -1. Its reads grow to whole blocks.
func (r PostingRange) findSelected(bitmap []uint64, isLast bool) int {
	var firstBuffer [128]uint32
	for buffer := firstBuffer[:]; r.start < r.end; {
		start, end := r.start, min(r.start+len(buffer), r.end)
		if isLast {
			start, end = max(r.start, r.end-len(buffer)), r.end
		}
		foundIndex := -1
		for index, row := range r.field.rows.readRange(buffer, start, end) {
			if bitmap[row/64]&(1<<(row%64)) == 0 {
				continue
			}
			if foundIndex = index; !isLast {
				break
			}
		}
		if foundIndex >= 0 {
			return start + foundIndex
		}
		if isLast {
			r.end = start
		} else {
			r.start = end
		}
		if len(buffer) < blockSize {
			buffer = make([]uint32, 2*len(buffer))
		}
	}
	return -1
}

// HasFewValues reports whether each run of a whole field is one value, and there are at most maxCount.
func (r PostingRange) HasFewValues(maxCount int) bool {
	return r.start == r.end || !r.field.hasCollisions && r.field.runCount <= maxCount
}

// CountRows returns the number of rows of the range that are in bitmap.
func (r PostingRange) CountRows(bitmap []uint64) (rowCount int) {
	for _, rows := range r.field.rows.iterateRanges(r.start, r.end) {
		for _, row := range rows {
			rowCount += int(bitmap[row/64] >> (row % 64) & 1)
		}
	}
	return rowCount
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
