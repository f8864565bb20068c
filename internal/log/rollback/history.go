package rollback

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// AcceptAllLosses selects every shard for StartHistory.
func AcceptAllLosses(statemachine.ShardID) bool { return true }

// StartHistory voids all commit records and receipts, and returns the number of the new history. Its object keeps the
// recorded points of the shards that isLossAccepted does not select, so a loss in one of those is still detected.
// Of two concurrent calls, one fails.
func StartHistory(
	ctx context.Context, store objectstore.Store, logger *slog.Logger, isLossAccepted func(statemachine.ShardID) bool,
) (statemachine.HistoryNumber, error) {
	points, history, err := ReadPoints(ctx, store, logger)
	if err != nil {
		return 0, err
	}
	for shard, point := range points {
		if isLossAccepted(shard) {
			points[shard] = Point{VoidConfig: point.GetLastConfig()}
		}
	}
	history++
	if _, err := store.PutObjectIfMatch(ctx, formatHistoryKey(history), encodeSaltedRecord(0, rand.Uint64(), points), ""); err != nil {
		return 0, fmt.Errorf("create key=%q: %w", formatHistoryKey(history), err)
	}
	return history, nil
}

// ReadHistorySalt returns a value that differs between two calls of StartHistory with one result, or 0 without the object.
// It is also 0 for a damaged object, and for one that release 7af6b8b or an earlier one has written.
func ReadHistorySalt(ctx context.Context, store objectstore.Store, history statemachine.HistoryNumber) (uint64, error) {
	data, err := store.GetObject(ctx, formatHistoryKey(history))
	if errcode.GetCode(err) == errcode.NotFound {
		return 0, nil
	}
	var record encodedRecord
	if wire.Unmarshal(data, &record) != nil {
		return 0, err
	}
	return record.Salt, err
}

// ReadPoints returns the latest recorded point of each shard, and the current history.
func ReadPoints(ctx context.Context, store objectstore.Store, logger *slog.Logger) (Points, statemachine.HistoryNumber, error) {
	listing, err := recordReader{store: store, logger: logger}.readRecords(ctx, func(*Listing) {})
	if listing == nil {
		return nil, 0, fmt.Errorf("list the commit records: %w", err)
	}
	if err != nil {
		// One object that is permanently unreadable must not prevent the recovery.
		logger.Warn("the new history omits the points of an unreadable commit record", "error", err)
	}
	points := Points{}
	for _, record := range listing.Records {
		points.mergePoints(record.Points)
	}
	return points, listing.History, nil
}
