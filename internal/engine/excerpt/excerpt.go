// Package excerpt answers a filtered search of partitions that are not loaded, with a few requests to the object store.
//
// It replaces each large segment with an excerpt, and loads ordinary tables from those, the small segments and the log.
// See journal/decisions/covering-index.md.
//
// Invariants:
//  1. If a table has a row of a segment that matches the filter, all newer excerpts have every row and tombstone with its ID.
//  2. All excerpts have every row and tombstone whose ID has an unindexed operation, unless that ID cannot match the filter.
//  3. An omitted row that matches the filter has a lower bound above the distance of the last result.
package excerpt

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const (
	// MinRecordCount is the length of a log below which no segment has a covering index.
	MinRecordCount = index.MinIndexedRowCount
	// MaxUnindexedBytes bounds the delta segments and the batches of one Source, which each search folds again.
	MaxUnindexedBytes = 8 << 20
	// maxUncoveredRowCount bounds the rows of its large segments without a covering index for the filter, whose IDs a search fetches.
	maxUncoveredRowCount = 1 << 17
	// maxCandidateCount bounds the 4-bit records that a search scores, and maxAddedRowCount the rows that it reads. Each row takes
	// four requests, and one per newer segment.
	maxCandidateCount, maxAddedRowCount = 1 << 17, 1024
	// While too few rows match, each round reads roundGrowth times as many as all earlier ones.
	roundGrowth = 4
)

// Source is the state of one partition.
type Source struct {
	Config   table.Config
	Manifest *collection.Manifest
	// Batches is the log from Manifest.CompactedOffset to Query.Offset.
	Batches []byte
}

// Query is a search of the rows before Offset.
type Query struct {
	Filter      *filter.Filter
	Vector      []float32
	ResultCount int
	Offset      collection.Offset
}

// candidate is a row that no excerpt has yet.
type candidate struct {
	segment.Candidate
	source *largeSegment
}

// LoadTables returns a table for each of sources, on which query has the result that it has on the whole partitions.
// They answer no other read correctly, and lack write offsets. The caller closes them. The error is segment.ErrNoExcerpt
// if query needs the whole partitions.
func LoadTables(ctx context.Context, sources []Source, query *Query) (table.Group, error) {
	if query.ResultCount < 1 || query.ResultCount > maxAddedRowCount/roundGrowth {
		return nil, segment.ErrNoExcerpt
	}
	partitions := make([]*partition, len(sources))
	for index, source := range sources {
		partitions[index] = &partition{Source: source, query: query, maxCandidateCount: maxCandidateCount / len(sources), addedPrefixes: map[segment.HashPrefix]bool{}}
		defer partitions[index].closeFiles()
	}
	if err := runConcurrently(ctx, partitions, (*partition).findCandidates); err != nil {
		return nil, err
	}
	if !slices.ContainsFunc(partitions, func(p *partition) bool { return len(p.excerpts) > 0 }) {
		return nil, segment.ErrNoExcerpt
	}
	var candidates []candidate
	for _, p := range partitions {
		for _, large := range p.excerpts {
			for _, found := range large.candidates {
				candidates = append(candidates, candidate{found, large})
			}
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int { return cmp.Compare(left.MinDistance, right.MinDistance) })
	return addCandidatesUntilComplete(ctx, partitions, candidates, query)
}

// addCandidatesUntilComplete takes candidates by ascending MinDistance.
func addCandidatesUntilComplete(ctx context.Context, partitions []*partition, candidates []candidate, query *Query) (table.Group, error) {
	countWithin := func(distance float64) int {
		return sort.Search(len(candidates), func(index int) bool { return candidates[index].MinDistance > distance })
	}
	for addedCount, neededCount := 0, countWithin(predictLastDistance(candidates, query.ResultCount)); neededCount <= maxAddedRowCount; {
		for _, added := range candidates[addedCount:neededCount] {
			added.source.pendingRows = append(added.source.pendingRows, added.RowLocator)
		}
		addedCount = neededCount
		if err := runConcurrently(ctx, partitions, (*partition).reloadTable); err != nil {
			return nil, err
		}
		tables := make(table.Group, len(partitions))
		for index, p := range partitions {
			tables[index] = p.table
		}
		lastDistance, err := findLastDistance(ctx, tables, query)
		if err != nil {
			return nil, err
		}
		if neededCount = countWithin(lastDistance); neededCount <= addedCount {
			for _, p := range partitions {
				p.table = nil
			}
			return tables, nil
		}
		if math.IsInf(lastDistance, 1) {
			neededCount = min(neededCount, (roundGrowth+1)*addedCount)
		}
	}
	return nil, segment.ErrNoExcerpt
}

// predictLastDistance returns the resultCount-th smallest estimate, or +Inf.
func predictLastDistance(candidates []candidate, resultCount int) float64 {
	var estimates []float64
	for index := range candidates {
		if estimate := candidates[index].EstimatedDistance; !math.IsNaN(estimate) {
			estimates = append(estimates, estimate)
		}
	}
	if len(estimates) < resultCount {
		return math.Inf(1)
	}
	slices.Sort(estimates)
	return estimates[resultCount-1]
}

// findLastDistance returns the ranking distance of the last result of query, or +Inf if there are too few results.
func findLastDistance(ctx context.Context, tables table.Group, query *Query) (float64, error) {
	lists, err := tables.Search(ctx, &table.SearchRequest{
		Selector: table.Selector{Filter: query.Filter, AtOffset: query.Offset, HasOffset: true},
		Vectors:  [][]float32{query.Vector}, ResultCount: query.ResultCount,
	})
	if err != nil || lists[0].CountRows() < query.ResultCount {
		return math.Inf(1), err
	}
	return slices.Collect(lists[0].IterateRows())[query.ResultCount-1].RankingDistance, nil
}

// runConcurrently calls run for each of values on its own goroutine.
func runConcurrently[T any](ctx context.Context, values []T, run func(T, context.Context) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, value := range values {
		group.Go(func() (err error) {
			defer pagefault.Recover(pagefault.Enable(), &err)
			return run(value, ctx)
		})
	}
	return group.Wait()
}
