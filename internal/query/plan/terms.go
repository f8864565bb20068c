package plan

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

var (
	termStage           = stage{readTables: readByTerms, mergeOutputs: mergeByTerms}
	termStatisticsStage = stage{readTables: countTerms, mergeOutputs: sumTermStatistics, isAggregate: true}
)

func readByTerms(ctx context.Context, p *Plan, input *Input) (Output, error) {
	rows, err := input.Tables.SearchTerms(ctx, p.makeSearchRequest(input), p.Terms)
	return Output{Lists: []table.Rows{rows}}, err
}

func mergeByTerms(p *Plan, outputs []Output, _ int) (Output, error) {
	return Output{Lists: []table.Rows{table.MergeByDistance(collectLists(outputs, 0), p.Limit)}}, nil
}

func countTerms(ctx context.Context, p *Plan, input *Input) (Output, error) {
	statistics, err := input.Tables.CountTerms(ctx, &input.Selector, p.CountedTerms)
	return Output{Summary: wire.Marshal(statistics)}, err
}

// DecodeStatistics returns the result of a plan whose CountedTerms is query.
func (o *Output) DecodeStatistics(query *text.Query) (*text.Statistics, error) {
	var statistics text.Statistics
	if err := wire.Unmarshal(o.Summary, &statistics); err != nil || len(statistics.TermRowCounts) != len(query.Terms) {
		return nil, errcode.Errorf(errcode.Internal, "malformed statistics for term_count=%d: %v", len(query.Terms), err)
	}
	return &statistics, nil
}

func sumTermStatistics(p *Plan, outputs []Output, _ int) (Output, error) {
	sum := text.Statistics{TermRowCounts: make([]int, len(p.CountedTerms.Terms))}
	for index := range outputs {
		statistics, err := outputs[index].DecodeStatistics(p.CountedTerms)
		if err != nil {
			return Output{}, err
		}
		sum.AddStatistics(statistics)
	}
	return Output{Summary: wire.Marshal(sum)}, nil
}
