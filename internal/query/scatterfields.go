package query

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// readLists returns the lists of the search or get op. The nodes return more rows than the result has. If those
// are too large, it finds the result without fields, and then reads the fields of its rows alone.
func (s *scatter) readLists(ctx context.Context, op *operation) ([]table.Rows, error) {
	selectRows := s.searchPartitions
	if op.kind == kindGet {
		selectRows = s.getPage
	}
	lists, err := selectRows(ctx, op)
	if errcode.GetCode(err) != errcode.TooLarge || op.include == 0 {
		return lists, err
	}
	withoutFields := *op
	withoutFields.include = 0
	if lists, err = selectRows(ctx, &withoutFields); err != nil {
		return nil, err
	}
	sizeBytes := 0
	for index := 0; index < len(lists) && err == nil && sizeBytes <= MaxResultBytes; index++ {
		lists[index], err = s.readFields(ctx, op, lists[index])
		sizeBytes += len(lists[index])
	}
	return lists, err
}

// readFields returns rows with the fields that op includes.
func (s *scatter) readFields(ctx context.Context, op *operation, rows table.Rows) (completed table.Rows, err error) {
	get := operation{kind: kindGet, key: op.key, limit: NoLimit, include: op.include, Selector: Selector{IDs: [][]byte{}}}
	for row := range rows.IterateRows() {
		get.IDs = append(get.IDs, row.ID)
	}
	answers, err := s.gatherAnswers(ctx, &get)
	if err != nil {
		return nil, err
	}
	rowsByID := make(map[string]table.Row, len(get.IDs))
	for index := range answers {
		for row := range answers[index].lists[0].IterateRows() {
			rowsByID[string(row.ID)] = row
		}
	}
	for row := range rows.IterateRows() {
		found, isFound := rowsByID[string(row.ID)]
		if !isFound {
			return nil, errcode.Errorf(errcode.Internal, "id=%q is missing from a second read at offset=%d", row.ID, s.state.HeadOffset)
		}
		row.Record = found.Record
		completed = table.AppendRow(completed, &row)
	}
	return completed, nil
}
