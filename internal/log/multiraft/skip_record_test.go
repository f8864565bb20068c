package multiraft

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// loseUnrecordedWrite lets the first holderCount nodes acknowledge a write, and all nodes continue on disks from before it.
// The results restore the latest disk of each holder, and the earlier disk of each node.
func (c *testCluster) loseUnrecordedWrite(holderCount int) (restoreLatestDisk, restoreEarlierDisk []func()) {
	c.adjustConfig = func(config *Config) { config.CheckpointInterval = time.Hour }
	c.startNodes(c.nodes...)
	c.checkConvergence()
	c.cutPowerOfNodes(c.nodes[holderCount:]...)
	c.writeToAllGroups(1, 64)
	time.Sleep(2 * rollback.UploadInterval)
	c.isStoreDown.Store(true)
	rollBackDisks := copyDisks(c.nodes...)
	for _, n := range c.nodes {
		restoreEarlierDisk = append(restoreEarlierDisk, copyDisks(n))
	}
	c.writeToAllGroups(1, 64)
	time.Sleep(tickInterval)
	c.cutPowerOfNodes(c.nodes...)
	for _, n := range c.nodes[:holderCount] {
		restoreLatestDisk = append(restoreLatestDisk, copyDisks(n))
	}
	rollBackDisks()
	c.isStoreDown.Store(false)
	c.startNodes(c.nodes...)
	c.waitUntil("the earlier disks converge", time.Minute, func() bool { return c.isConverged(0) })
	return restoreLatestDisk, restoreEarlierDisk
}

func TestLastOfTheLatestDisksKeepsTheLostWrite(t *testing.T) {
	for name, test := range map[string]struct {
		replicaCount int
		// placements follow the rollback. Both fields hold indexes of nodes.
		placements  [][]int
		returnOrder []int
	}{
		"three replicas":        {3, nil, []int{0, 1}},
		"five replicas":         {5, nil, []int{2, 0, 1}},
		"first replica moved":   {3, [][]int{{1, 2, 3}}, []int{0, 1}},
		"last replica moved":    {3, [][]int{{0, 2, 3}}, []int{0, 1}},
		"both replicas moved":   {3, [][]int{{2, 3, 4}}, []int{0, 1}},
		"last replica returned": {3, [][]int{{0, 2, 3}, {0, 1, 2}}, []int{0, 1}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c := newCluster(t, 5, test.replicaCount, 1)
				restoreLatestDisk, restoreEarlierDisk := c.loseUnrecordedWrite(len(test.returnOrder))
				for _, placement := range test.placements {
					var nodes []*testNode
					for _, index := range placement {
						nodes = append(nodes, c.nodes[index])
					}
					c.setPlacement(0, nodes...)
					c.waitUntil("the move ends", time.Minute, func() bool { return c.isConverged(0) })
				}
				var holder *testNode
				for _, index := range test.returnOrder {
					// The records must outlast a power loss, and the node of a removed replica.
					c.cutPowerOfNodes(c.nodes...)
					holder = c.nodes[index]
					restoreLatestDisk[index]()
					for _, n := range c.nodes {
						if n == holder || slices.Contains(c.groups[0], n.Node) {
							c.restartNode(n)
						}
					}
					time.Sleep(10 * time.Second)
				}
				c.checkWaitReason(holder, WaitForLostEntries)
				c.cutPowerOfNodes(holder)
				c.restartNode(holder)
				time.Sleep(10 * time.Second)
				c.checkWaitReason(holder, WaitForLostEntries)

				// Beside the earlier disks of the others, the holder's disk restores the write.
				c.cutPowerOfNodes(c.nodes...)
				for index, n := range c.nodes {
					if n != holder {
						restoreEarlierDisk[index]()
					}
				}
				acknowledgedIDs := c.acknowledgedIDs[0]
				c.acceptDataLoss()
				c.acknowledgedIDs[0] = acknowledgedIDs
				c.setPlacement(0, c.nodes[:test.replicaCount]...)
				c.startNodes(c.nodes[:test.replicaCount]...)
				c.checkConvergence()
			})
		})
	}
}

