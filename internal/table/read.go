package table

import (
	"context"
	"math"

	"github.com/nerola/logvec/internal/collection"
	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/index"
	"github.com/nerola/logvec/internal/segment"
)

// Include is the set of optional fields in a result. IDs, insertion offsets and distances are always returned.
type Include uint8

// The optional fields.
const (
	IncludeVector   Include = 1 << segment.ColumnVector
	IncludeDocument Include = 1 << segment.ColumnDocument
	IncludeURI      Include = 1 << segment.ColumnURI
	IncludeMetadata Include = 1 << segment.ColumnMetadata
)

// NoLimit is the Limit that returns every selected row.
const NoLimit = -1

// SearchRequest asks for the nearest selected rows of each vector.
type SearchRequest struct {
	Selector
	Vectors     [][]float32
	ResultCount int
	// IsExact compares every selected float32 vector, to measure recall.
	IsExact bool
	Include Include
	// MaxResultBytes limits the results of all vectors together. Zero is no limit.
	MaxResultBytes int
	// AdmitResult may be nil.
	AdmitResult AdmitResultFunc
}

// GetRequest asks for one page of the selected rows.
type GetRequest struct {
	Selector
	SkipCount int
	Limit     int
	Include   Include
	// MaxResultBytes is zero for no limit.
	MaxResultBytes int
	// AdmitResult may be nil.
	AdmitResult AdmitResultFunc
}

// Count returns the number of selected rows.
func (t *Table) Count(ctx context.Context, selector *Selector) (int, error) {
	v, err := t.acquireVersion()
	if err != nil {
		return 0, err
	}
	defer releaseSegments(v.getSegmentParts())
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, selector)
	if err != nil {
		return 0, err
	}
	rowCount := 0
	if selector.InsertionOffsets == (collection.OffsetRange{}) {
		for partIndex := range selections {
			rowCount += selections[partIndex].countRows()
		}
		return rowCount, nil
	}
	for _, c := range v.openCursors(s, selections, selector.InsertionOffsets) {
		rowCount += c.countRowsUntil(c.end)
	}
	return rowCount, nil
}

// Get returns selected rows in ascending insertion offset.
func (t *Table) Get(ctx context.Context, request *GetRequest) (Rows, error) {
	v, err := t.acquireVersion()
	if err != nil {
		return nil, err
	}
	defer releaseSegments(v.getSegmentParts())
	s := acquireScratch()
	defer s.releaseScratch()
	isFound, err := v.probeEarliestRows(ctx, s, request)
	if err == nil && !isFound {
		err = v.selectPage(ctx, s, request)
	}
	if err != nil {
		return nil, err
	}
	encoder := resultEncoder{columns: segment.Columns(request.Include), admitResult: request.AdmitResult, maxBytes: request.MaxResultBytes}
	if err := encoder.addList(ctx, v, s, nil); err != nil {
		return nil, err
	}
	var lists [1]Rows
	err = encoder.encodeLists(v, s, lists[:])
	return lists[0], err
}

// selectPage sets s.locations to the page of request.
func (v *version) selectPage(ctx context.Context, s *scratch, request *GetRequest) error {
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil {
		return err
	}
	cursors := v.openCursors(s, selections, request.InsertionOffsets)
	skipRows(cursors, request.SkipCount, v.offset)
	limit := request.Limit
	if limit < 0 {
		limit = math.MaxInt
	}
	s.locations = appendMergedRows(s.locations, cursors, limit)
	return nil
}

// Search returns, for each vector, the nearest selected rows in ascending exact distance.
func (t *Table) Search(ctx context.Context, request *SearchRequest) ([]Rows, error) {
	v, err := t.acquireVersion()
	if err != nil {
		return nil, err
	}
	defer releaseSegments(v.getSegmentParts())
	for _, vector := range request.Vectors {
		if v.dimension != 0 && len(vector) != v.dimension {
			return nil, errcode.Errorf(errcode.InvalidArgument,
				"Collection expecting embedding with dimension of %d, got %d (dimension mismatch)", v.dimension, len(vector))
		}
	}
	if results, err := t.probeNearestRows(ctx, v, request); results != nil || err != nil {
		return results, err
	}
	s := acquireScratch()
	defer s.releaseScratch()
	selections, err := v.selectRows(ctx, s, &request.Selector)
	if err != nil {
		return nil, err
	}
	partIndexes := v.prepareSearchParts(s, selections)
	results := make([]Rows, len(request.Vectors))
	if len(partIndexes) == 0 {
		return results, nil
	}
	encoder := request.makeEncoder()
	for _, vector := range request.Vectors {
		query := index.Query{Space: t.config.Space, Vector: vector, Count: request.ResultCount, Exact: request.IsExact}
		if s.results, err = t.config.Searcher.Search(ctx, query, s.searchParts, s.results[:0]); err != nil {
			return nil, err
		}
		s.setLocations(partIndexes, s.results)
		if err := encoder.addList(ctx, v, s, s.results); err != nil {
			return nil, err
		}
	}
	return results, encoder.encodeLists(v, s, results)
}

// setLocations sets s.locations to the rows of results. partIndexes comes from prepareSearchParts.
func (s *scratch) setLocations(partIndexes []uint32, results []index.Result) {
	s.locations = s.locations[:0]
	for _, result := range results {
		s.locations = append(s.locations, rowLocation{partIndexes[result.PartIndex], result.Row})
	}
}

// prepareSearchParts fills s.searchParts with the parts that have selected rows, and returns their indexes in v.
func (v *version) prepareSearchParts(s *scratch, selections []rowSet) []uint32 {
	partIndexes := s.rows.allocateSlice(len(selections))[:0]
	for partIndex := range selections {
		if selectedCount := selections[partIndex].countRows(); selectedCount > 0 {
			s.searchParts = append(s.searchParts, v.parts[partIndex].makeSearchPart(s, &selections[partIndex], selectedCount))
			partIndexes = append(partIndexes, uint32(partIndex))
		}
	}
	return partIndexes
}

func (p *part) makeSearchPart(s *scratch, selection *rowSet, selectedCount int) index.Part {
	var searchPart index.Part
	if p.memtable != nil {
		searchPart = index.Part{Set: p.memtable.vectors, RowCount: selection.rowCount}
	} else {
		searchPart = p.segment.vectors
	}
	if selectedCount*sparseRatio <= selection.rowCount {
		selection.convertToList(s)
	}
	if selectedCount < selection.rowCount {
		searchPart.AllowedRows, searchPart.AllowedBitmap = selection.list, selection.bitmap
	}
	return searchPart
}
