package query

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
)

// CountRequest asks for the number of selected records.
type CountRequest struct {
	Collection collection.Reference
	Selector
	// GroupKey, if not nil, is the metadata key by whose values the records are also counted.
	GroupKey []byte
}

// CountResult is the answer to a CountRequest.
type CountResult struct {
	RecordCount int
	// Groups is in descending row count, and then in the order of filter.CompareScalars.
	Groups []table.ValueCount
	Tier   Tier
}

// CountMatches returns exact counts at one offset of the collection.
func (s *Service) CountMatches(ctx context.Context, request *CountRequest) (CountResult, error) {
	op := operation{Plan: plan.CountRows(request.Selector), key: view.Key{Collection: request.Collection}}
	if request.GroupKey != nil {
		op.Aggregate = plan.Aggregate{GroupKey: request.GroupKey}
	}
	answered, err := s.serveRead(ctx, &op)
	result := CountResult{RecordCount: answered.RowCount, Tier: answered.tier}
	if err != nil || request.GroupKey == nil {
		return result, err
	}
	err = overload.RunStep(ctx, time.Duration(answered.GetSizeBytes())*plan.SummaryByteCost, func() {
		result.Groups = table.SortValueCounts(answered.Summary)
	})
	for _, group := range result.Groups {
		result.RecordCount += group.RowCount
	}
	return result, err
}