// Each voter in turn is deposed with an uncommitted entry, and later returns to its disk from that time.
func TestSkippedEntriesOfDeposedLeadersExcludeNoReplica(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		var restoreDisk []func()
		for _, n := range c.nodes {
			c.setPlacement(0, append([]*testNode{n}, c.getOtherNodes(n)...)...)
			c.waitUntil("the preferred node leads", time.Minute, func() bool {
				leader, _ := c.findLeader(0)
				return leader == n
			})
			c.network.Isolate(n.Address)
			if c.tryCommand(n.getApplication(0), c.lastCommandID.Add(1), 64) == nil {
				t.Fatalf("isolated node=%s has committed a command", n.Name)
			}
			c.cutPowerOfNodes(n)
			restoreDisk = append(restoreDisk, copyDisks(n))
			c.network.Heal()
			c.restartNode(n)
			c.checkConvergence()
		}
		for index, n := range c.nodes {
			s := n.host.session.Load()
			s.runLocked(func() {
				if records := s.poller.skipRecords[0]; len(records) != len(c.nodes) {
					t.Errorf("node=%s has skip_records=%v, expected one per voter", n.Name, records)
				}
			})
			c.cutPowerOfNodes(n)
			restoreDisk[index]()
			c.restartNode(n)
			c.checkConvergence()
		}
	})
}

// The second holder has rejoined with an empty disk, so the other nodes reject its latest one.
func TestSupersededDiskKeepsTheLostWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		restoreLatestDisk, _ := c.loseUnrecordedWrite(2)
		holder := c.nodes[1]
		c.stopNode(holder)
		holder.disk = waltest.NewDisk()
		c.startNodes(holder)
		c.waitUntil("the empty disk rejoins", time.Minute, func() bool { return c.isConverged(0) })
		for index, restoreDisk := range restoreLatestDisk {
			c.stopNode(c.nodes[index])
			restoreDisk()
			c.startNodes(c.nodes[index])
			time.Sleep(10 * time.Second)
		}
		c.checkWaitReason(holder, WaitForLostEntries)
	})
}

// The holder's replica was moved away and back, so the leader sends a snapshot for a new replica ID.
// Polls fail for 5 s after the holder's start, so that this snapshot precedes the first answer.
func TestSnapshotBeforeTheFirstPollAnswerKeepsTheLostWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 4, 3, 1)
		var arePollsFailing atomic.Bool
		c.beforeServe = func(n *testNode) {
			host := n.host
			n.server.Handle(methodPoll, func(call *rpc.ServerCall) {
				if arePollsFailing.Load() {
					call.Reply(errcode.Errorf(errcode.Unavailable, "injected poll failure"))
					return
				}
				body, err := host.session.Load().poller.handlePoll(call.Body)
				call.Reply(err, body)
			})
		}
		restoreLatestDisk, _ := c.loseUnrecordedWrite(2)
		holder := c.nodes[1]
		for _, nodes := range [][]*testNode{c.getOtherNodes(holder), c.nodes[:3]} {
			c.setPlacement(0, nodes...)
			c.waitUntil("the move ends", time.Minute, func() bool { return c.isConverged(0) })
		}
		for index, restoreDisk := range restoreLatestDisk {
			n := c.nodes[index]
			c.cutPowerOfNodes(n)
			restoreDisk()
			arePollsFailing.Store(n == holder)
			c.restartNode(n)
			time.Sleep(5 * time.Second)
		}
		arePollsFailing.Store(false)
		time.Sleep(5 * time.Second)
		c.checkWaitReason(holder, WaitForLostEntries)
	})
}

// Node 3 sends the snapshot, and is absent from the replica's stored configuration. Nodes 1 and 2 never answer.
func TestUnreachableVoterDelaysASuccessorSnapshotByOneElectionTimeout(t *testing.T) {
	runScriptedGroup(t, func(t *testing.T, g *scriptedGroup) {
		s := g.nodes[0].host.session.Load()
		g.waitUntil("the node runs", time.Second, s.isRunning.Load)
		successor := member{Node: g.nodes[0].Node, Incarnation: s.getIncarnation(), BootID: s.bootID, IsLearner: true}
		config := g.configs[3].AddMember(successor).RemoveMember(1)
		header := snapshotHeader{
			Sender: g.nodes[3].Node, Identity: nodeIdentity{Incarnation: initialIncarnation},
			State: replicaState{ReplicaID: g.configs[3].NextReplicaID, Config: config},
		}
		g.setAnswers(3, config, logPosition{Term: 1, Index: 9})
		startTime := time.Now()
		g.waitUntil("the snapshot is accepted", time.Minute, func() (isAccepted bool) {
			s.runLocked(func() { isAccepted = s.snapshots.checkSnapshot(&header) == nil })
			return isAccepted
		})
		const electionTimeout = electionTicks * tickInterval
		if delay := time.Since(startTime); delay < electionTimeout-tickInterval || delay >= 2*electionTimeout {
			t.Errorf("the snapshot was accepted after delay=%s, expected about election_timeout=%s", delay, electionTimeout)
		}
	})
}

