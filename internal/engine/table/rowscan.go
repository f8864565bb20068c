package table

import (
	"context"
	"iter"
	"time"

	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/platform/overload"
)

// fetchColumnsForScan fetches whole columns if that takes fewer requests than reading rowCount rows.
func (p *part) fetchColumnsForScan(ctx context.Context, rowCount int, columns segment.Columns) error {
	if p.segment == nil || p.segment.file == nil || rowCount*columnFetchRatio <= p.rowCount {
		return nil
	}
	return p.segment.FetchColumns(ctx, columns)
}

// scanRows passes the values of each of rows to visit, which must not retain them, and charges for reading them once.
func (p *part) scanRows(
	ctx context.Context, reader *rowReader, rows iter.Seq[uint32], columns segment.Columns, visit func(row uint32, stored *storedRow) error,
) error {
	const rowCost, byteCost = 100 * time.Nanosecond, time.Nanosecond
	meter := overload.GetMeter(ctx)
	visitBatch := func() error {
		if err := reader.locateRows(ctx, columns); err != nil {
			return err
		}
		for _, current := range reader.rows {
			stored, err := reader.readNextRow(ctx)
			if err != nil {
				return err
			}
			sizeBytes := len(stored.values[segment.ColumnDocument]) + len(stored.values[segment.ColumnMetadata]) + sumPatchBytes(stored.patches)
			if err := meter.Charge(rowCost + time.Duration(sizeBytes)*byteCost); err != nil {
				return err
			}
			if err := visit(current.row, stored); err != nil {
				return err
			}
		}
		reader.rows = resetSlice(reader.rows)
		return nil
	}
	reader.rows = resetSlice(reader.rows)
	for row := range rows {
		if reader.rows = append(reader.rows, partRow{p, row}); len(reader.rows) == readBatchRowCount {
			if err := visitBatch(); err != nil {
				return err
			}
		}
	}
	return visitBatch()
}
