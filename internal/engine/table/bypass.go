package table

import (
	"context"
	"iter"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/wire"
)

// bypassBatchRowCount bounds the requests of one segment.ValueReader to about 1 MiB per column.
const bypassBatchRowCount = 1 << 15

// fetchRequestsOrBypass is fetchRequests within segment.FetchOrBypass.
func (s *scratch) fetchRequestsOrBypass(ctx context.Context) (isBypassing bool, err error) {
	if len(s.requests) == 0 {
		return false, nil
	}
	isBypassing, err = segment.FetchOrBypass(ctx, func() error { return s.fetchRequests(ctx) })
	s.requests = resetSlice(s.requests)
	return isBypassing, err
}

type partRow struct {
	part *part
	row  uint32
}

// recordVisitor receives a row and its index in the sequence. It must not retain stored.
type recordVisitor func(index int, row partRow, stored *record.Record) error

func (v *version) iterateLocations(locations []rowLocation) iter.Seq[partRow] {
	return func(yield func(partRow) bool) {
		for _, location := range locations {
			if !yield(partRow{&v.parts[location.partIndex], location.row}) {
				return
			}
		}
	}
}

// locateValue returns a request without a Segment if the value is in a memtable.
func (r partRow) locateValue(column segment.Column) (request segment.ValueRequest, patches []record.Metadata) {
	if r.part.memtable == nil {
		return segment.ValueRequest{Segment: r.part.segment.Indexed, Row: r.row, Column: column}, nil
	}
	if value := r.part.memtable.findDeferredValue(r.row, column); value.needsFetch {
		return segment.ValueRequest{Segment: value.source.Indexed, Row: value.sourceRow, Column: column}, value.patches
	}
	return segment.ValueRequest{}, nil
}

// visitUnfetchedRecords calls visit with the result of part.getRecord for each of rows, and adds nothing to the disk cache.
func visitUnfetchedRecords(ctx context.Context, rows iter.Seq[partRow], columns segment.Columns, visit recordVisitor) error {
	var batch []partRow
	firstIndex := 0
	for row := range rows {
		if batch = append(batch, row); len(batch) == bypassBatchRowCount {
			if err := visitUnfetchedBatch(ctx, batch, firstIndex, columns, visit); err != nil {
				return err
			}
			batch, firstIndex = batch[:0], firstIndex+len(batch)
		}
	}
	return visitUnfetchedBatch(ctx, batch, firstIndex, columns, visit)
}

func visitUnfetchedBatch(ctx context.Context, rows []partRow, firstIndex int, columns segment.Columns, visit recordVisitor) error {
	var requests []segment.ValueRequest
	for _, row := range rows {
		for _, column := range inheritableColumns {
			if request, _ := row.locateValue(column); request.Segment != nil && columns.HasColumn(column) {
				requests = append(requests, request)
			}
		}
	}
	reader, err := segment.OpenValueReader(ctx, requests)
	if err != nil {
		return err
	}
	var stored record.Record
	for index, row := range rows {
		if stored, err = row.readRecord(ctx, reader, columns); err != nil {
			return err
		}
		if err := visit(firstIndex+index, row, &stored); err != nil {
			return err
		}
	}
	return nil
}

func (r partRow) readRecord(ctx context.Context, reader *segment.ValueReader, columns segment.Columns) (record.Record, error) {
	var values [len(inheritableColumns)][]byte
	for _, column := range inheritableColumns {
		if !columns.HasColumn(column) {
			continue
		}
		request, patches := r.locateValue(column)
		if request.Segment == nil {
			values[column] = r.part.getValue(r.row, column)
			continue
		}
		data, err := reader.ReadValue(ctx)
		if err != nil {
			return record.Record{}, err
		}
		values[column] = largeValue{data: data, patches: patches}.getBytes()
	}
	return record.Record{
		ID: r.part.getValue(r.row, segment.ColumnID), Vector: wire.CastFromBytes[float32](values[segment.ColumnVector]),
		Document: values[segment.ColumnDocument], URI: values[segment.ColumnURI], Metadata: values[segment.ColumnMetadata],
	}, nil
}

// matchUnfetchedRecords calls onMatch for each of rows that matches node.
func matchUnfetchedRecords(ctx context.Context, rows iter.Seq[partRow], node *filter.Filter, onMatch func(index int, row uint32)) error {
	meter := overload.GetMeter(ctx)
	return visitUnfetchedRecords(ctx, rows, getFilterColumns(node), func(index int, row partRow, stored *record.Record) error {
		if node.MatchMetered(meter, stored.Metadata, stored.Document) {
			onMatch(index, row.row)
		}
		return meter.GetError()
	})
}

// matchUnfetchedRows is matchRows for a read that bypasses the disk cache.
func (p *part) matchUnfetchedRows(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	matches, copiedPart, candidates := makeBitmap(s, selection.rowCount), new(*p), *selection // The copies keep the arguments off the heap.
	err := matchUnfetchedRecords(ctx, func(yield func(partRow) bool) {
		for row := range candidates.iterateRows() {
			if !yield(partRow{copiedPart, row}) {
				return
			}
		}
	}, node, func(_ int, row uint32) { matches[row/64] |= 1 << (row % 64) })
	selection.removeRows(s, func(row uint32) bool { return !hasBit(matches, row) })
	return err
}
