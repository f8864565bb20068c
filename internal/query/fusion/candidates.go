package fusion

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/plan"
)

// These estimate the memory of a candidate without its values, and the time to collect it or to sort it.
const candidateBytes, candidateCost = 256, 400 * time.Nanosecond

// candidate is a row that a retriever has selected.
type candidate struct {
	record.Record
	insertionOffset collection.Offset
	// values is parallel to plan.Search.Retrievers.
	values []float32
	// missingCount is the number of retrievers without a default that have not selected the row.
	missingCount int
	score        float32
}

// compareScores orders NaN last, and -0 like 0.
func compareScores(left, right float32) int { return cmp.Compare(-right, -left) }

// rankCandidates returns the candidates that remain after grouping, in result order.
func (r *Runner) rankCandidates(ctx context.Context, search *plan.Search) ([]*candidate, error) {
	candidates, err := r.collectCandidates(ctx, search)
	readsMetadata := func(instruction plan.Instruction) bool { return instruction.Operator == plan.OperatorMetadata }
	if err == nil && (search.Grouping != nil || slices.ContainsFunc(search.Expression, readsMetadata)) {
		err = r.readFields(ctx, candidates, table.IncludeMetadata)
	}
	stack := make([]float32, 0, len(search.Expression))
	for index := 0; index < len(candidates) && err == nil; index++ {
		candidates[index].score, err = evaluateExpression(search.Expression, candidates[index], stack, r.Meter)
	}
	if err := cmp.Or(err, r.Meter.Charge(time.Duration(len(candidates))*candidateCost)); err != nil {
		return nil, err
	}
	slices.SortFunc(candidates, func(left, right *candidate) int {
		return cmp.Or(compareScores(left.score, right.score), cmp.Compare(left.insertionOffset, right.insertionOffset))
	})
	if search.Grouping == nil {
		return candidates, nil
	}
	return applyGrouping(search.Grouping, candidates, r.Meter)
}

// collectCandidates returns the rows that at least one retriever selects, and every retriever without a default.
func (r *Runner) collectCandidates(ctx context.Context, search *plan.Search) (candidates []*candidate, _ error) {
	defaults, requiredCount := make([]float32, len(search.Retrievers)), 0
	for index, retriever := range search.Retrievers {
		if retriever.Default == nil {
			requiredCount++
		} else {
			defaults[index] = *retriever.Default
		}
	}
	candidatesByOffset := map[collection.Offset]*candidate{}
	lists, err := r.runRetrievers(ctx, search)
	if err != nil {
		return nil, err
	}
	for index, rows := range lists {
		retriever := &search.Retrievers[index]
		rowCount, rank := rows.CountRows(), 0
		if err := cmp.Or(r.Meter.ReserveMemory(rowCount*(candidateBytes+4*len(defaults))), r.Meter.Charge(time.Duration(rowCount)*candidateCost)); err != nil {
			return nil, err
		}
		for row := range rows.IterateRows() {
			current := candidatesByOffset[row.InsertionOffset]
			if current == nil {
				current = &candidate{Record: row.Record, insertionOffset: row.InsertionOffset, values: slices.Clone(defaults), missingCount: requiredCount}
				candidates, candidatesByOffset[row.InsertionOffset] = append(candidates, current), current
			}
			if current.values[index] = row.Distance; retriever.ReturnsRank {
				current.values[index] = float32(rank)
			}
			if rank++; retriever.Default == nil {
				current.missingCount--
			}
		}
	}
	return slices.DeleteFunc(candidates, func(current *candidate) bool { return current.missingCount > 0 }), nil
}

// runRetrievers returns the list of each retriever. On a large collection, a scan of vectors runs on shared workers at
// its own pace, so the other retrievers use that time.
func (r *Runner) runRetrievers(ctx context.Context, search *plan.Search) (_ []table.Rows, err error) {
	const plansPerRetriever, maxConcurrentRetrievers = 2, 3
	lists := make([]table.Rows, len(search.Retrievers))
	if !r.IsLarge || len(lists) < 2 {
		for index := 0; index < len(lists) && err == nil; index++ {
			if err = r.preparePlans(ctx, plansPerRetriever); err == nil {
				lists[index], err = r.runRetriever(ctx, search.Filter, &search.Retrievers[index])
			}
		}
		return lists, err
	}
	if err := r.preparePlans(ctx, plansPerRetriever*len(lists)); err != nil {
		return nil, err
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentRetrievers)
	for index := range lists {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			if err = ctx.Err(); err == nil {
				lists[index], err = r.runRetriever(ctx, search.Filter, &search.Retrievers[index])
			}
			return err
		})
	}
	return lists, group.Wait()
}

// runRetriever does not use r.Meter.
func (r *Runner) runRetriever(ctx context.Context, filter []byte, retriever *plan.Retriever) (table.Rows, error) {
	rank := plan.Rank{Terms: retriever.Terms}
	if retriever.Terms == nil {
		rank.Vectors = [][]float32{wire.CastFromBytes[float32](retriever.Vector)}
	} else if retriever.UsesStatistics && len(retriever.Terms.Terms) > 0 {
		output, err := r.RunPlan(ctx, plan.Plan{Aggregate: plan.Aggregate{CountedTerms: retriever.Terms}})
		if err != nil {
			return nil, err
		}
		statistics, err := output.DecodeStatistics(retriever.Terms)
		if err != nil {
			return nil, err
		}
		rank.Terms = retriever.Terms.ApplyStatistics(statistics)
	}
	return r.readList(ctx, plan.Plan{Selector: plan.Selector{Filter: filter}, Rank: rank, Limit: retriever.Limit})
}

// readFields replaces the fields of candidates with those of include.
func (r *Runner) readFields(ctx context.Context, candidates []*candidate, include table.Include) error {
	if include == 0 || len(candidates) == 0 {
		return nil
	}
	if err := r.Meter.Charge(time.Duration(len(candidates)) * candidateCost); err != nil {
		return err
	}
	ids, unread := make([][]byte, len(candidates)), make(map[collection.Offset]*candidate, len(candidates))
	for index, current := range candidates {
		ids[index], unread[current.insertionOffset] = current.ID, current
	}
	rows, err := r.prepareAndReadList(ctx, plan.Plan{Selector: plan.Selector{IDs: ids}, Limit: table.NoLimit, Include: include})
	for row := range rows.IterateRows() {
		if current := unread[row.InsertionOffset]; current != nil {
			current.Record = row.Record
			delete(unread, row.InsertionOffset)
		}
	}
	if err == nil && len(unread) > 0 {
		return errcode.Errorf(errcode.Internal, "%d of %d candidates are missing from a second read of one snapshot", len(unread), len(ids))
	}
	return err
}
