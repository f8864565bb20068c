package plan

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
)

var (
	countStage      = stage{readTables: countRows, mergeOutputs: sumRowCounts, isAggregate: true}
	valueCountStage = stage{readTables: countValues, mergeOutputs: sumValueCounts, isAggregate: true}
)

func countRows(ctx context.Context, _ *Plan, input *Input) (Output, error) {
	rowCount, err := input.Tables.Count(ctx, &input.Selector)
	return Output{RowCount: rowCount}, err
}

func sumRowCounts(_ *Plan, outputs []Output, _ int) (sum Output, _ error) {
	for index := range outputs {
		sum.RowCount += outputs[index].RowCount
	}
	return sum, nil
}

func countValues(ctx context.Context, p *Plan, input *Input) (Output, error) {
	counts, err := input.Tables.CountValues(ctx, &table.CountValuesRequest{Selector: input.Selector, Key: p.GroupKey})
	if err != nil {
		return Output{}, err
	}
	return Output{Summary: counts}, input.AdmitResult(len(counts))
}

func sumValueCounts(_ *Plan, outputs []Output, _ int) (Output, error) {
	summaries := make([][]byte, len(outputs))
	for index := range outputs {
		summaries[index] = outputs[index].Summary
	}
	counts, err := table.MergeValueCounts(summaries)
	return Output{Summary: counts}, err
}
