// Package fusion runs the searches of Chroma's Search API as sequences of plans: statistics and a ranked list per retriever,
// the metadata of the candidates if the search needs it, and the fields of the page. Scores and groups are computed here,
// from merged lists, so they do not depend on partitioning.
package fusion

import (
	"cmp"
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
)

// Runner runs the searches of one request.
type Runner struct {
	// RunPlan returns the output for a whole collection. All its calls read one snapshot.
	RunPlan func(ctx context.Context, read plan.Plan) (plan.Output, error)
	// IsLarge makes the retrievers of a search call RunPlan concurrently.
	IsLarge bool
	// Meter is charged for the work between those calls. It may be nil.
	Meter          *overload.Meter
	MaxResultBytes int
}

// RunSearches returns one list per search. The distance of a row is its score.
func (r *Runner) RunSearches(ctx context.Context, searches []plan.Search) (plan.Output, error) {
	lists, sizeBytes := make([]table.Rows, len(searches)), 0
	for index := range searches {
		var err error
		searchContext, release := overload.OpenMemoryScope(ctx)
		lists[index], err = r.runSearch(searchContext, &searches[index])
		if err == nil && len(lists[index]) > overload.SmallAllocationBytes {
			// The list outlasts the reservation of the rows from which it was copied.
			if r.Meter != nil {
				r.Meter.Stop()
			}
			err = overload.GetRequest(ctx).ReserveMemory(ctx, len(lists[index]))
		}
		release()
		if r.Meter.ReleaseMemory(); err != nil {
			return plan.Output{}, err
		}
		if sizeBytes += len(lists[index]); sizeBytes > r.MaxResultBytes {
			return plan.Output{}, errcode.Errorf(errcode.TooLarge,
				"searches[%d]: the results exceed max_result_bytes=%d; request fewer records or fields", index, r.MaxResultBytes)
		}
	}
	return plan.Output{Lists: lists}, nil
}

// preparePlans precedes planCount calls of RunPlan. A short plan stays below the quantum of its own Meter, so a long
// sequence of them is charged here.
func (r *Runner) preparePlans(ctx context.Context, planCount int) error {
	const smallPlanCost = 20 * time.Microsecond
	if r.Meter != nil {
		defer r.Meter.Stop() // The plans need the processor slot.
	}
	return cmp.Or(r.Meter.Charge(time.Duration(planCount)*smallPlanCost), ctx.Err())
}

func (r *Runner) prepareAndReadList(ctx context.Context, read plan.Plan) (table.Rows, error) {
	if err := r.preparePlans(ctx, 1); err != nil {
		return nil, err
	}
	return r.readList(ctx, read)
}

func (r *Runner) readList(ctx context.Context, read plan.Plan) (table.Rows, error) {
	output, err := r.RunPlan(ctx, read)
	if err != nil {
		return nil, err
	}
	return output.Lists[0], nil
}

// readUnrankedPage returns rows in insertion order. Unless keys is nil, their metadata may lack other keys.
func (r *Runner) readUnrankedPage(ctx context.Context, search *plan.Search, keys map[string]bool) (table.Rows, error) {
	read := plan.Plan{Selector: plan.Selector{Filter: search.Filter}, SkipCount: search.SkipCount, Limit: search.Limit, Include: search.Include}
	rows, err := r.prepareAndReadList(ctx, read)
	if !needsProjection(err, search.Include, keys) {
		return rows, err
	}
	read.Include = 0
	if rows, err = r.prepareAndReadList(ctx, read); err != nil {
		return nil, err
	}
	var ids [][]byte
	for row := range rows.IterateRows() {
		ids = append(ids, row.ID)
	}
	return r.readProjection(ctx, ids, search.Include, keys)
}

func (r *Runner) runSearch(ctx context.Context, search *plan.Search) (table.Rows, error) {
	projector := newProjector(search, r.Meter)
	if len(search.Expression) == 0 {
		rows, err := r.readUnrankedPage(ctx, search, projector.keys)
		if err != nil {
			return nil, err
		}
		rowIndex := 0
		for row := range rows.IterateRows() {
			row.Distance, rowIndex = float32(rowIndex), rowIndex+1
			projector.appendRow(row)
		}
		return projector.rows, r.Meter.GetError()
	}
	page, err := r.rankCandidates(ctx, search)
	if page = page[min(search.SkipCount, len(page)):]; search.Limit != table.NoLimit {
		page = page[:min(search.Limit, len(page))]
	}
	if err == nil {
		err = r.readFields(ctx, page, search.Include, projector.keys)
	}
	if err != nil {
		return nil, err
	}
	for _, current := range page {
		projector.appendRow(table.Row{Record: current.Record, InsertionOffset: current.insertionOffset, Distance: float32(current.score)})
	}
	return projector.rows, r.Meter.GetError()
}

// projector encodes rows with the metadata that a search selects. It stops once its meter has an error.
type projector struct {
	// keys is nil for all metadata.
	keys  map[string]bool
	meter *overload.Meter
	rows  table.Rows
}

func newProjector(search *plan.Search, meter *overload.Meter) projector {
	created := projector{meter: meter}
	if len(search.MetadataKeys) > 0 || search.Include&table.IncludeMetadata == 0 {
		created.keys = map[string]bool{}
	}
	for _, key := range search.MetadataKeys {
		created.keys[key] = true
	}
	return created
}

func (p *projector) appendRow(row table.Row) {
	const rowCost, byteCost = 100 * time.Nanosecond, time.Nanosecond
	if p.meter.Charge(rowCost+time.Duration(4*len(row.Vector)+len(row.Document)+len(row.Metadata))*byteCost) != nil {
		return
	}
	if p.keys != nil {
		row.Metadata = record.PatchedMetadata{Base: row.Metadata}.EncodeFields(p.keys)
	}
	p.rows = table.AppendRow(p.rows, &row)
}
