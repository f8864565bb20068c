package table

import (
	"context"
	"slices"
	"unsafe"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
)

// A collection can log an expiry every second, so its fold must not scan the segments.

// expiringRow is a row of a segment, live or dead, that has an expiry time.
type expiringRow struct {
	row    uint32
	second collection.ExpirySecond
}

// selectExpiryCandidates reduces a full selection of a segment to a superset of the live rows that match the expiry node.
func (p *part) selectExpiryCandidates(ctx context.Context, s *scratch, selection *rowSet, node *filter.Filter) error {
	lastSecond := collection.RoundExpiryTime(node.Values[0].GetNumber())
	if first := p.segment.entry.FirstExpiry; first == 0 || first > lastSecond {
		selection.list = s.rows.allocateSlice(0)
		return nil
	}
	if _, isIndexed, err := p.segment.AppendPostings(ctx, nil, node, true); isIndexed || err != nil {
		return err
	}
	rows, err := p.getExpiringRows(ctx, s)
	selection.list = s.rows.allocateSlice(len(rows))[:0]
	for _, expiring := range rows {
		if expiring.second <= lastSecond && !p.dead.containsRow(expiring.row) {
			selection.list = append(selection.list, expiring.row)
		}
	}
	return err
}

// getExpiringRows scans a segment once. Release 7af6b8b wrote no postings of expiry times beside 256 more frequent fields.
func (p *part) getExpiringRows(ctx context.Context, s *scratch) (rows []expiringRow, _ error) {
	if cached := p.segment.expiringRows.Load(); cached != nil {
		return *cached, nil
	}
	columns, reader := segment.ColumnMetadata.GetMask(), &s.reader
	if err := p.fetchColumnsForScan(ctx, p.rowCount, columns); err != nil {
		return nil, err
	}
	for startRow := 0; startRow < p.rowCount; startRow += readBatchRowCount {
		reader.rows = resetSlice(reader.rows)
		for row := startRow; row < min(startRow+readBatchRowCount, p.rowCount); row++ {
			reader.rows = append(reader.rows, partRow{p, uint32(row)})
		}
		if err := reader.locateRows(ctx, columns); err != nil {
			return nil, err
		}
		for _, candidate := range reader.rows {
			stored, err := reader.readNextRow(ctx)
			if err != nil {
				return nil, err
			}
			if second := stored.getMetadata().GetExpiry(); second != 0 {
				rows = append(rows, expiringRow{candidate.row, second})
			}
		}
	}
	rows = slices.Clip(rows)
	p.segment.expiringRows.Store(&rows)
	return rows, nil
}

func (s *openSegment) getExpiringRowBytes() int {
	if rows := s.expiringRows.Load(); rows != nil {
		return len(*rows) * int(unsafe.Sizeof(expiringRow{}))
	}
	return 0
}

// FindNextExpiry returns the earliest expiry time of the current rows, or 0 if none has one.
func (t *Table) FindNextExpiry(ctx context.Context) (next collection.ExpirySecond, _ error) {
	key := []byte(record.HiddenExpiryKey)
	request := GetRequest{Limit: 1, Include: IncludeMetadata}
	request.Filter = filter.NewRange(key, filter.GreaterOrEqual, record.AppendIntValue(nil, 0))
	rows, _, err := Group{t}.GetOrdered(ctx, &request, &Order{Keys: []OrderKey{{MetadataKey: key}}})
	for row := range rows.IterateRows() {
		next = row.Metadata.GetExpiry()
	}
	return next, err
}
