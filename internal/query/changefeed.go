package query

import (
	"context"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// FeedCursor is a position in a collection's change feed. The zero value starts one. A feed first copies the records
// that were inserted before its start, in insertion order, and then returns the changes since that start.
type FeedCursor struct {
	FeedID       shardproto.FeedID
	ChangesAfter table.ChangeKey
	// CopiedSortKey is the table.Order.After of the copy's next page. It is empty once the copy is complete.
	CopiedSortKey []byte
}

// FeedRequest asks for the page after Cursor. Limit is positive.
type FeedRequest struct {
	Collection collection.Reference
	Cursor     FeedCursor
	Limit      int
	Include    Include
}

// FeedPage is the part of a page beside its records. No ID occurs twice in a page.
type FeedPage struct {
	DeletedIDs [][]byte
	NextCursor FeedCursor
	HasMore    bool
}

// ReadFeed returns one page of a change feed, or errcode.StaleRead if the cursor has expired.
func (s *Service) ReadFeed(ctx context.Context, request *FeedRequest, result *Result) (page FeedPage, err error) {
	ctx, cancel := statemachine.LimitDeadline(ctx)
	defer cancel()
	hold, isStart := shardproto.CursorHold{Reference: request.Collection, FeedID: request.Cursor.FeedID}, request.Cursor.FeedID == 0
	if page.NextCursor = request.Cursor; !isStart {
		hold.Offset = request.Cursor.ChangesAfter.GetOffset()
	}
	// This hold also dates the offset of the next cursor, from which its lag counts.
	status, err := s.executor.config.Shards.HoldCursor(ctx, hold)
	if err != nil {
		return page, err
	}
	if isStart {
		hold.FeedID, hold.Offset = status.FeedID, status.HeadOffset
		page.NextCursor = FeedCursor{FeedID: hold.FeedID, ChangesAfter: table.AppendChangeKey(nil, hold.Offset, nil)}
	}
	isCopying, readPage := isStart || len(request.Cursor.CopiedSortKey) > 0, s.readChangePage
	if isCopying {
		readPage = s.readCopyPage
	}
	if err := readPage(ctx, request, result, &page); err != nil {
		return page, err
	}
	// Only a check after the read shows that no merge dropped one of its deletions.
	status, err = s.executor.config.Shards.HoldCursor(ctx, hold)
	page.HasMore = page.HasMore || isCopying && status.HeadOffset > hold.Offset
	return page, err
}

// readCopyPage advances page.NextCursor.
func (s *Service) readCopyPage(ctx context.Context, request *FeedRequest, result *Result, page *FeedPage) error {
	cursor := &page.NextCursor
	if err := s.Get(ctx, &GetRequest{
		Collection: request.Collection, Limit: request.Limit, Include: request.Include, NeedsLastSortKey: true,
		Order: &table.Order{Keys: []table.OrderKey{{Source: table.OrderByInsertion}}, After: cursor.CopiedSortKey},
	}, result); err != nil {
		return err
	}
	cursor.CopiedSortKey = result.LastSortKey
	if index := slices.IndexFunc(result.Lists[0], func(row Row) bool { return row.InsertionOffset >= cursor.ChangesAfter.GetOffset() }); index >= 0 {
		result.Lists[0], cursor.CopiedSortKey = result.Lists[0][:index], nil
	}
	page.HasMore = len(cursor.CopiedSortKey) > 0
	return nil
}

// readChangePage advances page.NextCursor.
func (s *Service) readChangePage(ctx context.Context, request *FeedRequest, result *Result, page *FeedPage) error {
	// The additional change shows whether another page exists.
	answered, err := s.readRows(ctx, &operation{key: view.Key{Collection: request.Collection}, Plan: plan.Plan{
		Rank: plan.Rank{ChangesAfter: page.NextCursor.ChangesAfter}, Limit: request.Limit + 1, Include: request.Include,
	}}, result)
	if err != nil {
		return err
	}
	changes, readOffset, err := answered.DecodeChanges()
	if err != nil {
		return err
	}
	page.NextCursor.ChangesAfter = table.AppendChangeKey(nil, readOffset, nil)
	if page.HasMore = len(changes) > request.Limit; page.HasMore {
		if rows := result.Lists[0]; !changes[request.Limit].IsDeletion {
			result.Lists[0] = rows[:len(rows)-1]
		}
		changes, page.NextCursor.ChangesAfter = changes[:request.Limit], changes[request.Limit-1].Key
	}
	err = overload.RunStep(ctx, time.Duration(len(changes))*idLookupCost, func() { page.DeletedIDs = listFinalDeletions(changes) })
	if err != nil || !page.HasMore || len(page.DeletedIDs) == 0 {
		return err
	}
	return s.omitLiveDeletions(ctx, request.Collection, page)
}

// omitLiveDeletions removes the deleted IDs that were added again after the end of the page. A later page has the
// record, or its next deletion.
func (s *Service) omitLiveDeletions(ctx context.Context, reference collection.Reference, page *FeedPage) error {
	var live Result
	if err := s.Get(ctx, &GetRequest{Collection: reference, Selector: Selector{IDs: page.DeletedIDs}, Limit: NoLimit}, &live); err != nil {
		return err
	}
	return overload.RunStep(ctx, time.Duration(len(page.DeletedIDs))*idLookupCost, func() {
		isLive := make(map[string]bool, len(live.Lists[0]))
		for _, row := range live.Lists[0] {
			isLive[string(row.ID)] = true
		}
		// An abandoned hedge may still read the selector's IDs.
		page.DeletedIDs = slices.DeleteFunc(slices.Clone(page.DeletedIDs), func(id []byte) bool { return isLive[string(id)] })
	})
}

// listFinalDeletions returns the IDs whose last element of changes is a deletion.
func listFinalDeletions(changes []table.Change) (ids [][]byte) {
	laterIDs := make(map[string]struct{}, len(changes))
	for _, change := range slices.Backward(changes) {
		id := change.Key.GetID()
		if _, isSuperseded := laterIDs[string(id)]; change.IsDeletion && !isSuperseded {
			ids = append(ids, id)
		}
		laterIDs[string(id)] = struct{}{}
	}
	slices.Reverse(ids)
	return ids
}
