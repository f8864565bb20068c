package table

import (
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
}

func (r *SearchRequest) makeEncoder() resultEncoder {
	return resultEncoder{columns: segment.Columns(r.Include), admitResult: r.AdmitResult, maxBytes: r.MaxResultBytes}
}

func (e *resultEncoder) includesVersion() bool { return Include(e.columns)&IncludeVersion != 0 }

func (e *resultEncoder) getRecordColumns() segment.Columns {
	return e.columns&segment.AllColumns | segment.ColumnID.GetMask()
}

// addList measures the rows at s.locations, as one list without distances.
func (e *resultEncoder) addList(ctx context.Context, v *version, s *scratch) error {
	s.resultListEnds = append(s.resultListEnds, len(s.resultLocations)+len(s.locations))
	return e.addRows(ctx, v, s)
}

// addSearchLists measures the rows of all lists together. partIndexes comes from prepareSearchParts.
func (e *resultEncoder) addSearchLists(ctx context.Context, v *version, s *scratch, partIndexes []uint32, lists ...[]index.Result) error {
	for _, results := range lists {
		s.searchResults = append(s.searchResults, results...)
		e.sizeBytes += rankingDistanceBytes * len(results)
		for _, result := range results {
			if result.Mark != 0 {
				e.sizeBytes++
			}
		}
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
	if e.includesVersion() {
		e.sizeBytes += versionBytes * len(s.locations)
	}
	var unmeasured []rowLocation
	for rowIndex, location := range s.locations {
		if err := meter.Charge(rowReadCost); err != nil {
			return err
		}
		if rowIndex%readBatchRowCount == 0 {
			s.reader.setLocations(v.parts, s.locations[rowIndex:min(rowIndex+readBatchRowCount, len(s.locations))])
			if err := s.reader.locateRows(ctx, e.getRecordColumns()); err != nil {
				return err
			}
		}
		sizeBytes, lacksMetadata := s.reader.measureNextRow()
		if lacksMetadata {
			unmeasured = append(unmeasured, location)
		}
		if err := e.addBytes(rowHeaderBytes+sizeBytes, rowIndex, len(s.locations)); err != nil {
			return err
		}
	}
	s.resultLocations = append(s.resultLocations, s.locations...)
	columns := segment.ColumnMetadata.GetMask()
	return s.reader.visitRows(ctx, v.parts, unmeasured, columns, func(index int, stored *storedRow) error {
		return e.addBytes(record.GetFieldSize(measurePatchedMetadata(stored.getMetadata())), index, len(s.locations))
	})
}

func (e *resultEncoder) addBytes(sizeBytes, rowIndex, rowCount int) error {
	e.sizeBytes += sizeBytes
	if e.maxBytes > 0 && e.sizeBytes > e.maxBytes {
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
	output, listIndex, listPosition := make(Rows, 0, e.sizeBytes), 0, 0
	columns := e.getRecordColumns() | segment.ColumnInsertionOffset.GetMask()
	return s.reader.visitRows(ctx, v.parts, s.resultLocations, columns, func(rowIndex int, stored *storedRow) error {
		for rowIndex == s.resultListEnds[listIndex] {
			listIndex, listPosition = listIndex+1, len(output)
		}
		row := Row{Record: stored.getBaseRecord(), InsertionOffset: stored.getInsertionOffset()}
		if e.includesVersion() {
			location := s.resultLocations[rowIndex]
			row.Version = RowVersion(v.parts[location.partIndex].getWriteOffset(location.row)) + 1
		}
		if len(s.searchResults) > 0 {
			result := &s.searchResults[rowIndex]
			row.Distance, row.RankingDistance, row.HasRankingDistance = result.Distance, result.RankingDistance, true
			row.Mark = result.Mark
		}
		output = appendPatchedRow(output, &row, stored.patches)
		lists[listIndex] = slices.Clip(output[listPosition:])
		return nil
	})
}
