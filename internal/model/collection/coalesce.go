package collection

import (
	"cmp"
	"iter"
	"slices"
)

// MaxRunBytes bounds a run of several segments, and so the buffer of one GET.
const MaxRunBytes = 4 << 20

// SegmentRun is a list of segments of one blob, by position, that one GET covers.
type SegmentRun []Segment

// GetLength returns the bytes from the start of the first segment to the end of the last.
func (r SegmentRun) GetLength() uint64 {
	last := &r[len(r)-1]
	return last.Position + last.Length - r[0].Position
}

// GetSegmentBytes returns the part of data, the bytes of the run, that holds the segment at index.
func (r SegmentRun) GetSegmentBytes(data []byte, index int) []byte {
	return data[r[index].Position-r[0].Position:][:r[index].Length:r[index].Length]
}

// CoalesceSegments reorders segments, removes those that repeat a byte range, and yields runs whose gaps are
// at most maxGapBytes.
func CoalesceSegments(segments []Segment, maxGapBytes uint64) iter.Seq[SegmentRun] {
	slices.SortFunc(segments, func(left, right Segment) int {
		return cmp.Or(CompareObjectIDs(left.Object, right.Object), cmp.Compare(left.Position, right.Position))
	})
	segments = slices.CompactFunc(segments, func(left, right Segment) bool { return left.Object == right.Object && left.Position == right.Position })
	return func(yield func(SegmentRun) bool) {
		for start, end := 0, 1; end <= len(segments); end++ {
			previous := &segments[end-1]
			if end == len(segments) || segments[end].Object != previous.Object ||
				segments[end].Position-(previous.Position+previous.Length) > maxGapBytes ||
				SegmentRun(segments[start:end+1]).GetLength() > MaxRunBytes {
				if !yield(segments[start:end]) {
					return
				}
				start = end
			}
		}
	}
}
