package simulation

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path"
	"slices"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/placement/membership"
)

// rebuildCheckpointStore damages the checkpoint store of a running node, so that compareReplicas finds any key that
// a machine's MarkAllKeysChanged omits.
func (c *cluster) rebuildCheckpointStore(random *rand.Rand) {
	const scrubDuration = 11 * time.Second
	h := pickValue(random, c.listHosts(membership.RoleLog)...)
	disk := h.process.Load().disk
	tablePath := slices.Min(c.listLiveTables(disk))
	c.recordEvent("damaged checkpoint", "node", h, "path", tablePath)
	disk.FlipBit(c.t, tablePath, 10)
	time.Sleep(scrubDuration)
	if slices.Contains(c.listLiveTables(disk), tablePath) {
		c.reportViolation("node=%s still uses the damaged table=%s", h, tablePath)
	}
	c.waitUntil(func() error {
		if _, err := disk.Stat(tablePath); err == nil {
			return fmt.Errorf("node=%s still has the damaged table=%s", h, tablePath)
		}
		return nil
	})
}

// listLiveTables omits the tables that only a reader still has open, as an abandoned pin of a backup does for 30 s.
func (c *cluster) listLiveTables(disk *waltest.Disk) (paths []string) {
	synctest.Wait() // The node changes no file during the clone.
	store, err := openCheckpointStore(disk.CloneAfterPowerLoss(c.noise, 100))
	requireNoError(c.t, err)
	levels, err := store.SSTables()
	requireNoError(c.t, errors.Join(err, store.Close()))
	for _, table := range slices.Concat(levels...) {
		paths = append(paths, path.Join(checkpointDirectory, table.BackingSSTNum.String()+".sst"))
	}
	return paths
}
