// Package plan describes every read as one pipeline: select, rank, aggregate, limit, project.
//
// A plan runs in two steps. ReadTables computes an Output from the tables of one node, and MergeOutputs combines the
// outputs of disjoint tables. The package does no I/O of its own and knows no nodes.
//
// Invariant: a merged Output equals that of one table with all the rows, except for the approximation of a vector search.
package plan

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/text"
	"github.com/nerola/logvec/internal/model/collection"
)

// Selector restricts a request to the records that match both fields.
type Selector struct {
	// IDs is nil for no restriction. An empty slice that is not nil selects no record.
	IDs [][]byte
	// Filter is the output of filter.AppendFilter, or empty for no restriction.
	Filter []byte
}

// Rank sorts the selected rows. At most one ranking is set, and the default is insertion order.
type Rank struct {
	// Vectors, if not nil, gives one list per vector, in ascending distance.
	Vectors    [][]float32
	MergeHints index.MergeHints
	Order      *table.Order
	// Terms gives the rows that have one of its terms, in ascending score.
	Terms *text.Query
	// ChangesAfter gives the writes and the deletions after a key, of all rows. It needs a positive Limit.
	ChangesAfter table.ChangeKey
}

// Aggregate replaces the selected rows with a summary. At most one field is set.
type Aggregate struct {
	CountsRows bool
	// GroupKey, if not empty, counts the rows by their value under this metadata key.
	GroupKey []byte
	// CountedTerms gives the text.Statistics of its terms.
	CountedTerms *text.Query
}

// Plan is one read. Its fields are in the order of the stages.
type Plan struct {
	Selector
	InsertionOffsets collection.OffsetRange
	Rank
	Aggregate
	// Limit applies to each list, and may be table.NoLimit unless the rank has vectors or terms.
	SkipCount, Limit int
	Include          table.Include
	// Searches, if not empty, replaces all other fields, and gives one list each. Such a plan has no steps of its own.
	Searches []Search
}

// CountRows returns the plan that counts the rows of selector.
func CountRows(selector Selector) Plan {
	return Plan{Selector: selector, Aggregate: Aggregate{CountsRows: true}}
}

// Input is the tables of one node, and the limits of one read of them.
type Input struct {
	Tables table.Group
	// Selector is the decoded select stage, with the offset of the read.
	Selector       table.Selector
	MaxResultBytes int
	AdmitResult    table.AdmitResultFunc
	// search is the result of makeSearchRequest.
	search      table.SearchRequest
	WorkerSlots *semaphore.Weighted
}

// Output is the result of a plan for some tables or for all.
type Output struct {
	RowCount int
	Lists    []table.Rows
	// Summary is the encoded result of an aggregate other than a count, or the sort keys of an ordered list.
	Summary []byte
}

// GetSizeBytes returns the size of the lists and the summary.
func (o *Output) GetSizeBytes() int {
	sizeBytes := len(o.Summary)
	for _, list := range o.Lists {
		sizeBytes += len(list)
	}
	return sizeBytes
}

// stage is a ranking or an aggregate. Its steps include the selection, the limit and the projection, so that a table
// reads only the rows and columns that it returns.
type stage struct {
	readTables func(ctx context.Context, p *Plan, input *Input) (Output, error)
	// mergeOutputs omits the first skipCount rows.
	mergeOutputs func(p *Plan, outputs []Output, skipCount int) (Output, error)
	isAggregate  bool
}

func (p *Plan) selectStage() *stage {
	switch {
	case p.Vectors != nil:
		return &distanceStage
	case p.CountsRows:
		return &countStage
	case len(p.GroupKey) > 0:
		return &valueCountStage
	case p.Order != nil:
		return &orderStage
	case p.Terms != nil:
		return &termStage
	case p.CountedTerms != nil:
		return &termStatisticsStage
	case p.ChangesAfter != nil:
		return &changeStage
	default:
		return &insertionStage
	}
}

// IsAggregate reports whether the Output has no lists.
func (p *Plan) IsAggregate() bool { return p.selectStage().isAggregate }

// GetListCount returns the number of lists in the Output.
func (p *Plan) GetListCount() int {
	if p.Vectors != nil || p.IsAggregate() {
		return len(p.Vectors)
	}
	return 1
}

// ReadTables is the part-level step.
func (p *Plan) ReadTables(ctx context.Context, input *Input) (Output, error) {
	return p.selectStage().readTables(ctx, p, input)
}

// MergeOutputs combines outputs that have GetListCount lists each. The merged lists start after skipCount rows.
func (p *Plan) MergeOutputs(outputs []Output, skipCount int) (Output, error) {
	return p.selectStage().mergeOutputs(p, outputs, skipCount)
}

// SummaryByteCost estimates the time to merge or sort one byte of Output.Summary.
const SummaryByteCost = 30 * time.Nanosecond

// EstimateMergeCost returns the time of MergeOutputs, and its memory apart from the result.
func EstimateMergeCost(outputs []Output) (duration time.Duration, memoryBytes int) {
	const listByteCost, summaryMemoryFactor = time.Nanosecond, 10
	for index := range outputs {
		output := &outputs[index]
		duration += time.Duration(output.GetSizeBytes())*listByteCost + time.Duration(len(output.Summary))*SummaryByteCost
		memoryBytes += summaryMemoryFactor * len(output.Summary)
	}
	return duration, min(memoryBytes, table.MaxValueCounterBytes)
}
