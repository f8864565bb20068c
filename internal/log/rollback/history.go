package rollback

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// nonexistentShard is selected only by AcceptAllLosses.
const nonexistentShard statemachine.ShardID = math.MaxUint32

// AcceptAllLosses selects every shard for StartHistory.
func AcceptAllLosses(statemachine.ShardID) bool { return true }

// StartHistory voids all commit records, and returns the number of the new history. Its object keeps the recorded points
// and the receipts of the shards that isLossAccepted does not select, so a loss in one of those is still detected.
// That needs every record, so an unreadable one is an error unless all losses are accepted.
// A shard without a record keeps its receipts only if it is among usedShards, those that may ever have had a slot.
// Of two concurrent calls, one fails.
func StartHistory(
	ctx context.Context, store objectstore.Store, logger *slog.Logger, isLossAccepted func(statemachine.ShardID) bool,
	usedShards ...statemachine.ShardID,
) (statemachine.HistoryNumber, error) {
	listing, err := readListing(ctx, store, logger, !isLossAccepted(nonexistentShard))
	if err != nil {
		return 0, err
	}
	points, history := listing.mergeRecords(), listing.History+1
	for _, shard := range usedShards {
		if _, exists := points[shard]; !exists {
			points[shard] = Point{}
		}
	}
	for shard, point := range points {
		if isLossAccepted(shard) {
			points[shard] = Point{VoidConfig: point.GetLastConfig()}
		} else {
			point.SyncedEntries, point.RecordIDs = listing.collectSyncedEntries(shard), listing.collectRecordIDs(shard)
			points[shard] = point
		}
	}
	data := encodeSaltedRecord(rand.Uint64(), rand.Uint64(), points)
	if _, err := store.PutObjectIfMatch(ctx, formatHistoryKey(history), data, ""); err != nil {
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
	listing, err := readListing(ctx, store, logger, false)
	if err != nil {
		return nil, 0, err
	}
	return listing.mergeRecords(), listing.History, nil
}

func readListing(ctx context.Context, store objectstore.Store, logger *slog.Logger, needsEveryRecord bool) (*Listing, error) {
	listing, err := recordReader{store: store, logger: logger}.readRecords(ctx, func(*Listing) {})
	if listing == nil {
		return nil, fmt.Errorf("list the commit records: %w", err)
	}
	if err != nil && needsEveryRecord {
		return nil, fmt.Errorf("no loss was accepted, because an unreadable commit record may show the loss of another shard; "+
			"repeat the command, or accept the losses of all shards with --offline: %w", err)
	}
	if err != nil {
		// One object that is permanently unreadable must not prevent the recovery.
		logger.Warn("the new history omits the points of an unreadable commit record", "error", err)
	}
	return listing, nil
}

func (l *Listing) mergeRecords() Points {
	points := Points{}
	for _, record := range l.Records {
		points.mergePoints(record.Points)
	}
	return points
}

// getHistoryPoints returns the points of the history object, or nil if that is absent or unread.
func (l *Listing) getHistoryPoints() Points {
	for _, record := range l.Records {
		if record.NodeName == historyOwner {
			return record.Points
		}
	}
	return nil
}

// collectSyncedEntries returns the Point.SyncedEntries of shard for the next history.
func (l *Listing) collectSyncedEntries(shard statemachine.ShardID) map[string]raftgroup.Position {
	entries := map[string]raftgroup.Position{}
	maps.Copy(entries, l.getHistoryPoints()[shard].SyncedEntries)
	for _, record := range l.Records {
		entry := record.Points[shard].SyncedEntry
		if record.NodeName != historyOwner && entry.CompareTo(entries[record.NodeName]) > 0 {
			entries[record.NodeName] = entry
		}
	}
	return entries
}

// collectRecordIDs returns the Point.RecordIDs of shard for the next history. A receipt may have the ID of any node.
func (l *Listing) collectRecordIDs(shard statemachine.ShardID) []uint64 {
	recordIDs := slices.Concat(l.getHistoryPoints()[shard].RecordIDs, l.listRecordIDs())
	slices.Sort(recordIDs)
	return slices.Compact(recordIDs)
}

// keepsReceipt reports whether a history object keeps the receipts of shard with recordID valid.
func (p Points) keepsReceipt(shard statemachine.ShardID, recordID uint64) bool {
	return slices.Contains(p[shard].RecordIDs, recordID)
}
