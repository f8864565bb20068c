package query

import (
	"context"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/deletion"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/statemachine"
)

// DeleteWhere removes the matching records with one logged operation, and returns how many it removed. This node
// appends, and the owners only read, so a failover or a hedge cannot append twice.
func (s *Service) DeleteWhere(ctx context.Context, request *DeleteRequest) (int, error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	selector := deletion.Selector{IDs: request.IDs, Filter: request.Filter}
	return s.deletions.DeleteMatches(ctx, request.Collection, selector, min(request.Limit, maxRowCount), request.Key)
}

// matchReader implements deletion.Reader.
type matchReader struct{ *Service }

// ListMatches implements deletion.Reader.
func (r matchReader) ListMatches(ctx context.Context, reference collection.Reference, selector deletion.Selector, limit int) (table.Rows, error) {
	answered, err := r.serveRead(ctx, &operation{
		Plan: plan.Plan{Selector: convertSelector(selector), Limit: limit}, key: view.Key{Collection: reference}, expectedBytes: selector.ExpectedBytes,
	})
	if err != nil {
		return nil, err
	}
	return answered.Lists[0], nil
}

// CountMatches implements deletion.Reader.
func (r matchReader) CountMatches(ctx context.Context, reference collection.Reference, selector deletion.Selector) (int, error) {
	answered, err := r.serveRead(ctx, &operation{Plan: plan.CountRows(convertSelector(selector)), key: view.Key{Collection: reference}})
	return answered.RowCount, err
}

func convertSelector(selector deletion.Selector) Selector {
	return Selector{IDs: selector.IDs, Filter: selector.Filter}
}
