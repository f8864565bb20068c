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
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/query/plan"
)

// These estimate the memory of a candidate without its values, and the time to collect it or to sort it.
const candidateBytes, candidateCost = 256, 400 * time.Nanosecond

// On a large collection, a scan of vectors runs on shared workers at its own pace, so other retrievers use that time.
const maxConcurrentRetrievers = 3

// candidate is a row that a retriever has selected.
type candidate struct {
	record.Record
	insertionOffset collection.Offset
	// values is parallel to plan.Search.Retrievers.
	values []float64
	// missingCount is the number of retrievers without a default that have not selected the row.
	missingCount int
	// score is rounded to float32 only in the result, because a float32 has steps of 128 s at a Unix time.
	score float64
}

// compareScores orders NaN last, and -0 like 0.
func compareScores(left, right float64) int { return cmp.Compare(-right, -left) }

// rankCandidates returns the candidates that remain after grouping, in result order.
func (r *Runner) rankCandidates(ctx context.Context, search *plan.Search) ([]*candidate, error) {
	candidates, err := r.collectCandidates(ctx, search)
	if keys := collectRankingKeys(search); err == nil && len(keys) > 0 {
		err = r.readFields(ctx, candidates, table.IncludeMetadata, keys)
	}
	stack := make([]float64, 0, len(search.Expression))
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

// collectRankingKeys returns the metadata keys of the expression and the grouping of search.
func collectRankingKeys(search *plan.Search) map[string]bool {
	keys := map[string]bool{}
	for _, instruction := range search.Expression {
		if instruction.Operator == plan.OperatorMetadata {
			keys[string(instruction.MetadataKey)] = true
		}
	}
	if search.Grouping != nil {
		for _, key := range slices.Concat(search.Grouping.GroupKeys, search.Grouping.SortKeys) {
			keys[key] = true
		}
	}
	return keys
}

// collectCandidates returns the rows that at least one retriever selects, and every retriever without a default.
func (r *Runner) collectCandidates(ctx context.Context, search *plan.Search) (candidates []*candidate, _ error) {
	defaults, requiredCount := make([]float64, len(search.Retrievers)), 0
	for index, retriever := range search.Retrievers {
		if retriever.Default == nil {
			requiredCount++
		} else {
			defaults[index] = *retriever.Default
		}
	}
	set := candidateSet{byOffset: map[collection.Offset]*candidate{}, defaults: defaults, requiredCount: requiredCount}
	groupLength := 1
	if r.IsLarge {
		groupLength = maxConcurrentRetrievers
	}
	// Each list may have the size of a result, so only those of one group exist at a time.
	for start := 0; start < len(search.Retrievers); start += groupLength {
		groupContext, release := overload.OpenMemoryScope(ctx)
		lists, err := r.runRetrievers(groupContext, search.Filter, search.Retrievers[start:min(start+groupLength, len(search.Retrievers))])
		for index := 0; index < len(lists) && err == nil; index++ {
			if err = r.reserveCandidates(&set, lists[index]); err == nil {
				set.addRows(lists[index], &search.Retrievers[start+index], start+index)
			}
		}
		if release(); err != nil {
			return nil, err
		}
	}
	return slices.DeleteFunc(set.candidates, func(current *candidate) bool { return current.missingCount > 0 }), nil
}

// candidateSet is the union of the lists of retrievers. It aliases none of them.
type candidateSet struct {
	candidates []*candidate
	byOffset   map[collection.Offset]*candidate
	// defaults and requiredCount are the values and the missingCount of a new candidate.
	defaults      []float64
	requiredCount int
	idBytes       int
}

// reserveCandidates precedes set.addRows.
func (r *Runner) reserveCandidates(set *candidateSet, rows table.Rows) error {
	if err := r.Meter.Charge(time.Duration(rows.CountRows())*candidateCost + time.Duration(len(rows))); err != nil {
		return err
	}
	addedBytes := 0
	for row := range rows.IterateRows() {
		if set.byOffset[row.InsertionOffset] == nil {
			set.idBytes += len(row.ID)
			addedBytes += candidateBytes + 8*len(set.defaults) + len(row.ID)
		}
	}
	if set.idBytes > r.MaxResultBytes {
		return errcode.Errorf(errcode.TooLarge, "the IDs of the candidates exceed max_result_bytes=%d; lower the limits of the $knn and $bm25 nodes", r.MaxResultBytes)
	}
	return r.Meter.ReserveMemory(addedBytes)
}

// addRows adds the list of the retriever at retrieverIndex.
func (s *candidateSet) addRows(rows table.Rows, retriever *plan.Retriever, retrieverIndex int) {
	rank := 0
	for row := range rows.IterateRows() {
		current := s.byOffset[row.InsertionOffset]
		if current == nil {
			current = &candidate{
				Record: record.Record{ID: slices.Clone(row.ID)}, insertionOffset: row.InsertionOffset, values: slices.Clone(s.defaults), missingCount: s.requiredCount,
			}
			s.candidates, s.byOffset[row.InsertionOffset] = append(s.candidates, current), current
		}
		if current.values[retrieverIndex] = float64(row.Distance); retriever.ReturnsRank {
			current.values[retrieverIndex] = float64(rank)
		}
		if rank++; retriever.Default == nil {
			current.missingCount--
		}
	}
}

// runRetrievers returns the list of each of retrievers, which run concurrently.
func (r *Runner) runRetrievers(ctx context.Context, filter []byte, retrievers []plan.Retriever) (_ []table.Rows, err error) {
	const plansPerRetriever = 2
	lists := make([]table.Rows, len(retrievers))
	if err := r.preparePlans(ctx, plansPerRetriever*len(lists)); err != nil {
		return nil, err
	}
	if len(lists) == 1 {
		lists[0], err = r.runRetriever(ctx, filter, &retrievers[0])
		return lists, err
	}
	group, ctx := errgroup.WithContext(ctx)
	for index := range lists {
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			if err = ctx.Err(); err == nil {
				lists[index], err = r.runRetriever(ctx, filter, &retrievers[index])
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

// readProjection follows an errcode.TooLarge for the fields of ids, and returns them with only the metadata of keys.
func (r *Runner) readProjection(ctx context.Context, ids [][]byte, include table.Include, keys map[string]bool) (table.Rows, error) {
	projection := table.Projection{MetadataKeys: keys, MaxBytes: r.MaxResultBytes}
	projection.ReadRows = func(ctx context.Context, ids [][]byte) (table.Rows, error) {
		return r.prepareAndReadList(ctx, plan.Plan{Selector: plan.Selector{IDs: ids}, Limit: table.NoLimit, Include: include})
	}
	return projection.ReadInChunks(ctx, ids)
}

// needsProjection reports whether a read of include that returned err may succeed with only the metadata of keys.
func needsProjection(err error, include table.Include, keys map[string]bool) bool {
	return errcode.GetCode(err) == errcode.TooLarge && include&table.IncludeMetadata != 0 && keys != nil
}

// readFields replaces the fields of candidates with those of include. Unless keys is nil, their metadata may lack other keys.
func (r *Runner) readFields(ctx context.Context, candidates []*candidate, include table.Include, keys map[string]bool) error {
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
	if needsProjection(err, include, keys) {
		rows, err = r.readProjection(ctx, ids, include, keys)
	}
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
