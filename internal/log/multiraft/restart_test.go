package multiraft

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
)

func (c *testCluster) waitUntilRecovered(n *testNode) {
	c.t.Helper()
	c.waitUntil("node="+n.Name+" has recovered", 10*time.Second, func() bool {
		replicas := n.host.GetReplicas()
		return len(replicas) == len(c.groups) && !slices.ContainsFunc(replicas, func(r *Replica) bool {
			return r.GetStatus().IsRecovering || r.GetStatus().Leader.Name == ""
		})
	})
}

// A bare majority acknowledges writes. A minority returns with old disks while the rest of that majority is down, and
// must not form a quorum with the replicas that lack the writes, however short the rollback is.
func TestRollbackOfAMinorityLosesNoWrite(t *testing.T) {
	for _, test := range []struct {
		replicaCount      int
		rolledBackIndexes []int
	}{{3, []int{0}}, {3, []int{1}}, {4, []int{0}}, {4, []int{1}}, {5, []int{1}}, {5, []int{0, 1}}, {5, []int{1, 2}}} {
		for _, rollbackDuration := range []time.Duration{time.Millisecond, 7 * time.Second} {
			t.Run(fmt.Sprint(test, rollbackDuration), func(t *testing.T) {
				runCluster(t, test.replicaCount, test.replicaCount, 1, func(_ *testing.T, c *testCluster) {
					c.checkConvergence()
					majority, absent := c.nodes[:test.replicaCount/2+1], c.nodes[test.replicaCount/2+1:]
					c.cutPowerOfNodes(absent...)
					images := map[*testNode]*waltest.Disk{}
					for _, index := range test.rolledBackIndexes {
						images[majority[index]] = majority[index].disk.CloneAfterPowerLoss(nil, 0)
					}
					c.writeDuring(rollbackDuration)
					c.cutPowerOfNodes(majority...)
					for n, image := range images {
						n.disk = image
						c.startNodes(n)
					}
					c.startNodes(absent...)
					c.checkNoWriteSucceeds()
					c.endFaults()
				})
			})
		}
	}
}

// The WAL cannot tell damage to its last synced batch from a torn write.
func TestDamagedLastBatchLosesNoWrite(t *testing.T) {
	for _, startOrder := range [][]int{{0, 1, 2}, {1, 2, 0}} {
		runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
			c.checkConvergence()
			c.cutPowerOfNodes(c.nodes[2])
			c.writeToAllGroups(1, 64)
			c.cutPowerOfNodes(c.nodes[:2]...)
			damaged, flipCount := c.nodes[1], 0
			for path, contents := range damaged.disk.ReadFiles("/data/state/wal") {
				if offset := bytes.Index(contents, encodeCommand(c.lastCommandID.Load(), 64)); offset >= 0 {
					damaged.disk.FlipBit(t, path, offset)
					flipCount++
				}
			}
			if flipCount != 1 {
				t.Fatalf("flip_count=%d, expected 1", flipCount)
			}
			for _, index := range startOrder {
				c.startNodes(c.nodes[index])
				time.Sleep(3 * time.Second)
			}
		})
	}
}

// The first leader is paused while its successor commits writes, so it still reports that it leads.
func TestDeposedLeaderDoesNotConfirmARolledBackNode(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		deposed, successor, rolledBack := c.nodes[0], c.nodes[1], c.nodes[2]
		time.Sleep(time.Second)
		image, deposedApplication := rolledBack.disk.CloneAfterPowerLoss(nil, 0), deposed.getApplication(0)
		deposed.host.session.Load().isRunning.Store(false)
		c.writeDuring(6 * time.Second)
		c.cutPowerOfNodes(successor, rolledBack)
		rolledBack.disk = image
		c.isStoreDown.Store(true)
		c.startNodes(rolledBack)
		time.Sleep(time.Second)
		deposed.host.session.Load().isRunning.Store(true)
		if c.tryCommand(deposedApplication, c.lastCommandID.Add(1), 64) == nil {
			t.Fatal("the deposed leader committed a write")
		}
		c.endFaults()
	})
}

