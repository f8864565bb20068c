package multiraft

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/raftstore"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
)

// runOnEarlierDisks rolls back an unrecorded write of a majority, and lets the minority follow the leader of the earlier disks.
// beforeRollback runs after that write. beforeReturn runs before the majority gets its latest disks back, which must keep the write.
func runOnEarlierDisks(t *testing.T, replicaCount int, beforeRollback, beforeReturn func(c *testCluster, majority, minority []*testNode)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, replicaCount+1, replicaCount, 1)
		c.adjustConfig = func(config *Config) { config.CheckpointInterval = time.Hour }
		c.startNodes(c.nodes...)
		c.checkConvergence()
		majority, minority := c.nodes[:replicaCount/2+1], c.nodes[replicaCount/2+1:]
		for _, n := range minority {
			c.network.Isolate(n.Address)
		}
		time.Sleep(4 * electionTicks * tickInterval)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * rollback.UploadInterval)
		c.isStoreDown.Store(true)
		restoreEarlierDisks := copyDisks(majority...)
		c.writeToAllGroups(1, 64)
		if beforeRollback != nil {
			beforeRollback(c, majority, minority)
		}
		c.cutPowerOfNodes(majority...)
		restoreLatestDisks := copyDisks(majority...)
		restoreEarlierDisks()
		c.network.Heal()
		c.startNodesWithoutRecords(majority...)
		c.waitForLeader(0)
		time.Sleep(electionTicks * tickInterval)
		if beforeReturn != nil {
			beforeReturn(c, majority, minority)
		}
		c.cutPowerOfNodes(majority...)
		restoreLatestDisks()
		for range 2 { // A start must not erase the evidence.
			c.cutPowerOfNodes(majority...)
			c.startNodesWithoutRecords(majority...)
			c.checkNoWriteSucceeds()
			for _, n := range majority {
				c.checkWaitReason(n, WaitForLostEntries)
			}
		}
		c.cutPowerOfNodes(c.nodes...)
		for _, n := range minority {
			n.disk = waltest.NewDisk()
		}
		c.isStoreDown.Store(false)
		c.startNodes(c.nodes...)
		c.checkConvergence()
	})
}

func TestRunningReplicaDoesNotOverwriteTheLatestDisks(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) { runOnEarlierDisks(t, replicaCount, nil, nil) })
	}
}

func TestLatestDisksWithDifferentTermsAreNotOverwritten(t *testing.T) {
	runOnEarlierDisks(t, 3, func(c *testCluster, majority, _ []*testNode) {
		// The first node stores the empty entry of a new term, which the second never receives.
		c.cutPowerOfNodes(majority[1])
		s := majority[0].host.session.Load()
		s.runLocked(func() {
			r := s.replicas[0]
			r.writeVote(r.term+1, r.id)
			entry := raftstore.NewEntry(r.term, r.log.GetLastIndex()+1, 0, nil)
			r.log.AppendEntry(entry, r.writeEntry(entry))
			r.createRawNode()
		})
		time.Sleep(2 * tickInterval)
	}, nil)
}

func TestHistoryWithAnotherConfigurationDoesNotOverwriteTheLatestDisks(t *testing.T) {
	runOnEarlierDisks(t, 3, nil, func(c *testCluster, _, _ []*testNode) {
		c.setPlacement(0, c.nodes...)
		c.waitUntil("the fourth node is a voter", time.Minute, func() bool { return c.isConverged(0) })
		c.cutPowerOfNodes(c.nodes...)
		c.groups[0] = c.groups[0][:3]
		c.startNodes(c.nodes[2:]...)
	})
}

func TestSnapshotDoesNotOverwriteCommittedEntriesOfOneLatestDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		c.isStoreDown.Store(true)
		n, restoreEarlierDisks := c.nodes[0], copyDisks(c.nodes...)
		c.checkConvergence()
		c.stopAllNodes()
		restoreLatestDisk := copyDisks(n)
		restoreEarlierDisks()
		c.acceptDataLoss()
		c.startNodesWithoutRecords(c.nodes...)
		for range 8 {
			c.writeToAllGroups(10, 40<<10)
			c.releasePayloads()
			time.Sleep(time.Second)
		}
		c.stopNode(n)
		restoreCurrentDisk := copyDisks(n)
		restoreLatestDisk()
		c.startNodes(n)
		if c.writeDuring(5 * time.Second); !n.host.GetReplicas()[0].GetStatus().IsRecovering {
			t.Errorf("node=%s has IsRecovering=false, expected a diverged replica", n.Name)
		}
		c.stopNode(n)
		restoreCurrentDisk()
		c.startNodes(n)
	})
}

// In figure 8 of the Raft paper, a later leader copies an uncommitted entry to a majority, and another log may still replace it.
func TestUncommittedGapStopsOnlyVotersThatLackItsTerm(t *testing.T) {
	for _, test := range []struct {
		voterTerm                uint64
		isCommitted, isConfirmed bool
	}{{1, false, false}, {4, false, true}, {4, true, false}} {
		runScriptedGroup(t, func(_ *testing.T, g *scriptedGroup) {
			gap := rollback.Gap{Change: rollback.TermChange{LastEntry: logPosition{Term: 1, Index: 0}, NextTerm: 3}, IsCommitted: test.isCommitted}
			g.setSummaries(1, replicaSummary{ReplicaID: 2, Term: test.voterTerm, LastEntry: logPosition{Term: 1, Index: 1}, Config: g.configs[0]})
			g.setSummaries(2, replicaSummary{ReplicaID: 3, Term: 3, LastEntry: logPosition{Term: 3, Index: 1}, Config: g.configs[0], Gap: gap})
			g.checkVote(test.isConfirmed, 2, 9, logPosition{Term: 3, Index: 1})
		})
	}
}
