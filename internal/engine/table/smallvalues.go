package table

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
)

// The fold copies inherited values below minLargeValueBytes. A streamed segment would keep a whole block in memory for each,
// so a compaction reads them before its fold, in one ascending pass. The fold fetches any value that this pass has not read.

type valueKey struct {
	row    uint32
	column segment.Column
}

// preloadSmallValues sets smallValues of the streamed segments from which a record of batchLists can inherit.
func (v *version) preloadSmallValues(ctx context.Context, hashes collection.HashRange, batchLists [][]byte) error {
	inheritedColumns := map[*openSegment]map[uint32]segment.Columns{}
	for _, source := range v.listStreamedSegments() {
		inheritedColumns[source] = map[uint32]segment.Columns{}
	}
	if len(inheritedColumns) == 0 {
		return nil
	}
	addRecord := func(_ int, operand record.Record) bool {
		if hash := collection.HashRecordID(operand.ID); hashes.ContainsHash(hash) {
			location, isLive := v.findLiveRow(hash, operand.ID, 0, v.segmentCount)
			if columnsByRow := inheritedColumns[v.parts[location.partIndex].segment]; isLive && columnsByRow != nil {
				columnsByRow[location.row] |= getInheritedColumns(&operand)
			}
		}
		return true
	}
	for _, batches := range batchLists {
		for len(batches) > 0 {
			batch, remaining, err := record.ReadBatch(batches)
			if err != nil {
				return err
			}
			if batches = remaining; record.GetEffect(batch.Operation, true) == record.EffectReplace {
				batch.IterateRecords()(addRecord)
			}
		}
	}
	for partIndex := range v.segmentCount {
		p := &v.parts[partIndex]
		if err := p.readSmallValues(ctx, inheritedColumns[p.segment]); err != nil {
			return err
		}
	}
	return nil
}

func (p *part) readSmallValues(ctx context.Context, columnsByRow map[uint32]segment.Columns) error {
	if len(columnsByRow) == 0 {
		return nil
	}
	if err := p.segment.FetchValueLocations(ctx); err != nil {
		return err
	}
	var requests []segment.ValueRequest
	rows := slices.Sorted(maps.Keys(columnsByRow))
	for _, column := range valueColumns {
		for _, row := range rows {
			if value := p.segment.GetUnfetchedValue(row, column); columnsByRow[row].HasColumn(column) && value != nil && len(value) < minLargeValueBytes {
				requests = append(requests, segment.ValueRequest{Segment: p.segment.Indexed, Row: row, Column: column})
			}
		}
	}
	reader, err := segment.OpenValueReader(ctx, requests)
	if err != nil {
		return err
	}
	p.smallValues = make(map[valueKey][]byte, len(requests))
	for _, request := range requests {
		value, err := reader.ReadValue(ctx)
		if err != nil {
			return err
		}
		p.smallValues[valueKey{request.Row, request.Column}] = bytes.Clone(value)
	}
	return nil
}
