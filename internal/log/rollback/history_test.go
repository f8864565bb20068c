package rollback

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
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
// The shards 1 to 3 have had slots.
func startHistoryForShard1(t *testing.T, point Point) objectstore.Store {
	t.Helper()
	store := objectstore.NewMemory()
	if err := store.PutObject(t.Context(), generateRecordKey("log", 0), encodeRecord(7, Points{1: point, 2: point})); err != nil {
		t.Fatal(err)
	}
	isLossAccepted := func(shard statemachine.ShardID) bool { return shard == 1 }
	if _, err := StartHistory(t.Context(), store, slog.New(slog.DiscardHandler), isLossAccepted, 1, 2, 3); err != nil {
		t.Fatal(err)
	}
	return store
}

func TestHistoryKeepsEvidenceByNode(t *testing.T) {
	entry := makePosition(2, 9)
	for syncedEntry, expected := range map[raftgroup.Position]Point{
		{}: {Entry: entry, RecordIDs: []uint64{7, getFallbackRecordID(0)}},
		entry: {
			Entry: entry, SyncedEntry: entry, SyncedEntries: map[string]raftgroup.Position{"log": entry},
			RecordIDs: []uint64{7, getFallbackRecordID(0)},
		},
	} {
		store := startHistoryForShard1(t, Point{Entry: entry, SyncedEntry: syncedEntry})
		listing, err := readListing(t.Context(), store, slog.New(slog.DiscardHandler), true)
		if err != nil {
			t.Fatal(err)
		}
		expectedPoints := Points{1: {}, 2: expected, 3: {RecordIDs: expected.RecordIDs}}
		if points := listing.getHistoryPoints(); !reflect.DeepEqual(points, expectedPoints) {
			t.Errorf("points=%+v, expected %+v", points, expectedPoints)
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

// listShardsWithValidReceipts returns those of the shards 1 to 3 for which a receipt with recordID is valid in history.
func listShardsWithValidReceipts(
	t *testing.T, store objectstore.Store, history statemachine.HistoryNumber, recordID uint64,
) (shards []statemachine.ShardID) {
	t.Helper()
	recorder := NewRecorder(RecorderConfig{NodeName: "log", History: history, Store: store, Logger: slog.New(slog.DiscardHandler)})
	recorder.own = newOwnRecord("log", &Listing{History: history})
	for shard := statemachine.ShardID(1); shard <= 3; shard++ {
		recorder.ReportRefusedReceipt(shard, Receipt{Term: 2, Index: 10, RecordID: recordID}, func(raftgroup.Position) bool { return true })
		if err := recorder.verifyReceipts(t.Context()); err != nil {
			t.Fatal(err)
		}
		if _, isVerified := recorder.verifiedEntries[shard]; isVerified {
			shards = append(shards, shard)
		}
	}
	return shards
}

// No record has shard 3, as after its creation during an outage of the object store.
func TestHistoriesKeepTheReceiptsOfAShardWithoutARecord(t *testing.T) {
	store := startHistoryForShard1(t, Point{Entry: makePosition(2, 9), SyncedEntry: makePosition(2, 9)})
	acceptsShard4 := func(shard statemachine.ShardID) bool { return shard == 4 }
	for index, step := range []struct {
		expected       []statemachine.ShardID
		isLossAccepted func(statemachine.ShardID) bool
	}{{[]statemachine.ShardID{2, 3}, acceptsShard4}, {[]statemachine.ShardID{2, 3}, AcceptAllLosses}, {nil, acceptsShard4}, {nil, acceptsShard4}} {
		history := statemachine.HistoryNumber(index + 1)
		if shards := listShardsWithValidReceipts(t, store, history, 7); !slices.Equal(shards, step.expected) {
			t.Errorf("history=%d: shards=%v have valid receipts, expected %v", history, shards, step.expected)
		}
		record := encodeRecord(uint64(history)+7, Points{4: {Entry: makePosition(3, 1), SyncedEntry: makePosition(3, 1)}})
		if err := store.PutObject(t.Context(), generateRecordKey("log", history), record); err != nil {
			t.Fatal(err)
		}
		if _, err := StartHistory(t.Context(), store, slog.New(slog.DiscardHandler), step.isLossAccepted, 1, 2, 3, 4); err != nil {
			t.Fatal(err)
		}
	}
}

func TestHistoryWithOmittedShardsNeedsEveryRecord(t *testing.T) {
	store, point := objectstore.NewMemory(), Point{Entry: makePosition(2, 9), SyncedEntry: makePosition(2, 9)}
	unreadableKey := generateRecordKey("other", 0)
	err := errors.Join(
		store.PutObject(t.Context(), generateRecordKey("log", 0), encodeRecord(7, Points{1: point, 2: point})),
		store.PutObject(t.Context(), unreadableKey, encodeRecord(8, Points{1: point, 2: point, 3: point})))
	if err != nil {
		t.Fatal(err)
	}
	readErr := errors.New("commit record is unreadable")
	store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
		if key == unreadableKey && readErr != nil {
			return readErr
		}
		return execute()
	})
	logger, acceptsShard1 := slog.New(slog.DiscardHandler), func(shard statemachine.ShardID) bool { return shard == 1 }
	if _, err := StartHistory(t.Context(), store, logger, acceptsShard1); !errors.Is(err, readErr) {
		t.Fatalf("error=%v, expected %v", err, readErr)
	}
	readErr = nil
	if history, err := StartHistory(t.Context(), store, logger, acceptsShard1); history != 1 || err != nil {
		t.Fatalf("history=%d error=%v, expected history 1", history, err)
	}
	listing, err := readListing(t.Context(), store, logger, true)
	if err != nil {
		t.Fatal(err)
	}
	if entry := listing.getHistoryPoints()[2].SyncedEntries["other"]; entry != point.SyncedEntry {
		t.Errorf("synced_entry=%+v, expected %+v", entry, point.SyncedEntry)
	}
	if shards, expected := listShardsWithValidReceipts(t, store, 1, 8), []statemachine.ShardID{2, 3}; !slices.Equal(shards, expected) {
		t.Errorf("shards=%v have valid receipts, expected %v", shards, expected)
	}
}

func TestAcceptanceOfAllLossesIgnoresAnUnreadableRecord(t *testing.T) {
	store, unreadableKey := objectstore.NewMemory(), generateRecordKey("log", 0)
	if err := store.PutObject(t.Context(), unreadableKey, encodeRecord(7, Points{})); err != nil {
		t.Fatal(err)
	}
	store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
		if key == unreadableKey {
			return errors.New("commit record is unreadable")
		}
		return execute()
	})
	if history, err := StartHistory(t.Context(), store, slog.New(slog.DiscardHandler), AcceptAllLosses); history != 1 || err != nil {
		t.Errorf("history=%d error=%v, expected history 1", history, err)
	}
}

func TestHistoryKeepsTheReceiptsOfAnOmittedShardWithRecordsOfAnEarlierRelease(t *testing.T) {
	store := startHistoryForShard1(t, Point{Entry: makePosition(2, 9)})
	if shards, expected := listShardsWithValidReceipts(t, store, 1, 7), []statemachine.ShardID{2, 3}; !slices.Equal(shards, expected) {
		t.Errorf("shards=%v have valid receipts, expected %v", shards, expected)
	}
}
