package multiraft

import (
	"cmp"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestVerificationFindsDamageInTablesThatNoLoadReads(t *testing.T) {
	const directory = "/checkpoint"
	disk := waltest.NewDisk()
	openStore := func() *checkpointStore {
		store, err := openCheckpointStore(t.Context(), disk, directory, slog.New(slog.DiscardHandler), func(error) {}, nil)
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
	if err := store.verifyTables(); err != nil {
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
	if err := store.verifyTables(); errcode.GetCode(err) != errcode.Corruption {
		t.Fatalf("damaged store: error is %v, expected corruption", err)
	}
}

func TestStartVerifiesTablesThatNoLoadReads(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		c.stopNode(n)
		store, err := openCheckpointStore(t.Context(), n.disk, "/data/state/checkpoint", slog.New(slog.DiscardHandler), func(error) {}, nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := cmp.Or(store.db.Set([]byte("unread"), []byte("value"), pebble.NoSync), store.db.Flush()); err != nil {
			t.Fatal(err)
		}
		store.close()
		n.disk.FlipBit(t, slices.Max(findFiles(n, ".sst")), 0)
		c.startNodes(n)
		c.checkRepaired(n, false)
	})
}

func TestLeaderWithADamagedCheckpointKeepsItsStateBesideAnEmptyDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		damaged, emptied := c.nodes[0], c.nodes[1]
		time.Sleep(6 * time.Second)
		c.stopNode(emptied)
		for _, path := range findFiles(damaged, ".sst") {
			damaged.disk.FlipBit(t, path, 10)
		}
		emptied.disk = waltest.NewDisk()
		c.startNodes(emptied)
		time.Sleep(time.Minute)
		c.checkRejoined(emptied)
		c.checkRepaired(damaged, false)
	})
}