// returnLatestDisk restarts node n on the disk of restoreDisk, and lets its poll finish.
func (c *testCluster) returnLatestDisk(n *testNode, restoreDisk func()) {
	c.cutPowerOfNodes(n)
	restoreDisk()
	c.restartNode(n)
	time.Sleep(10 * time.Second)
}

func (c *testCluster) moveGroup(nodeIndexes ...int) {
	var nodes []*testNode
	for _, index := range nodeIndexes {
		nodes = append(nodes, c.nodes[index])
	}
	c.setPlacement(0, nodes...)
	c.waitUntil("the move ends", time.Minute, func() bool { return c.isConverged(0) })
}

// The gap of the rollback expires before the return of the disk with expiryIndex.
func TestLastOfTheLatestDisksKeepsTheLostWriteAfterItsGapHasExpired(t *testing.T) {
	for expiryIndex := range 2 {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(t, 3, 3, 1)
			restoreLatestDisk, _ := c.loseUnrecordedWrite(2)
			c.adjustConfig = func(*Config) {}
			for index, restoreDisk := range restoreLatestDisk {
				for restartCount := 0; index == expiryIndex && restartCount < rollback.MaxTermChangeCount+4; restartCount++ {
					c.stopAllNodes()
					c.startNodes(c.nodes...)
					c.writeToAllGroups(2, 40<<10)
					c.releasePayloads()
					time.Sleep(time.Second)
				}
				c.returnLatestDisk(c.nodes[index], restoreDisk)
				if index == 0 {
					c.waitUntil("the first disk rejoins", time.Minute, func() bool { return c.isConverged(0) })
				}
			}
			c.checkWaitReason(c.nodes[1], WaitForLostEntries)
		})
	}
}

func TestSkipRecordOutlastsAllMembersThatReceivedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 6, 3, 1)
		restoreLatestDisk, _ := c.loseUnrecordedWrite(2)
		c.returnLatestDisk(c.nodes[0], restoreLatestDisk[0])
		c.moveGroup(3, 4, 5)
		c.cutPowerOfNodes(c.nodes[:3]...)
		c.returnLatestDisk(c.nodes[1], restoreLatestDisk[1])
		c.checkWaitReason(c.nodes[1], WaitForLostEntries)
	})
}

// The holder's replica was moved away and back. The stopped member could have the only skip record of the other holder.
func TestSuccessorSnapshotWaitsForEveryMemberAfterARollback(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 5, 3, 1)
		restoreLatestDisk, _ := c.loseUnrecordedWrite(2)
		c.moveGroup(0, 2, 3)
		c.moveGroup(0, 1, 2, 3, 4)
		holder, stopped := c.nodes[1], c.nodes[4]
		c.cutPowerOfNodes(stopped)
		c.returnLatestDisk(holder, restoreLatestDisk[1])
		s := holder.host.session.Load()
		s.runLocked(func() {
			const foundingReplicaID = 2
			if r := s.replicas[0]; r == nil || r.id != foundingReplicaID {
				t.Errorf("replica_id=%d was discarded before node=%s had answered", foundingReplicaID, stopped.Name)
			}
		})
		c.restartNode(stopped)
		c.waitUntil("the holder rejoins", time.Minute, func() bool { return c.isConverged(0) })
	})
}

func TestAnsweredSkipRecordOutlastsAPowerLoss(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		n, expected := c.nodes[0], rollback.SkipRecords{{ReplicaID: 2, NextTerm: 900, FollowsRestart: true}}
		request := wire.Marshal(pollRequest{SkipRecords: map[statemachine.ShardID]rollback.SkipRecords{0: expected}})
		c.waitUntil("the node answers the poll", time.Minute, func() bool {
			_, err := n.host.session.Load().poller.handlePoll(request)
			return err == nil
		})
		c.cutPowerOfNodes(n)
		c.restartNode(n)
		c.checkConvergence()
		s := n.host.session.Load()
		s.runLocked(func() {
			if records := s.poller.skipRecords[0]; !slices.Equal(records, expected) {
				t.Errorf("skip_records=%v, expected %v", records, expected)
			}
		})
	})
}
