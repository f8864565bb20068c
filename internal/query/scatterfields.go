package query

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/plan"
)

// runPlan returns the output of op for all partitions. The nodes return more rows than the result has. If those
// are too large, it finds the result without fields, and then reads the fields of its rows alone.
func (s *scatter) runPlan(ctx context.Context, op *operation) (plan.Output, error) {
	output, err := s.runRounds(ctx, op)
	if errcode.GetCode(err) != errcode.TooLarge || op.Include == 0 {
		return output, err
	}
	withoutFields := *op
	withoutFields.Include = 0
	output, err = s.runRounds(ctx, &withoutFields)
	sizeBytes := 0
	for index := 0; index < len(output.Lists) && err == nil && sizeBytes <= MaxResultBytes; index++ {
		output.Lists[index], err = s.readFields(ctx, op, output.Lists[index])
		sizeBytes += len(output.Lists[index])
	}
	return output, err
}

// runRounds asks the partitions once and merges their outputs, unless more rounds transfer fewer rows.
func (s *scatter) runRounds(ctx context.Context, op *operation) (plan.Output, error) {
	switch {
	case op.Vectors != nil:
		lists, err := s.searchPartitions(ctx, op)
		return plan.Output{Lists: lists}, err
	case op.IsAggregate() || op.Terms != nil || !op.needsLocation():
		return s.runRound(ctx, *op)
	case op.Order != nil || op.ChangesAfter != nil:
		return s.getPageByIDs(ctx, op)
	default:
		return s.getPage(ctx, op)
	}
}

// runRound asks each node for its rows up to the end of the page of op, or for its aggregate.
func (s *scatter) runRound(ctx context.Context, op operation) (plan.Output, error) {
	sent := op
	if sent.SkipCount = 0; op.Limit != NoLimit {
		sent.Limit += op.SkipCount
	}
	answers, err := s.gatherAnswers(ctx, &sent)
	return mergeOutputs(ctx, &op, answers, op.SkipCount, err)
}

// readFields returns rows with the fields that op includes.
func (s *scatter) readFields(ctx context.Context, op *operation, rows table.Rows) (completed table.Rows, err error) {
	get := operation{key: op.key, Plan: plan.Plan{Selector: Selector{IDs: [][]byte{}}, Limit: NoLimit, Include: op.Include}}
	for row := range rows.IterateRows() {
		get.IDs = append(get.IDs, row.ID)
	}
	answers, err := s.gatherAnswers(ctx, &get)
	if err != nil {
		return nil, err
	}
	rowsByID := make(map[string]table.Row, len(get.IDs))
	for index := range answers {
		for row := range answers[index].Lists[0].IterateRows() {
			rowsByID[string(row.ID)] = row
		}
	}
	for row := range rows.IterateRows() {
		found, isFound := rowsByID[string(row.ID)]
		if !isFound {
			return nil, errcode.Errorf(errcode.Internal, "id=%q is missing from a second read at offset=%d", row.ID, s.state.HeadOffset)
		}
		row.Record, row.Version = found.Record, found.Version
		completed = table.AppendRow(completed, &row)
	}
	return completed, nil
}
