package rollback

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestHistoriesKeepTheLastMembersOfAShardWithoutEvidence(t *testing.T) {
	store, logger := objectstore.NewMemory(), slog.New(slog.DiscardHandler)
	config := raftgroup.Config{NextReplicaID: 1}.AddMember(raftgroup.Member{Incarnation: 7})
	record := encodeRecord(1, Points{5: {Entry: raftgroup.Position{Term: 2, Index: 9}, Config: config}})
	if err := store.PutObject(t.Context(), generateRecordKey("log", 0), record); err != nil {
		t.Fatal(err)
	}
	for range 2 {
		if _, err := StartHistory(t.Context(), store, logger, AcceptAllLosses); err != nil {
			t.Fatal(err)
		}
		points, history, err := ReadPoints(t.Context(), store, logger)
		if expected := (Points{5: {VoidConfig: config}}); err != nil || !reflect.DeepEqual(points, expected) {
			t.Fatalf("history=%d points=%+v error=%v, expected %+v", history, points, err, expected)
		}
	}
}

// startHistoryForShard1 stores one record with ID 7 and point for the shards 1 and 2, and accepts the loss of shard 1.
func startHistoryForShard1(t *testing.T, point Point) objectstore.Store {
	t.Helper()
	store := objectstore.NewMemory()
	if err := store.PutObject(t.Context(), generateRecordKey("log", 0), encodeRecord(7, Points{1: point, 2: point})); err != nil {
		t.Fatal(err)
	}
	isLossAccepted := func(shard statemachine.ShardID) bool { return shard == 1 }
	if _, err := StartHistory(t.Context(), store, slog.New(slog.DiscardHandler), isLossAccepted); err != nil {
		t.Fatal(err)
	}
	return store
}

func TestHistoryKeepsEvidenceByNodeOnlyFromStateValidation(t *testing.T) {
	entry := makePosition(2, 9)
	for syncedEntry, expected := range map[raftgroup.Position]Point{
		{}:    {Entry: entry},
		entry: {Entry: entry, SyncedEntry: entry, SyncedEntries: map[string]raftgroup.Position{"log": entry}, RecordIDs: []uint64{7}},
	} {
		store := startHistoryForShard1(t, Point{Entry: entry, SyncedEntry: syncedEntry})
		listing, err := readListing(t.Context(), store, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		if points := listing.getHistoryPoints(); !reflect.DeepEqual(points, Points{1: {}, 2: expected}) {
			t.Errorf("points=%+v, expected no evidence for shard 1 and %+v for shard 2", points, expected)
		}
	}
}

func TestVoidReceiptLeavesItsRecordIDValidForAnOmittedShard(t *testing.T) {
	store := startHistoryForShard1(t, Point{Entry: makePosition(2, 9), SyncedEntry: makePosition(2, 9)})
	recorder := NewRecorder(RecorderConfig{NodeName: "log", History: 1, Store: store, Logger: slog.New(slog.DiscardHandler)})
	isVoid := func(shard statemachine.ShardID) bool {
		return recorder.ReportRefusedReceipt(shard, Receipt{Term: 2, Index: 10, RecordID: 7}, func(raftgroup.Position) bool { return true })
	}
	isVoid(1)
	if err := recorder.verifyReceipts(t.Context()); err != nil {
		t.Fatal(err)
	}
	if actual, expected := [2]bool{isVoid(1), isVoid(2)}, [2]bool{true, false}; actual != expected {
		t.Errorf("is_void=%v for the shards 1 and 2, expected %v", actual, expected)
	}
}

func TestKnownIssueHistoryBelowStateValidationVoidsTheReceiptsOfAnOmittedShard(t *testing.T) {
	store := startHistoryForShard1(t, Point{Entry: makePosition(2, 9)})
	recorder := NewRecorder(RecorderConfig{NodeName: "log", History: 1, Store: store, Logger: slog.New(slog.DiscardHandler)})
	receipt, hasSkippedEntry := Receipt{Term: 2, Index: 10, RecordID: 7}, func(raftgroup.Position) bool { return true }
	recorder.ReportRefusedReceipt(2, receipt, hasSkippedEntry)
	if err := recorder.verifyReceipts(t.Context()); err != nil {
		t.Fatal(err)
	}
	if !recorder.ReportRefusedReceipt(2, receipt, hasSkippedEntry) {
		t.Error("the receipt of shard 2 is valid; remove the known issue K38 from README.md")
	}
}
