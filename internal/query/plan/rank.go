package plan

import (
	"bytes"
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/wire"
)

var (
	insertionStage = stage{readTables: readByInsertion, mergeOutputs: mergeByInsertion}
	distanceStage  = stage{readTables: readByDistance, mergeOutputs: mergeByDistance}
	orderStage     = stage{readTables: readByOrder, mergeOutputs: mergeByOrder}
)

func collectLists(outputs []Output, listIndex int) []table.Rows {
	lists := make([]table.Rows, len(outputs))
	for index := range outputs {
		lists[index] = outputs[index].Lists[listIndex]
	}
	return lists
}

func (p *Plan) makeGetRequest(input *Input) table.GetRequest {
	return table.GetRequest{
		Selector: input.Selector, SkipCount: p.SkipCount, Limit: p.Limit, Include: p.Include,
		MaxResultBytes: input.MaxResultBytes, AdmitResult: input.AdmitResult,
	}
}

func readByInsertion(ctx context.Context, p *Plan, input *Input) (Output, error) {
	rows, err := input.Tables.Get(ctx, new(p.makeGetRequest(input)))
	return Output{Lists: []table.Rows{rows}}, err
}

func mergeByInsertion(p *Plan, outputs []Output, skipCount int) (Output, error) {
	return Output{Lists: []table.Rows{table.MergeByInsertion(collectLists(outputs, 0), skipCount, p.Limit)}}, nil
}

func (p *Plan) makeSearchRequest(input *Input) *table.SearchRequest {
	input.search = table.SearchRequest{
		Selector: input.Selector, Vectors: p.Vectors, ResultCount: p.Limit, Include: p.Include,
		MaxResultBytes: input.MaxResultBytes, AdmitResult: input.AdmitResult,
		MergeHints: p.MergeHints, WorkerSlots: input.WorkerSlots,
	}
	return &input.search
}

func readByDistance(ctx context.Context, p *Plan, input *Input) (Output, error) {
	lists, err := input.Tables.Search(ctx, p.makeSearchRequest(input))
	return Output{Lists: lists}, err
}

func mergeByDistance(p *Plan, outputs []Output, _ int) (Output, error) {
	merged := make([]table.Rows, len(p.Vectors))
	for listIndex := range merged {
		merged[listIndex] = table.MergeByDistance(collectLists(outputs, listIndex), p.Limit)
	}
	return Output{Lists: merged}, nil
}

// MergeCollections combines the outputs of a plan with vectors for several collections. The summary has one byte for each
// row of the lists: the index of its output.
func (p *Plan) MergeCollections(outputs []Output) Output {
	merged := Output{Lists: make([]table.Rows, len(p.Vectors))}
	for listIndex := range merged.Lists {
		rows, outputIndexes := table.MergeCollections(collectLists(outputs, listIndex), p.Limit)
		merged.Lists[listIndex], merged.Summary = rows, append(merged.Summary, outputIndexes...)
	}
	return merged
}

// readByOrder returns the length-prefixed sort key of each row as the summary.
func readByOrder(ctx context.Context, p *Plan, input *Input) (Output, error) {
	rows, sortKeys, err := input.Tables.GetOrdered(ctx, new(p.makeGetRequest(input)), p.Order)
	output := Output{Lists: []table.Rows{rows}}
	for _, sortKey := range sortKeys {
		output.Summary = wire.AppendBytes(output.Summary, sortKey)
	}
	if err != nil {
		return Output{}, err
	}
	return output, input.AdmitResult(len(output.Summary))
}

// FindSortKey returns the sort key of a row of an ordered list.
func (o *Output) FindSortKey(rowIndex int) []byte {
	reader := wire.NewReader(o.Summary)
	for range rowIndex {
		reader.ReadBytes()
	}
	return reader.ReadBytes()
}

func mergeByOrder(p *Plan, outputs []Output, skipCount int) (Output, error) {
	lists, readers, sortKeys := collectLists(outputs, 0), make([]wire.Reader, len(outputs)), make([][]byte, len(outputs))
	for index := range outputs {
		readers[index] = wire.NewReader(outputs[index].Summary)
		sortKeys[index] = readers[index].ReadBytes()
	}
	merged := Output{Lists: make([]table.Rows, 1)}
	for rowCount, sortKeyBytes := 0, 0; p.Limit == table.NoLimit || rowCount < skipCount+p.Limit; rowCount++ {
		first := -1
		for index := range lists {
			if len(lists[index]) > 0 && (first < 0 || bytes.Compare(sortKeys[index], sortKeys[first]) < 0) {
				first = index
			}
		}
		if first < 0 {
			break
		}
		sortKeyBytes += len(sortKeys[first])
		if err := table.CheckOrderedSize(rowCount+1, sortKeyBytes); err != nil {
			return Output{}, err
		}
		row, following := lists[first].CutFirstRow()
		if rowCount >= skipCount {
			merged.Lists[0], merged.Summary = append(merged.Lists[0], row...), wire.AppendBytes(merged.Summary, sortKeys[first])
		}
		lists[first], sortKeys[first] = following, readers[first].ReadBytes()
	}
	return merged, nil
}