func TestWritesContinueThroughStoreOutageAndSuccessiveNodeFailures(t *testing.T) {
	runCluster(t, 3, 3, 2, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		c.isStoreDown.Store(true)
		for _, n := range c.nodes {
			c.cutPowerOfNodes(n)
			c.checkWritesContinue(2 * time.Second)
			c.checkWritesContinue(100 * time.Millisecond)
			c.startNodes(n)
			c.checkWritesContinue(100 * time.Millisecond)
		}
		c.cutPowerOfNodes(c.nodes...)
		c.startNodes(c.nodes...)
		c.checkNoWriteSucceeds()
		c.resumeWithoutRecords(c.nodes...)
		c.checkWritesContinue(2 * time.Second)
	})
}

// Each node stops as soon as the previous one reports that it has recovered.
func TestRollingRestartNeedsNoElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		longestGap := make(chan time.Duration)
		go func() { longestGap <- c.writeDuring(10 * time.Second) }()
		for _, n := range c.nodes {
			n.host.TransferLeaderships(t.Context())
			c.stopNode(n)
			time.Sleep(time.Second)
			c.startNodes(n)
			c.waitUntilRecovered(n)
		}
		if gap := <-longestGap; gap > 2*tickInterval {
			t.Errorf("writes paused for duration=%v", gap)
		}
	})
}

func TestWaitNamesTheSilentMemberAndEndsWithAnEmptyDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		restarted, destroyed := c.nodes[0], c.nodes[1]
		c.cutPowerOfNodes(restarted, destroyed)
		c.startNodes(restarted)
		c.checkNoWriteSucceeds()
		expected := []WaitingReplica{{Node: restarted.Name, Reason: WaitForMembers, AwaitedNodes: []Node{destroyed.Node}}}
		if actual, err := FetchWaitingReplicas(t.Context(), c.nodes[2].host.client, restarted.Address); !reflect.DeepEqual(actual, expected) {
			t.Errorf("waiting_replicas=%+v error=%v, expected %+v", actual, err, expected)
		}
		if series := restarted.listUnconfirmedSeries(); !slices.Equal(series, []string{"log1 member 1"}) {
			t.Errorf("unconfirmed_replicas has series=%q, expected one that names log1", series)
		}
		if status := restarted.host.GetReplicas()[0].GetStatus(); !status.IsRecovering {
			t.Errorf("status=%+v, expected IsRecovering", status)
		}
		destroyed.disk = waltest.NewDisk()
		c.startNodes(destroyed)
		c.checkRejoined(destroyed)
		if series := restarted.listUnconfirmedSeries(); len(series) > 0 {
			t.Errorf("unconfirmed_replicas has series=%q after the confirmation", series)
		}
	})
}

// listUnconfirmedSeries returns the label values and the value of each positive series.
func (n *testNode) listUnconfirmedSeries() (series []string) {
	families, _ := n.registry.Gather()
	for _, family := range families {
		for _, metric := range family.GetMetric() {
			if labels, count := metric.GetLabel(), metric.GetGauge().GetValue(); family.GetName() == "logvec_raft_unconfirmed_replicas" && count > 0 {
				series = append(series, fmt.Sprintf("%s %s %v", labels[0].GetValue(), labels[1].GetValue(), count))
			}
		}
	}
	return series
}

func TestRestartIsConfirmedByReplicasThatJoinedMeanwhile(t *testing.T) {
	runCluster(t, 5, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		c.stopNode(c.nodes[0])
		c.setPlacement(0, c.nodes[3], c.nodes[4], c.nodes[0])
		c.waitUntil("the replicas have moved", time.Minute, func() bool {
			leader, application := c.findLeader(0)
			return leader == c.nodes[3] && len(application.replica.GetStatus().Members) == 3
		})
		c.stopNode(c.nodes[1])
		c.stopNode(c.nodes[2])
		c.restartNode(c.nodes[0])
	})
}

