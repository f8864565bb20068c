package table

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
)

// A text condition reads every candidate that the signatures leave: 0.1 to 0.3 s per million rows. A get or
// a search with a limit therefore first tests only the earliest or nearest candidates. If too few of them match
// it reads them all, so the answer is never shorter.
const (
	// A request tests at most one in textProbeRatio of the rows that its other conditions leave.
	textProbeRatio = 16
	// maxTextProbeCount bounds the rows that a get tests, and maxNearestProbeCount those of a search, which
	// also reads their vectors.
	maxTextProbeCount    = 1 << 16
	maxNearestProbeCount = 1 << 12
	textProbeGrowth      = 8
)

// removeTextConditions returns a selector for a superset of the rows that needs no document, and false if
// selector has no text condition worth deferring.
func removeTextConditions(selector Selector) (Selector, bool) {
	node := selector.Filter
	if node == nil || selector.IDs != nil || !node.NeedsDocument() {
		return selector, false
	}
	if selector.Filter = nil; node.Kind == filter.KindAnd {
		selector.Filter = filter.NewAnd(slices.DeleteFunc(slices.Clone(node.Children), (*filter.Filter).NeedsDocument)...)
	}
	return selector, true
}

func countSelectedRows(selections []rowSet) (rowCount int) {
	for partIndex := range selections {
		rowCount += selections[partIndex].countRows()
	}
	return rowCount
}

// matchLocations reads the rows at locations, and calls onMatch with the index of each that matches node.
func (v *version) matchLocations(ctx context.Context, s *scratch, node *filter.Filter, locations []rowLocation, onMatch func(int)) error {
	meter := overload.GetMeter(ctx)
	return s.reader.visitRows(ctx, v.parts, locations, getFilterColumns(node), func(index int, stored *storedRow) error {
		if matchRecord(meter, node, stored.values[segment.ColumnID], stored.getMetadata(), stored.values[segment.ColumnDocument]) {
			onMatch(index)
		}
		return meter.GetError()
	})
}

// probeEarliestRows sets s.locations to the page of request, or returns false if that needs a full selection.
func (v *version) probeEarliestRows(ctx context.Context, s *scratch, request *GetRequest) (isFound bool, err error) {
	superset, hasText := removeTextConditions(request.Selector)
	if !hasText || request.Limit <= 0 || max(request.Limit, request.SkipCount) > maxTextProbeCount {
		return false, nil
	}
	probe := acquireScratch()
	defer probe.releaseScratch()
	selections, err := v.selectRows(ctx, probe, &superset)
	if err != nil {
		return false, err
	}
	neededCount, maxProbeCount := request.SkipCount+request.Limit, min(countSelectedRows(selections)/textProbeRatio, maxTextProbeCount)
	cursors := v.openCursors(probe, selections, request.InsertionOffsets)
	var matches []rowLocation
	for testedCount, probeCount := 0, 2*neededCount; probeCount <= maxProbeCount; probeCount *= 2 {
		probe.locations = appendMergedRows(probe.locations[:0], slices.Clone(cursors), probeCount)
		untested := probe.locations[testedCount:]
		if err := v.matchLocations(ctx, probe, request.Filter, untested, func(index int) { matches = append(matches, untested[index]) }); err != nil {
			return false, err
		}
		if testedCount = len(probe.locations); len(matches) >= neededCount {
			s.locations = append(s.locations, matches[request.SkipCount:neededCount]...)
			return true, nil
		}
	}
	return false, nil
}

// probeNearestRows returns the results of request, or nil if they need a full selection.
func (v *version) probeNearestRows(ctx context.Context, config *Config, request *SearchRequest) ([]Rows, error) {
	superset, hasText := removeTextConditions(request.Selector)
	if !hasText || request.IsExact || request.MergeHints.IsCopyLookup() ||
		request.ResultCount <= 0 || request.ResultCount > maxNearestProbeCount {
		return nil, nil
	}
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &superset)
	if err == nil {
		err = v.narrowBySignatures(ctx, s, selections, request.Filter)
	}
	if err != nil {
		return nil, err
	}
	maxProbeCount := min(countSelectedRows(selections)/textProbeRatio/max(1, len(request.Vectors)), maxNearestProbeCount)
	if request.ResultCount*textProbeGrowth/2 > maxProbeCount {
		return nil, nil
	}
	partIndexes := v.prepareSearchParts(s, selections, superset.Filter)
	return v.searchLists(ctx, config, s, request, partIndexes, func(ctx context.Context, s *scratch, vector []float32) (_ []index.Result, err error) {
		var matches []index.Result
		for probeCount := request.ResultCount * textProbeGrowth / 2; len(matches) < request.ResultCount; probeCount *= textProbeGrowth {
			if probeCount > maxProbeCount {
				return nil, errNeedsExactSelection
			}
			query := index.Query{Space: config.Space, Vector: vector, Count: probeCount}
			if s.results, err = config.Searcher.Search(ctx, query, s.searchParts, s.results[:0]); err != nil {
				return nil, err
			}
			matches = matches[:0]
			s.setLocations(partIndexes, s.results)
			if err := v.matchLocations(ctx, s, request.Filter, s.locations, func(index int) { matches = append(matches, s.results[index]) }); err != nil {
				return nil, err
			}
		}
		return matches[:request.ResultCount], nil
	})
}
