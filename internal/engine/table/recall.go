package table

import (
	"context"
	"math/rand/v2"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// maxRecallRowCount bounds the float32 vectors that one measurement reads: 25 MB at 384 dimensions. Queries wait
// behind those reads if the vectors are on the disk.
const maxRecallRowCount = 1 << 14

// MeasureRecall searches the rows that match node approximately and exactly, and compares distances, so that
// ties count as found. Of more than maxRecallRowCount rows it takes consecutive ones from a random position.
func (t *Table) MeasureRecall(ctx context.Context, node *filter.Filter, vector []float32, resultCount int) (foundCount, expectedCount int, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := t.acquireVersion()
	if err != nil {
		return 0, 0, err
	}
	defer t.releaseVersion(v)
	s := acquireScratch()
	defer s.releaseScratch()
	selector, _ := removeTextConditions(Selector{Filter: node})
	selections, err := v.selectRows(ctx, s, &selector)
	if err != nil {
		return 0, 0, err
	}
	selectedCount := countSelectedRows(selections)
	if excessCount := selectedCount - maxRecallRowCount; excessCount > 0 {
		rank := -rand.IntN(excessCount + 1)
		for partIndex := range selections {
			selections[partIndex].removeRows(s, func(uint32) bool {
				rank++
				return rank <= 0 || rank > maxRecallRowCount
			})
		}
	}
	v.prepareSearchParts(s, selections, selector.Filter)
	query := index.Query{Space: t.config.Space, Vector: vector, Count: resultCount}
	approximate, err := t.config.Searcher.Search(ctx, query, s.searchParts, nil)
	if err != nil {
		return 0, 0, err
	}
	query.Exact = true
	exact, err := t.config.Searcher.Search(ctx, query, s.searchParts, nil)
	if err != nil || len(exact) == 0 {
		return 0, 0, err
	}
	for _, result := range approximate {
		if result.Distance <= exact[len(exact)-1].Distance {
			foundCount++
		}
	}
	return foundCount, len(exact), nil
}
