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
