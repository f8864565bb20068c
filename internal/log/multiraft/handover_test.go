package multiraft

import (
	"testing"
	"time"
)

// The disks of the leader and of one follower are full, so the other follower could not be elected.
func TestLeaderStaysWhileNoMajorityCanStoreAVote(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		for _, n := range []*testNode{c.getOtherNodes(node)[0], node} {
			n.disk.IsFull.Store(true)
			_ = c.tryWrite(0, 64) // The write makes the WAL find its disk full.
			time.Sleep(3 * time.Second)
		}
		if err := c.checkRead(leader); err != nil {
			t.Errorf("read: error=%v", err)
		}
		c.endFaults()
	})
}

func TestStalledLeaderThatCannotProposeHandsOver(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		node, _ := c.waitForLeader(0)
		node.disk.SyncDelay.Store(int64(10 * time.Second))
		// A record of an unknown instance represents the appends of other groups.
		log, record := node.host.session.Load().wal, walRecord{kind: recordEntry}
		log.Append(record.appendPrefix(nil), make([]byte, maxPendingWALBytes))
		log.Flush()
		c.waitUntilLeaderIs(false, node, 2*time.Second)
		c.endFaults()
		time.Sleep(10 * time.Second)
		c.releasePayloads()
	})
}

// The stall of all disks begins after the followers have synced an entry, and before the leader has.
func TestSharedStallThatReachesTheLeaderFirstCausesNoElection(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		node, leader := c.waitForLeader(0)
		expectedTerm := leader.replica.GetStatus().Term
		node.disk.SyncDelay.Store(int64(2 * time.Second))
		c.writeToAllGroups(1, 64)
		for _, follower := range c.getOtherNodes(node) {
			follower.disk.SyncDelay.Store(int64(2 * time.Second))
		}
		time.Sleep(8 * time.Second)
		if term := leader.replica.GetStatus().Term; term != expectedTerm {
			t.Errorf("term=%d, expected %d", term, expectedTerm)
		}
		c.endFaults()
	})
}
