package query

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/mutation"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/statemachine"
)

// DeleteWhere removes the matching records with one logged operation, and returns how many it removed. This node
// appends, and the owners only read, so a failover or a hedge cannot append twice.
func (s *Service) DeleteWhere(ctx context.Context, request *DeleteRequest) (int, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	selector := mutation.Selector{IDs: request.IDs, Filter: request.Filter}
	return s.mutations.DeleteMatches(ctx, request.Collection, selector, min(request.Limit, maxRowCount), request.Key)
}

// GetMutations returns the coordinator of the other writes that depend on a read.
func (s *Service) GetMutations() *mutation.Coordinator { return s.mutations }

// matchReader implements mutation.Reader.
type matchReader struct{ *Service }

// ListMatches implements mutation.Reader.
func (r matchReader) ListMatches(ctx context.Context, reference collection.Reference, selector mutation.Selector, limit int) (table.Rows, error) {
	answered, err := r.serveRead(ctx, &operation{
		Plan: plan.Plan{Selector: convertSelector(selector), Limit: limit, Include: selector.Include},
		key:  view.Key{Collection: reference}, expectedBytes: selector.ExpectedBytes, token: selector.Token,
	})
	if err != nil {
		return nil, err
	}
	return answered.Lists[0], nil
}

// CountMatches implements mutation.Reader.
func (r matchReader) CountMatches(ctx context.Context, reference collection.Reference, selector mutation.Selector) (int, error) {
	answered, err := r.serveRead(ctx, &operation{Plan: plan.CountRows(convertSelector(selector)), key: view.Key{Collection: reference}})
	return answered.RowCount, err
}

func convertSelector(selector mutation.Selector) Selector {
	return Selector{IDs: selector.IDs, Filter: selector.Filter}
}
