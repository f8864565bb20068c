package table

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

// resultFetchRowCount is the number of rows fetched at once, and so the most that an oversized result wastes.
const resultFetchRowCount = 4096

const maxPrefetchedValueBytes = 512

// rowReadCost estimates the time to rank, locate and measure one row of a result.
const rowReadCost = 500 * time.Nanosecond

// AdmitResultFunc is called with the size of a result before it is allocated.
type AdmitResultFunc func(sizeBytes int) error

// resultEncoder encodes the result lists of one request. It measures all of them first, so an oversized
// result allocates nothing, and any other is allocated once.
type resultEncoder struct {
	columns             segment.Columns
	admitResult         AdmitResultFunc
	sizeBytes, maxBytes int
	// isBypassing is set once a row was measured without a fetch. encodeLists then downloads it again.
	isBypassing bool
}

func (r *SearchRequest) makeEncoder() resultEncoder {
	return resultEncoder{columns: segment.Columns(r.Include), admitResult: r.AdmitResult, maxBytes: r.MaxResultBytes}
}

// appendResidentRequest is appendRowRequest that also covers fetched columns, which may have left the page cache.
func (p *part) appendResidentRequest(requests []segment.RowRequest, row uint32, columns segment.Columns) []segment.RowRequest {
	if p.memtable != nil {
		return p.memtable.appendDeferredRequests(requests, row, columns)
	}
	if p.segment.file == nil {
		return requests
	}
	return append(requests, segment.RowRequest{Segment: p.segment.Indexed, Row: row, Columns: columns})
}

// addList fetches and measures the rows at s.locations, as one list without distances.
func (e *resultEncoder) addList(ctx context.Context, v *version, s *scratch) error {
	s.resultListEnds = append(s.resultListEnds, len(s.resultLocations)+len(s.locations))
	return e.addRows(ctx, v, s)
}

// addSearchLists fetches and measures the rows of all lists together. partIndexes comes from prepareSearchParts.
func (e *resultEncoder) addSearchLists(ctx context.Context, v *version, s *scratch, partIndexes []uint32, lists ...[]index.Result) error {
	for _, results := range lists {
		s.searchResults = append(s.searchResults, results...)
		e.sizeBytes += rankingDistanceBytes * len(results)
		s.resultListEnds = append(s.resultListEnds, len(s.searchResults))
	}
	s.setLocations(partIndexes, lists...)
	return e.addRows(ctx, v, s)
}

func (e *resultEncoder) addRows(ctx context.Context, v *version, s *scratch) error {
	meter := overload.GetMeter(ctx)
	for _, location := range s.locations {
		if m := v.parts[location.partIndex].memtable; m != nil {
			vector.Prefetch(m.rows[location.row:][:1])
		}
	}
	for rowIndex, location := range s.locations {
		if err := meter.Charge(rowReadCost); err != nil {
			return err
		}
		if v.segmentCount > 0 && rowIndex%resultFetchRowCount == 0 {
			for _, fetched := range s.locations[rowIndex:min(rowIndex+resultFetchRowCount, len(s.locations))] {
				s.requests = v.parts[fetched.partIndex].appendResidentRequest(s.requests, fetched.row, e.columns|segment.ColumnID.GetMask())
			}
			isBypassing, err := s.fetchRequestsOrBypass(ctx)
			if err != nil {
				return err
			}
			if isBypassing {
				if err := e.measureUnfetchedRows(ctx, v, s.locations, rowIndex); err != nil {
					return err
				}
				break
			}
		}
		p := &v.parts[location.partIndex]
		// getRecord copies patched metadata.
		if p.memtable != nil && e.columns.HasColumn(segment.ColumnMetadata) {
			if err := e.checkSize(p.measureFetchedMetadata(location.row), rowIndex, len(s.locations)); err != nil {
				return err
			}
		}
		stored := p.getRecord(location.row, e.columns)
		// The cache misses of all rows overlap here, and would be serial in encodeLists.
		for _, value := range [...][]byte{stored.ID, stored.Metadata, stored.Document} {
			vector.Prefetch(value[:min(len(value), maxPrefetchedValueBytes)])
		}
		e.sizeBytes += rowHeaderBytes + stored.GetEncodedSize()
		if err := e.checkSize(e.sizeBytes, rowIndex, len(s.locations)); err != nil {
			return err
		}
	}
	s.resultLocations = append(s.resultLocations, s.locations...)
	return nil
}

