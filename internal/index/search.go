// Package index answers nearest-neighbour queries over mutable vector sets and immutable indexes.
package index

import (
	"context"
	"math"
	"slices"
	"sync"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/vector"
)

var infinity = math.Inf(1)

// Query is a nearest-neighbour query.
type Query struct {
	Space  collection.Space
	Vector []float32
	// Count is the number of results.
	Count int
	// Exact computes the float32 distance of every allowed row, for measuring recall.
	Exact bool
}

// Result is one row of a search result.
type Result struct {
	PartIndex int
	Row       uint32
	// Distance equals vector.ComputeDistance of the query and the row.
	Distance float32
}

// SearcherConfig configures a Searcher.
type SearcherConfig struct{ WorkerCount int }

// Searcher runs searches. A nil Searcher is valid.
type Searcher struct{}

// NewSearcher returns a Searcher.
func NewSearcher(SearcherConfig) *Searcher { return &Searcher{} }

// Close releases the Searcher.
func (s *Searcher) Close() {}

type search struct {
	nearest nearestRows
	rows    [256]uint32
	vectors []float32
}

var searchPool = sync.Pool{New: func() any { return new(search) }}

// Search appends the min(query.Count, allowed rows) nearest rows to destination, by ascending distance.
func (s *Searcher) Search(ctx context.Context, query Query, parts []Part, destination []Result) ([]Result, error) {
	state := searchPool.Get().(*search)
	defer searchPool.Put(state)
	state.nearest.reset(query.Count)
	dimension := len(query.Vector)
	for partIndex := range parts {
		part := &parts[partIndex]
		if err := part.validate(&query); err != nil || query.Count <= 0 {
			return destination, err
		}
		filter, cursor := newRowFilter(part), 0
		for rows := filter.readBatch(&cursor, state.rows[:]); len(rows) > 0; rows = filter.readBatch(&cursor, state.rows[:]) {
			if err := ctx.Err(); err != nil {
				return destination, err
			}
			if part.Index != nil {
				state.vectors = slices.Grow(state.vectors[:0], len(rows)*dimension)[:len(rows)*dimension]
				if err := part.Fetch(ctx, rows, state.vectors); err != nil {
					return destination, err
				}
			}
			for index, row := range rows {
				var values []float32
				if part.Index != nil {
					values = state.vectors[index*dimension:][:dimension]
				} else {
					values = part.Set.GetVector(row)
				}
				state.nearest.addRow(scoredRow{float64(vector.ComputeDistance(query.Space, query.Vector, values)), int32(partIndex), row})
			}
		}
	}
	slices.SortFunc(state.nearest.rows, compareDistances)
	for _, row := range state.nearest.rows {
		destination = append(destination, Result{int(row.partIndex), row.row, float32(row.distance)})
	}
	return destination, nil
}
