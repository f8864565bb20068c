package table

import (
	"context"

	"github.com/nerola/logvec/internal/index"
)

// maxRecallRowCount bounds the float32 vectors that one measurement reads: 100 MB at 384 dimensions.
const maxRecallRowCount = 65536

// MeasureRecall searches one part for the first vector of request, approximately and exactly. It returns
// how many approximate results are as near as the last exact one, and the number of exact results.
//
// The part is the one with the most selected rows, of which at most the first 65,536 are searched. Both
// counts are 0 if no part is large enough to be searched approximately.
func (t *Table) MeasureRecall(ctx context.Context, request *SearchRequest) (foundCount, expectedCount int, err error) {
	v, err := t.acquireVersion()
	if err != nil {
		return 0, 0, err
	}
	defer releaseSegments(v.getSegmentParts())
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil || len(request.Vectors) == 0 {
		return 0, 0, err
	}
	largestIndex, largestCount := 0, 0
	for partIndex := range selections {
		if count := selections[partIndex].countRows(); count > largestCount && v.parts[partIndex].rowCount >= index.MinIndexedRowCount {
			largestIndex, largestCount = partIndex, count
		}
	}
	if largestCount == 0 {
		return 0, 0, nil
	}
	selection, rowCount := &selections[largestIndex], 0
	selection.removeRows(s, func(uint32) bool {
		rowCount++
		return rowCount > maxRecallRowCount
	})
	parts := []index.Part{v.parts[largestIndex].makeSearchPart(s, selection, min(largestCount, maxRecallRowCount))}
	query := index.Query{Space: t.config.Space, Vector: request.Vectors[0], Count: request.ResultCount}
	approximate, err := t.config.Searcher.Search(ctx, query, parts, nil)
	if err != nil {
		return 0, 0, err
	}
	query.Exact = true
	exact, err := t.config.Searcher.Search(ctx, query, parts, nil)
	if err != nil {
		return 0, 0, err
	}
	for _, result := range approximate {
		if result.Distance <= exact[len(exact)-1].Distance {
			foundCount++
		}
	}
	return foundCount, len(exact), nil
}