// measureUnfetchedRows measures locations from firstIndex on, for a read that bypasses the disk cache.
func (e *resultEncoder) measureUnfetchedRows(ctx context.Context, v *version, locations []rowLocation, firstIndex int) error {
	meter, measured := overload.GetMeter(ctx), *e // The copy keeps e off the heap.
	err := visitUnfetchedRecords(ctx, v.iterateLocations(locations[firstIndex:]), e.columns, func(index int, _ partRow, stored *record.Record) error {
		measured.sizeBytes += rowHeaderBytes + stored.GetEncodedSize()
		return cmp.Or(meter.Charge(rowReadCost), measured.checkSize(measured.sizeBytes, firstIndex+index, len(locations)))
	})
	e.sizeBytes, e.isBypassing = measured.sizeBytes, true
	return err
}

func (e *resultEncoder) checkSize(sizeBytes, rowIndex, rowCount int) error {
	if e.maxBytes > 0 && sizeBytes > e.maxBytes {
		return errcode.Errorf(errcode.TooLarge,
			"result exceeds max_result_bytes=%d at row %d of %d: request fewer rows or fields", e.maxBytes, rowIndex+1, rowCount)
	}
	return nil
}

// encodeLists sets one element of lists for each added list.
func (e *resultEncoder) encodeLists(ctx context.Context, v *version, s *scratch, lists []Rows) error {
	if e.admitResult != nil {
		if err := e.admitResult(e.sizeBytes); err != nil {
			return err
		}
	}
	if e.isBypassing {
		return e.encodeUnfetchedLists(ctx, v, s, lists)
	}
	output, rowIndex := make(Rows, 0, e.sizeBytes), 0
	for listIndex, endIndex := range s.resultListEnds {
		for ; rowIndex < endIndex; rowIndex++ {
			location := s.resultLocations[rowIndex]
			p := &v.parts[location.partIndex]
			row := Row{Record: p.getRecord(location.row, e.columns), InsertionOffset: p.getInsertionOffset(location.row)}
			s.setDistances(&row, rowIndex)
			output = AppendRow(output, &row)
		}
		lists[listIndex], output = slices.Clip(output), output[len(output):]
	}
	return nil
}

func (e *resultEncoder) encodeUnfetchedLists(ctx context.Context, v *version, s *scratch, lists []Rows) error {
	output, listIndex, listPosition := make(Rows, 0, e.sizeBytes), 0, 0
	return visitUnfetchedRecords(ctx, v.iterateLocations(s.resultLocations), e.columns, func(rowIndex int, source partRow, stored *record.Record) error {
		for rowIndex == s.resultListEnds[listIndex] {
			listIndex, listPosition = listIndex+1, len(output)
		}
		row := Row{Record: *stored, InsertionOffset: source.part.getInsertionOffset(source.row)}
		s.setDistances(&row, rowIndex)
		output = AppendRow(output, &row)
		lists[listIndex] = slices.Clip(output[listPosition:])
		return nil
	})
}

// setDistances completes the row at rowIndex of all lists, if they are those of a search.
func (s *scratch) setDistances(row *Row, rowIndex int) {
	if len(s.searchResults) > 0 {
		result := &s.searchResults[rowIndex]
		row.Distance, row.RankingDistance, row.HasRankingDistance = result.Distance, result.RankingDistance, true
	}
}
