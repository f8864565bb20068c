package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/panics"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxConcurrentCollections bounds the reads that one request has in progress. It is below a tenant's share of the
// loads of a node with one core, so a request on cold collections does not fill that queue by itself.
const maxConcurrentCollections = 16

// SearchCollections is Search over the union of at most 256 collections of one space, whose IDs replace that of
// request.Collection. Each has its own barrier. It returns the index in ids for each row of the result, list after list.
func (s *Service) SearchCollections(ctx context.Context, request *SearchRequest, ids []collection.ID, result *Result) (idIndexes []byte, _ error) {
	result.Reset()
	search := request.makePlan()
	outputs, tier, err := s.readCollections(ctx, request.Collection, ids, &search)
	if err != nil {
		return nil, err
	}
	// The reservations for the outputs include a copy of their rows, which the merge uses.
	const comparisonCost = 10 * time.Nanosecond
	mergeCost, _ := plan.EstimateMergeCost(outputs)
	err = overload.RunStep(ctx, mergeCost+time.Duration(len(search.Vectors)*len(ids)*(1+search.Limit))*comparisonCost, func() {
		merged := answer{Output: search.MergeCollections(outputs), tier: tier}
		result.setAnswer(&merged)
		idIndexes = merged.Summary
	})
	return idIndexes, err
}

// readCollections runs read on each of ids in the database of reference. The first error ends the other reads.
func (s *Service) readCollections(ctx context.Context, reference collection.Reference, ids []collection.ID, read *plan.Plan) ([]plan.Output, Tier, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxConcurrentCollections)
	outputs, tiers := make([]plan.Output, len(ids)), make([]Tier, max(1, len(ids)))
	var sizeBytes atomic.Int64
	for index, id := range ids {
		reference.ID = id
		op := operation{Plan: *read, key: view.Key{Collection: reference}}
		group.Go(func() (err error) {
			defer panics.Recover(&err)
			if err := ctx.Err(); err != nil {
				return convertToClientError(&op, err)
			}
			answered, err := s.serveRead(ctx, &op)
			outputs[index], tiers[index] = answered.Output, answered.tier
			if sizeBytes.Add(int64(answered.GetSizeBytes())) > int64(cmp.Or(s.config.maxNodeResultBytes, MaxResultBytes)) {
				return errcode.Errorf(errcode.TooLarge,
					"the results of all collections exceed max_result_bytes=%d; request fewer records, fields or collections", MaxResultBytes)
			}
			return err
		})
	}
	err := group.Wait()
	return outputs, slices.Max(tiers), err
}
