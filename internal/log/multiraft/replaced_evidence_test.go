package multiraft

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
)

// This asserts the known issue K39. A commit record has only one PreviousSyncedEntry, which the next restart of a majority replaces.
func TestKnownIssueFurtherRestartsHideTheRolledBackMajorityOfAResumption(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.rollBackDuringOutage(2)
		c.mutex.Lock()
		lostID := slices.Max(c.acknowledgedIDs[0])
		delete(c.acknowledgedIDs, 0)
		c.mutex.Unlock()
		earlyNodes := c.getOtherNodes(c.nodes[1])
		isUnreadable := c.hideRecords(rollback.RecordKeyPrefix, earlyNodes...)
		for range 2 {
			c.cutPowerOfNodes(c.nodes...)
			c.startNodes(c.nodes...)
			c.resumeWithoutRecords(earlyNodes...)
			c.writeToAllGroups(1, 64)
			c.isStoreDown.Store(false)
			c.waitUntil("node 1 has uploaded its record", time.Minute, c.nodes[1].host.session.Load().guard.Load().recorder.IsRecording)
			time.Sleep(5 * time.Second)
		}
		isUnreadable.Store(false)
		time.Sleep(time.Minute)
		for _, n := range c.nodes {
			if len(n.fatalErrors) > 0 {
				t.Errorf("node=%s has failed with error=%v; if it reports the rollback, remove K39 from README.md", n.Name, <-n.fatalErrors)
			}
		}
		_, leader := c.findLeader(0)
		commands, err := leader.readCommands()
		if err != nil {
			t.Fatal(err)
		}
		for _, command := range commands {
			if command.ID == lostID {
				t.Errorf("the leader has command=%d, expected that the rollback has lost it", lostID)
			}
		}
	})
}
