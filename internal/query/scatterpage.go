package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/plan"
)

// pageSlackRowCount is how many rows outside a page the partitions may send, per end of the page.
const pageSlackRowCount = 256

// maxUnlocatedIDCount is the end of a page up to which every node sends its first IDs for a filter, because locatePage evaluates
// the filter several times. It covers the first read of a delete by filter.
const maxUnlocatedIDCount = 1<<16 + 1

// rankedOffset is an insertion offset and the number of matching rows inserted before it.
type rankedOffset struct {
	offset collection.Offset
	rank   int
}

// getPage returns a page in insertion order for which needsLocation is true.
func (s *scatter) getPage(ctx context.Context, op *operation) (_ plan.Output, err error) {
	if len(op.Filter) > 0 && op.Limit != NoLimit && op.Limit <= maxUnlocatedIDCount-op.SkipCount {
		// After errcode.TooLarge, a node's part of the located page may still fit.
		if output, err := s.getPageByIDs(ctx, op); errcode.GetCode(err) != errcode.TooLarge {
			return output, err
		}
	}
	located := *op
	if located.InsertionOffsets, located.SkipCount, err = s.locatePage(ctx, op); err != nil {
		return plan.Output{}, err
	}
	return s.runRound(ctx, located)
}

// needsLocation reports whether the nodes would send many rows outside the page of the get op.
func (op *operation) needsLocation() bool {
	return op.IDs == nil && max(op.SkipCount, op.Limit) > pageSlackRowCount
}

// getPageByIDs evaluates the filter once, for the IDs up to the end of the page, and then reads the fields of the page.
func (s *scatter) getPageByIDs(ctx context.Context, op *operation) (plan.Output, error) {
	withoutFields := *op
	withoutFields.Include = 0
	output, err := s.runRound(ctx, withoutFields)
	if err == nil && op.Include != 0 && len(output.Lists[0]) > 0 {
		output.Lists[0], err = s.readFields(ctx, op, output.Lists[0])
	}
	return output, err
}

// locatePage returns a range of insertion offsets that holds the page of the get op and few other rows, and
// the number of rows to skip within it. Only counts cross the network, however deep the page is.
func (s *scatter) locatePage(ctx context.Context, op *operation) (offsets collection.OffsetRange, skipCount int, err error) {
	if s.state.HeadOffset == 0 {
		return collection.OffsetRange{}, op.SkipCount, nil
	}
	// Each count starts from the nearest known rank, so the probes of one search together cover at most all offsets.
	knownRanks := []rankedOffset{{}}
	countRows := func(end collection.Offset) (int, error) {
		getDistance := func(known rankedOffset) collection.Offset { return max(known.offset, end) - min(known.offset, end) }
		nearest := slices.MinFunc(knownRanks, func(left, right rankedOffset) int { return cmp.Compare(getDistance(left), getDistance(right)) })
		count := operation{Plan: plan.CountRows(op.Selector), key: op.key}
		count.InsertionOffsets = collection.OffsetRange{Start: min(nearest.offset, end), End: max(nearest.offset, end)}
		counted, err := s.runRound(ctx, count)
		rank := nearest.rank + cmp.Compare(end, nearest.offset)*counted.RowCount
		knownRanks = append(knownRanks, rankedOffset{end, rank})
		return rank, err
	}
	end := rankedOffset{offset: s.state.HeadOffset}
	if end.rank, err = countRows(end.offset); err != nil {
		return offsets, 0, err
	}
	var start rankedOffset
	if start, err = findOffsetByRank(start, end, op.SkipCount-pageSlackRowCount, countRows); err != nil {
		return offsets, 0, err
	}
	if op.Limit > pageSlackRowCount {
		end, err = findOffsetByRank(start, end, op.SkipCount+op.Limit, countRows)
	}
	return collection.OffsetRange{Start: start.offset, End: end.offset}, op.SkipCount - start.rank, err
}

// findOffsetByRank returns an offset between low and high whose rank is in [minRank, minRank +
// pageSlackRowCount], or high if its rank is lower. It alternates interpolation, which usually needs one
// probe, with bisection, which bounds the probes by twice the logarithm of the range. The search ends,
// because one offset inserts at most one row.
func findOffsetByRank(low, high rankedOffset, minRank int, countRows func(end collection.Offset) (int, error)) (rankedOffset, error) {
	for probeCount := 0; low.rank < minRank; probeCount++ {
		if high.rank <= minRank+pageSlackRowCount {
			return high, nil
		}
		fraction := 0.5
		if probeCount%2 == 0 {
			fraction = float64(minRank+pageSlackRowCount/2-low.rank) / float64(high.rank-low.rank)
		}
		probe := rankedOffset{offset: min(low.offset+1+collection.Offset(fraction*float64(high.offset-low.offset)), high.offset-1)}
		var err error
		if probe.rank, err = countRows(probe.offset); err != nil {
			return rankedOffset{}, err
		}
		if probe.rank < minRank {
			low = probe
		} else {
			high = probe
		}
	}
	return low, nil
}
