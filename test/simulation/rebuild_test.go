package simulation

import (
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
)

// rebuildCheckpointStore damages the checkpoint store of a running node, so that compareReplicas finds any key that
// a machine's MarkAllKeysChanged omits.
func (c *cluster) rebuildCheckpointStore(random *rand.Rand) {
	const scrubDuration = 11 * time.Second
	h := pickValue(random, c.listHosts(membership.RoleLog)...)
	disk := h.process.Load().disk
	paths := slices.Collect(maps.Keys(disk.ReadFiles(checkpointDirectory)))
	tablePath := slices.Min(slices.DeleteFunc(paths, func(name string) bool { return path.Ext(name) != ".sst" }))
	c.recordEvent("damaged checkpoint", "node", h, "path", tablePath)
	disk.FlipBit(c.t, tablePath, 10)
	time.Sleep(scrubDuration)
	if _, err := disk.Stat(tablePath); err == nil {
		c.reportViolation("node=%s still has the damaged table=%s", h, tablePath)
	}
}
