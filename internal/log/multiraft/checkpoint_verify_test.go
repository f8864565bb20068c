package multiraft

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/nerola/logvec/internal/log/wal/waltest"
)

func TestStartVerifiesTablesThatNoLoadReads(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n := c.nodes[0]
		c.stopNode(n)
		store, err := pebble.Open("/data/state/checkpoint", &pebble.Options{FS: n.disk, DisableWAL: true})
		if err != nil {
			t.Fatal(err)
		}
		if err := cmp.Or(store.Set([]byte("unread"), []byte("value"), pebble.NoSync), store.Flush(), store.Close()); err != nil {
			t.Fatal(err)
		}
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
