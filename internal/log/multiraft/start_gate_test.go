package multiraft

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// resumeWithoutRecords is the operator's override. It returns when every replica of nodes is confirmed or reports a loss.
func (c *testCluster) resumeWithoutRecords(nodes ...*testNode) {
	c.t.Helper()
	c.waitUntil("the nodes resume", 10*time.Second, func() bool {
		isWaiting := false
		for _, n := range nodes {
			if _, err := ResumeWithoutRecords(c.t.Context(), n.host.client, n.Address); err != nil {
				c.t.Fatal(err)
			}
			s := n.host.session.Load()
			s.runLocked(func() {
				for _, r := range s.replicas {
					isWaiting = isWaiting || r.restart.IsUnconfirmed() && !r.restart.checker.HasLoss()
				}
			})
		}
		return !isWaiting
	})
}

func (c *testCluster) startNodesWithoutRecords(nodes ...*testNode) {
	c.t.Helper()
	c.startNodes(nodes...)
	c.resumeWithoutRecords(nodes...)
}

// announceHistory accepts the loss of one group, and tells only the first node.
func (c *testCluster) announceHistory(group statemachine.ShardID) {
	c.t.Helper()
	isAccepted := func(other statemachine.ShardID) bool { return other == group }
	history, err := rollback.StartHistory(c.t.Context(), c.store, slog.Default(), isAccepted)
	if err == nil {
		err = AnnounceHistory(c.t.Context(), c.nodes[0].host.client, c.nodes[0].Address, history)
	}
	if err != nil {
		c.t.Fatal(err)
	}
	delete(c.acknowledgedIDs, group)
}

func TestRolledBackMajorityWaitsForTheObjectStore(t *testing.T) {
	for _, replicaCount := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(replicaCount), func(t *testing.T) {
			runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
				c.checkConvergence()
				majority := c.nodes[:replicaCount/2+1]
				for _, n := range c.nodes[len(majority):] {
					c.network.Isolate(n.Address)
				}
				time.Sleep(4 * electionTicks * tickInterval) // No connection delivers the write after the partition.
				restoreEarlierDisks := copyDisks(majority...)
				c.writeToAllGroups(1, 64)
				time.Sleep(2 * rollback.UploadInterval)
				c.cutPowerOfNodes(majority...)
				restoreLatestDisks := copyDisks(majority...)
				restoreEarlierDisks()
				c.isStoreDown.Store(true)
				c.network.Heal()
				c.startNodes(majority...)
				time.Sleep(time.Minute)
				c.checkNoWriteSucceeds()
				c.checkWaitReason(c.nodes[0], WaitForStore)
				c.isStoreDown.Store(false)
				c.checkNoWriteSucceeds()
				c.checkWaitReason(c.nodes[0], WaitForLostEntries)
				c.cutPowerOfNodes(majority...)
				restoreLatestDisks()
				c.startNodes(majority...)
			})
		})
	}
}

// Only group 0 loses a write. The others would commit entries on the earlier disks, which the latest ones lack.
func TestLossInOneGroupStopsTheOtherGroupsOfItsNodes(t *testing.T) {
	for _, replicaCount := range []int{1, 3} {
		runCluster(t, replicaCount, replicaCount, 8, func(t *testing.T, c *testCluster) {
			c.checkConvergence()
			time.Sleep(2 * rollback.UploadInterval)
			restoreEarlierDisks := copyDisks(c.nodes...)
			c.writeDuring(time.Second)
			c.stopAllNodes()
			restoreLatestDisks := copyDisks(c.nodes...)
			restoreEarlierDisks()
			c.startNodes(c.nodes...)
			time.Sleep(10 * time.Second)
			for group := range c.groups {
				if leader, _ := c.findLeader(group); leader != nil {
					t.Errorf("group=%d has leader=%s on the earlier disks", group, leader.Name)
				}
			}
			c.stopAllNodes()
			restoreLatestDisks()
			c.startNodes(c.nodes...)
		})
	}
}

