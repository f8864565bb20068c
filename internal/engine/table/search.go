package table

import (
	"cmp"
	"context"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

// Search returns, for each vector, the nearest selected rows in ascending exact distance.
func (t *Table) Search(ctx context.Context, request *SearchRequest) ([]Rows, error) {
	return Group{t}.Search(ctx, request)
}

// Search is Table.Search over all tables, with one threshold and one rerank.
func (g Group) Search(ctx context.Context, request *SearchRequest) (_ []Rows, err error) {
	defer pagefault.Recover(pagefault.Enable(), &err)
	v, err := g.acquireVersion(&request.Selector)
	if err != nil {
		return nil, err
	}
	defer g.releaseVersion(v)
	if err := v.validateDimensions(request.Vectors); err != nil {
		return nil, err
	}
	config := &g[0].config
	if results, err := v.probeNearestRows(ctx, config, request); results != nil || err != nil {
		return results, err
	}
	// An exact selection reads the metadata of one row per segment. With many segments it is cheaper to search
	// a superset and test the results, whose metadata is usually returned anyway.
	if request.Filter != nil && request.IDs == nil && 2*v.segmentCount/max(1, len(request.Vectors)) > request.ResultCount {
		if results, err := v.searchSelection(ctx, config, request, true); results != nil || err != nil {
			return results, err
		}
	}
	return v.searchSelection(ctx, config, request, false)
}

func (v *version) validateDimensions(vectors [][]float32) error {
	for _, vector := range vectors {
		if v.dimension != 0 && len(vector) != v.dimension {
			return errcode.Errorf(errcode.InvalidArgument,
				"Collection expecting embedding with dimension of %d, got %d (dimension mismatch)", v.dimension, len(vector))
		}
	}
	return nil
}

// searchSelection returns nil if allowsSuperset is set and a result does not match the filter.
func (v *version) searchSelection(ctx context.Context, config *Config, request *SearchRequest, allowsSuperset bool) ([]Rows, error) {
	s := acquireScratch()
	defer s.releaseScratch()
	s.allowsSuperset, s.defersDeadRows = allowsSuperset, true
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil {
		return nil, err
	}
	partIndexes := v.prepareSearchParts(s, selections, request.Filter)
	if len(partIndexes) == 0 {
		return make([]Rows, len(request.Vectors)), nil
	}
	if s.selectionSearch = (selectionSearch{v, config, request, partIndexes, allowsSuperset}); s.findNearest == nil {
		s.findNearest = s.selectionSearch.findNearest
	}
	return v.searchLists(ctx, config, s, request, partIndexes, s.findNearest)
}

// selectionSearch is the state of searchSelection. It is part of a scratch, so that a search allocates no closure.
type selectionSearch struct {
	version        *version
	config         *Config
	request        *SearchRequest
	partIndexes    []uint32
	allowsSuperset bool
}

// findNearest is a findNearestFunc.
func (q *selectionSearch) findNearest(ctx context.Context, s *scratch, vector []float32) (_ []index.Result, err error) {
	query := index.Query{
		Space: q.config.Space, Vector: vector, Count: q.request.ResultCount, Exact: q.request.IsExact,
		Prefetch: q.version.makeVectorPrefetch(s, q.partIndexes), MergeHints: q.request.MergeHints,
	}
	if s.results, err = q.config.Searcher.Search(ctx, query, s.searchParts, s.results[:0]); err != nil || !q.allowsSuperset {
		return s.results, err
	}
	s.setLocations(q.partIndexes, s.results)
	matchCount := 0
	if err := q.version.matchLocations(ctx, s, q.request.Filter, s.locations, func(int) { matchCount++ }); err != nil || matchCount < len(s.locations) {
		return nil, cmp.Or(err, errNeedsExactSelection)
	}
	return s.results, nil
}

// makeVectorPrefetch returns the index.Query.Prefetch that reads the vectors of all segments in one round.
func (v *version) makeVectorPrefetch(s *scratch, partIndexes []uint32) func(context.Context, []index.Result) error {
	if v.segmentCount == 0 {
		return nil
	}
	return func(ctx context.Context, rows []index.Result) error {
		s.reader.rows = resetSlice(s.reader.rows)
		for _, row := range rows {
			if s.searchParts[row.PartIndex].Index != nil { // The vectors of a Set are in memory.
				source := cmp.Or(s.deferredSearchParts[row.PartIndex].source, &v.parts[partIndexes[row.PartIndex]])
				s.reader.rows = append(s.reader.rows, partRow{source, row.Row})
			}
		}
		return s.reader.prefetchRows(ctx, segment.ColumnVector.GetMask())
	}
}

// setLocations sets s.locations to the rows of lists. partIndexes comes from prepareSearchParts.
func (s *scratch) setLocations(partIndexes []uint32, lists ...[]index.Result) {
	s.locations = s.locations[:0]
	for _, results := range lists {
		for _, result := range results {
			s.locations = append(s.locations, rowLocation{partIndexes[result.PartIndex], s.getResultRow(result)})
		}
	}
}

// deferredSearchPart searches source for the deferred vectors of the first rowCount rows of memtable.
type deferredSearchPart struct {
	source   *part
	memtable *memtable
	rowCount int
}

// getResultRow returns the row of result in its part of the version.
func (s *scratch) getResultRow(result index.Result) uint32 {
	deferred, isDeferred := s.deferredSearchParts[result.PartIndex]
	if !isDeferred {
		return result.Row
	}
	var buffer [segment.IDBufferSize]byte
	row, _ := deferred.memtable.findRow(deferred.source.readID(buffer[:], result.Row), deferred.rowCount)
	return row
}

// prepareSearchParts fills s.searchParts with the parts that have selected rows, and returns their indexes in v.
// node is the filter of selections.
func (v *version) prepareSearchParts(s *scratch, selections []rowSet, node *filter.Filter) []uint32 {
	partIndexes := s.rows.allocateSlice(len(selections))[:0]
	for partIndex := range selections {
		if m := v.parts[partIndex].memtable; m != nil {
			for _, group := range m.extractDeferredRows(s, &selections[partIndex], segment.ColumnVector) {
				if s.deferredSearchParts == nil {
					s.deferredSearchParts = map[int]deferredSearchPart{}
				}
				deferred := deferredSearchPart{&group.source, m, selections[partIndex].rowCount}
				s.deferredSearchParts[len(s.searchParts)] = deferred
				searchPart := group.source.makeSearchPart(s, &group.sourceRows, len(group.valueIndexes), nil)
				s.searchParts = append(s.searchParts, searchPart)
				partIndexes = append(partIndexes, uint32(partIndex))
			}
		}
		if selectedCount := selections[partIndex].countRows(); selectedCount > 0 {
			s.searchParts = append(s.searchParts, v.parts[partIndex].makeSearchPart(s, &selections[partIndex], selectedCount, node))
			partIndexes = append(partIndexes, uint32(partIndex))
		}
	}
	return partIndexes
}

func (p *part) makeSearchPart(s *scratch, selection *rowSet, selectedCount int, node *filter.Filter) index.Part {
	var searchPart index.Part
	if p.memtable != nil {
		searchPart = index.Part{Set: p.memtable.vectors, RowCount: selection.rowCount, Insertions: p.memtable}
	} else {
		searchPart = p.segment.vectors
	}
	if selectedCount*sparseRatio <= selection.rowCount {
		selection.convertToList(s)
	}
	if selectedCount < selection.rowCount {
		searchPart.AllowedRows, searchPart.AllowedBitmap = selection.list, selection.bitmap
	}
	if rows := searchPart.AllowedRows; rows != nil && searchPart.Index != nil {
		if term := p.segment.FindCoveredTerm(node); term != nil {
			searchPart.FlatRecords = p.segment.LocateFlatRecords(term, rows, s.rows.allocateSlice(len(rows)))
		}
	}
	searchPart.IsExcluded = selection.isDead
	return searchPart
}
