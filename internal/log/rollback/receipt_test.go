package rollback

import (
	"log/slog"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// listingHost ignores the listings of a Recorder, and has no other method.
type listingHost struct{ Host }

func (listingHost) ObserveListing(*Listing) {}

// getReceiptRecordIDs returns the Receipt.RecordID of a node without a record, before and after it has read store.
func getReceiptRecordIDs(t *testing.T, store objectstore.Store, history statemachine.HistoryNumber) (unreadID, listedID uint64) {
	t.Helper()
	recorder := NewRecorder(RecorderConfig{
		NodeName: "other", History: history, Store: store, Host: listingHost{}, Logger: slog.New(slog.DiscardHandler),
	})
	unreadID = recorder.GetReceiptRecordID()
	if err := recorder.loadRecords(t.Context()); err != nil {
		t.Fatal(err)
	}
	if recordID := recorder.GetRecordID(); recordID != 0 {
		t.Errorf("record_id=%d before the first upload, expected 0", recordID)
	}
	return unreadID, recorder.GetReceiptRecordID()
}

func TestReceiptOfANodeWithoutARecordIsValidUntilItsLossIsAccepted(t *testing.T) {
	store := startHistoryForShard1(t, Point{Entry: makePosition(2, 9), SyncedEntry: makePosition(2, 9)})
	unreadID, listedID := getReceiptRecordIDs(t, store, 1)
	for index, expected := range [][]statemachine.ShardID{{1, 2, 3}, {2, 3}} {
		history := statemachine.HistoryNumber(index + 1)
		for _, recordID := range []uint64{unreadID, listedID} {
			if shards := listShardsWithValidReceipts(t, store, history, recordID); !slices.Equal(shards, expected) {
				t.Errorf("history=%d record_id=%d: shards=%v have valid receipts, expected %v", history, recordID, shards, expected)
			}
		}
		isLossAccepted := func(shard statemachine.ShardID) bool { return shard == 1 }
		if _, err := StartHistory(t.Context(), store, slog.New(slog.DiscardHandler), isLossAccepted, 1, 2, 3); err != nil {
			t.Fatal(err)
		}
	}
}

// A bucket that returns to a copy starts the same history again.
func TestReceiptOfARepeatedHistoryNumberIsVoid(t *testing.T) {
	point := Point{Entry: makePosition(2, 9), SyncedEntry: makePosition(2, 9)}
	_, listedID := getReceiptRecordIDs(t, startHistoryForShard1(t, point), 1)
	if shards := listShardsWithValidReceipts(t, startHistoryForShard1(t, point), 1, listedID); len(shards) > 0 {
		t.Errorf("shards=%v have valid receipts, expected none", shards)
	}
}

// Release 7af6b8b accepts only the ID of a listed object.
func TestNodeWithoutARecordUsesTheIDOfAnotherNode(t *testing.T) {
	store := objectstore.NewMemory()
	if err := store.PutObject(t.Context(), generateRecordKey("log", 0), encodeRecord(7, Points{})); err != nil {
		t.Fatal(err)
	}
	if _, listedID := getReceiptRecordIDs(t, store, 0); listedID != 7 {
		t.Errorf("record_id=%d, expected 7", listedID)
	}
}
