package query

import (
	"context"

	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/record"
	"github.com/nerola/logvec/internal/statemachine"
)

// DeleteWhere removes the matching records with one logged operation, and returns how many it removed.
//
// This node appends, and the owners only read, so a failover or a hedge cannot append twice:
//  1. Wait for earlier writes with an unknown outcome, which must not take effect after this delete.
//  2. Get the first matches. This loads every view that step 4 needs, and chooses the IDs of a limited
//     delete. If nothing matches, the delete takes effect at this read, and needs no append.
//  3. Append the filter, with the chosen IDs. Every fold evaluates the filter at that offset.
//  4. Ask the owners what their fold removed. The delete is applied by now, so any failure is errcode.UnknownOutcome.
func (s *Service) DeleteWhere(ctx context.Context, request *DeleteRequest) (int, error) {
	if len(request.Filter) == 0 {
		return 0, errcode.Errorf(errcode.InvalidArgument, "delete by filter in collection %v has an empty filter", request.Collection.ID)
	}
	ctx, cancel := context.WithTimeout(ctx, statemachine.RequestTimeout)
	defer cancel()
	if err := s.config.Shards.WaitForEarlierWrites(ctx, request.Collection.ID); err != nil {
		return 0, err
	}
	key := view.Key{Collection: request.Collection}
	route := s.router.RouteCollection(request.Collection.ID)

	get := operation{kind: kindGet, key: key, Selector: request.Selector, limit: min(request.Limit, maxRowCount)}
	if request.Limit == NoLimit {
		get.limit = 1
	}
	matches, err := s.admitAndRouteOperation(ctx, route, &get)
	if err != nil || len(matches.lists[0]) == 0 {
		return 0, err
	}

	builder := record.StartBatch(nil, record.OperationDeleteWhere, request.Filter)
	if request.Limit == NoLimit {
		for _, id := range request.IDs {
			builder.AddRecord(&record.Record{ID: id})
		}
	} else {
		for row := range matches.lists[0].IterateRows() {
			builder.AddRecord(&record.Record{ID: row.ID})
		}
	}
	offsets, err := s.config.Shards.Append(ctx, request.Collection, builder.FinishBatch())
	if err != nil {
		return 0, err
	}

	removed, err := s.routeOperation(ctx, route, &operation{kind: kindCountRemoved, key: key, deleteOffset: offsets.Start})
	if err != nil {
		return 0, errcode.Errorf(errcode.UnknownOutcome, "delete in collection %v was applied at offset=%d, but its count is unknown: %v",
			request.Collection.ID, offsets.Start, err)
	}
	return removed.count, nil
}
