package multiraft

import (
	"fmt"
	"testing"
	"time"
)

// The restarted majority has every acknowledged entry, but its vote floor is an entry that the stalled leader has not synced.
// The case without that entry is the control.
func TestKnownIssueUnsyncedEntryOfAStalledLeaderBlocksARestartedMajority(t *testing.T) {
	const observationDuration = 10 * time.Second // It must end before the SyncDelay of stallDisk.
	for _, hasUnsyncedEntry := range []bool{false, true} {
		t.Run(fmt.Sprint("has_unsynced_entry=", hasUnsyncedEntry), func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
				c.checkConvergence()
				leader, _ := c.waitForLeader(0)
				majority := c.getOtherNodes(leader)
				stopStalling := leader.stallDisk()
				defer stopStalling()
				c.cutPowerOfNodes(majority...)
				if hasUnsyncedEntry && c.tryWrite(0, 64) == nil {
					t.Fatal("a write succeeded with running_node_count=1")
				}
				c.startNodes(majority...)
				time.Sleep(observationDuration)
				node, _ := c.findLeader(0)
				if hasUnsyncedEntry && node != nil {
					t.Fatalf("node=%s leads after duration=%v; remove K57 from docs/known-issues.md", node.Name, observationDuration)
				}
				if !hasUnsyncedEntry && c.tryWrite(0, 64) != nil {
					t.Fatalf("a write failed after duration=%v, expected a leader in the restarted majority", observationDuration)
				}
				stopStalling()
				c.waitUntil("a write succeeds", time.Minute, func() bool { return c.tryWrite(0, 64) == nil })
				c.checkConvergence()
			})
		})
	}
}