func TestReplacementOfTheSilentMemberEndsTheWait(t *testing.T) {
	runCluster(t, 6, 5, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		c.cutPowerOfNodes(c.nodes[3], c.nodes[4])
		c.startNodes(c.nodes[3])
		c.checkWritesContinue(100 * time.Millisecond)
		c.setPlacement(0, c.getOtherNodes(c.nodes[4])...)
		c.waitUntilRecovered(c.nodes[3])
	})
}

// The only holder of a write is down, and an empty node with another name has its address.
func TestAnswerOfAnotherNodeDoesNotConfirmARestart(t *testing.T) {
	runCluster(t, 4, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		holder, rolledBack, lagging, spare := c.nodes[0], c.nodes[1], c.nodes[2], c.nodes[3]
		c.cutPowerOfNodes(lagging)
		image, spareAddress := rolledBack.disk.CloneAfterPowerLoss(nil, 0), spare.Address
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(holder, rolledBack, spare)
		rolledBack.disk, spare.Address = image, holder.Address
		c.startNodes(rolledBack, lagging, spare)
		c.checkNoWriteSucceeds()
		c.stopNode(spare)
		spare.Address = spareAddress
		c.endFaults()
	})
}

func TestVoterThatIsRolledBackToBeforeItsCreationIsReplaced(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second)
		n := c.nodes[3]
		image := n.disk.CloneAfterPowerLoss(nil, 0)
		c.setPlacement(0, c.nodes[1:]...)
		c.checkConvergence()
		formerID := n.getApplication(0).replica.id
		c.cutPowerOfNodes(n)
		n.disk = image
		c.restartNode(n)
		c.checkConvergence()
		if id := n.getApplication(0).replica.id; id == formerID {
			t.Errorf("replica_id=%d was created twice", id)
		}
	})
}

func TestDiskThatWasSupersededIsDiscarded(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		n := c.nodes[1]
		for _, disk := range []*waltest.Disk{waltest.NewDisk(), n.disk.CloneAfterPowerLoss(nil, 0)} {
			c.stopNode(n)
			n.disk = disk
			c.startNodes(n)
			c.checkRejoined(n)
		}
	})
}

func TestLeaderProposesNothingDuringAConfigurationChange(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		n, leader := c.waitForLeader(0)
		for _, n := range c.nodes {
			n.disk.SyncDelay.Store(int64(100 * time.Millisecond))
		}
		c.setPlacement(0, c.nodes...)
		defer c.startWrites(0, 10*time.Millisecond, 64)()
		sampleCount := 0
		for range 200 {
			time.Sleep(10 * time.Millisecond)
			n.host.session.Load().runLocked(func() {
				if r := leader.replica; r.isChangingConfig() {
					if sampleCount++; r.log.GetLastIndex() != r.configChangeIndex {
						t.Errorf("last_index=%d follows the pending change at index=%d", r.log.GetLastIndex(), r.configChangeIndex)
					}
				}
			})
		}
		if sampleCount == 0 {
			t.Error("no configuration change was observed")
		}
	})
}

// Every disk is rolled back, and the operator accepts the loss. Then one node gets its later disk again.
func TestDivergedReplicaNeverReportsThatItHasRecovered(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		images, n := map[*testNode]*waltest.Disk{}, c.nodes[2]
		for _, n := range c.nodes {
			images[n] = n.disk.CloneAfterPowerLoss(nil, 0)
		}
		c.writeDuring(time.Second)
		c.stopAllNodes()
		laterDisk := n.disk
		for n, image := range images {
			n.disk = image
		}
		c.acceptDataLoss()
		c.startNodes(c.nodes...)
		c.checkConvergence()
		c.stopNode(n)
		n.disk = laterDisk
		c.startNodes(n)
		c.writeDuring(5 * time.Second)
		if status := n.host.GetReplicas()[0].GetStatus(); !status.IsRecovering {
			t.Errorf("status=%+v, expected IsRecovering", status)
		}
		c.stopNode(n)
		n.disk = waltest.NewDisk()
		c.startNodes(n)
	})
}
