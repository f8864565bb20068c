package multiraft

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerola/logvec/internal/errcode"
	"github.com/nerola/logvec/internal/wal/waltest"
)

func TestVerificationFindsDamageInTablesThatNoLoadReads(t *testing.T) {
	const directory = "/checkpoint"
	disk := waltest.NewDisk()
	openStore := func() *checkpointStore {
		store, err := openCheckpointStore(t.Context(), disk, directory, slog.New(slog.DiscardHandler), func(error) {})
		if err != nil {
			t.Fatal(err)
		}
		return store
	}
	store := openStore()
	if err := store.db.Set([]byte("unread"), []byte("value"), pebble.NoSync); err != nil {
		t.Fatal(err)
	}
	if err := store.db.Flush(); err != nil {
		t.Fatal(err)
	}
	if err := store.verifyTables(directory); err != nil {
		t.Fatalf("intact store: %v", err)
	}
	store.close()
	for path := range disk.ReadFiles(directory) {
		if strings.HasSuffix(path, ".sst") {
			disk.FlipBit(t, path, 0)
		}
	}
	store = openStore()
	defer store.close()
	if err := store.verifyTables(directory); errcode.GetCode(err) != errcode.Corruption {
		t.Fatalf("damaged store: error is %v, expected corruption", err)
	}
}
