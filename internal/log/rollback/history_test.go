package rollback

import (
	"log/slog"
	"reflect"
	"testing"

	"github.com/nerola/logvec/internal/log/raftgroup"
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