func TestDeletionOfTheCommitRecordsDoesNotEndTheWait(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		for range 2 { // The second loss is in history 1.
			time.Sleep(2 * rollback.UploadInterval)
			restoreDisks := copyDisks(c.nodes...)
			c.writeToAllGroups(1, 64)
			c.stopAllNodes()
			restoreDisks()
			if err := objectstore.DeletePrefix(t.Context(), c.store, rollback.RecordKeyPrefix); err != nil {
				t.Fatal(err)
			}
			for range 2 {
				c.stopAllNodes()
				c.startNodes(c.nodes...)
				c.checkNoWriteSucceeds()
				c.checkWaitReason(c.nodes[0], WaitForLostEntries)
			}
			c.announceHistory(0)
			c.checkConvergence()
		}
	})
}

func TestNewHistoryAcceptsOnlyTheSelectedLosses(t *testing.T) {
	runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
		restoreDisks := copyDisks(c.nodes...)
		c.writeToAllGroups(3, 64)
		c.stopAllNodes()
		restoreDisks()
		c.startNodes(c.nodes...)
		for _, expected := range [][]statemachine.ShardID{{0, 1}, {1}} {
			c.checkNoWriteSucceeds()
			var groups []statemachine.ShardID
			for _, w := range *c.nodes[2].host.waitingReplicas.Load() {
				if w.Loss != nil && w.Loss.RecordedEntry.Index-w.Loss.LastEntry.Index >= 3 {
					groups = append(groups, w.Shard)
				}
			}
			if !slices.Equal(groups, expected) {
				t.Errorf("groups=%v report a loss of 3 entries, expected %v", groups, expected)
			}
			c.announceHistory(expected[0])
		}
	})
}

func TestNodeWithoutAnAnnouncementFindsTheNewHistory(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		c.acceptDataLoss()
		c.writeToAllGroups(1, 64)
		time.Sleep(time.Minute + 2*time.Second)
		records := c.listCommitRecords()
		history := c.nodes[0].host.GetReplicas()[0].GetLogStatus().History
		if history != 1 || len(records) != 1 || !strings.HasSuffix(records[0].Key, ".1") {
			t.Errorf("history=%d and records=%v, expected history 1 with one record", history, records)
		}
	})
}

// The lost entries include a move, so the void records name a configuration that no disk has.
func TestNewHistoryDiscardsTheRecordedConfiguration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1)
		c.startNodes(c.nodes...)
		c.checkConvergence()
		restoreDisks := copyDisks(c.nodes...)
		c.setPlacement(0, c.nodes[0], c.nodes[1], c.nodes[3])
		c.checkConvergence()
		c.stopAllNodes()
		restoreDisks()
		c.setPlacement(0, c.nodes[:3]...)
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		c.checkWaitReason(c.nodes[0], WaitForLostEntries)
		c.announceHistory(0)
		c.checkConvergence()
	})
}

func TestRestartTermChangesOnlyWhenAMajorityRestarts(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		readRestartTerm := func(n *testNode) uint64 {
			c.checkConvergence()
			return n.host.GetReplicas()[0].GetLogStatus().RestartTerm
		}
		for _, restartCount := range []int{1, 3, 1, 2} {
			previous := readRestartTerm(c.nodes[2])
			time.Sleep(time.Second)
			c.cutPowerOfNodes(c.nodes[:restartCount]...)
			c.startNodes(c.nodes[:restartCount]...)
			if term := readRestartTerm(c.nodes[0]); (term != previous) != (restartCount > 1) {
				t.Errorf("restart_count=%d: restart_term=%d follows %d", restartCount, term, previous)
			}
		}
	})
}

func TestShardReportsTheLossOfAMoveToNodesThatAreNowEmpty(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, 1)
		c.startNodes(c.nodes...)
		c.checkConvergence()
		restoreDisks := copyDisks(c.nodes...)
		c.setPlacement(0, c.nodes[3:]...)
		c.checkConvergence()
		c.stopAllNodes()
		restoreDisks()
		c.setPlacement(0, c.nodes[:3]...)
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		if waiting := *c.nodes[0].host.waitingReplicas.Load(); len(waiting) != 1 || waiting[0].Loss == nil {
			t.Errorf("waiting replicas=%+v, expected one with a loss", waiting)
		}
		c.announceHistory(0)
		c.checkConvergence()
	})
}
