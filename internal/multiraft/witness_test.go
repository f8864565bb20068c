package multiraft

import (
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/wal/waltest"
)

// detectionDelay exceeds the time in which a node notices and records the loss of the store or of a replica.
const detectionDelay = 1500 * time.Millisecond

// writeDuring writes to group 0 for duration, and returns the longest time without a success.
func (c *testCluster) writeDuring(duration time.Duration) (longestGap time.Duration) {
	startTime := time.Now()
	for successTime := startTime; time.Since(startTime) < duration; time.Sleep(20 * time.Millisecond) {
		err := c.tryWrite(0, 64)
		longestGap = max(longestGap, time.Since(successTime))
		if err == nil {
			successTime = time.Now()
		}
	}
	return longestGap
}

func (c *testCluster) checkWritesContinue(maxGap time.Duration) {
	c.t.Helper()
	if gap := c.writeDuring(4 * time.Second); gap > maxGap {
		c.t.Fatalf("writes paused for duration=%v, expected at most %v\n%s", gap, maxGap, c.formatStatuses())
	}
}

func (c *testCluster) checkNoWriteSucceeds() {
	c.t.Helper()
	acknowledgedCount := len(c.acknowledgedIDs[0])
	if c.writeDuring(5 * time.Second); len(c.acknowledgedIDs[0]) > acknowledgedCount {
		c.t.Fatalf("a write succeeded\n%s", c.formatStatuses())
	}
}

func (c *testCluster) cutPowerOfNodes(nodes ...*testNode) {
	for _, n := range nodes {
		c.cutPower(n, newRandom())
	}
}

// A bare majority acknowledges writes during a store outage. A minority of all nodes returns with old disks while the
// rest of that majority is down, and must not form a quorum with the replicas that lack the writes.
func TestRollbackDuringStoreOutageLosesNoWrite(t *testing.T) {
	for _, replicaCount := range []int{3, 5} {
		for _, events := range [][]string{
			{"image", "outage", "absence"}, {"outage", "image", "absence"}, {"outage", "absence", "image"},
			{"absence", "outage", "image"}, {"absence", "image", "outage"},
		} {
			roles := map[string][]int{"leader": {0}, "follower": {1}}
			if replicaCount == 5 {
				roles["leader and follower"], roles["two followers"] = []int{0, 1}, []int{1, 2}
			}
			for role, rolledBackIndexes := range roles {
				t.Run(fmt.Sprint(replicaCount, events, role), func(t *testing.T) {
					runCluster(t, replicaCount, replicaCount, 1, func(_ *testing.T, c *testCluster) {
						c.checkConvergence()
						majority, absent := c.nodes[:replicaCount/2+1], c.nodes[replicaCount/2+1:]
						var rolledBack []*testNode
						for _, index := range rolledBackIndexes {
							rolledBack = append(rolledBack, majority[index])
						}
						images := map[*testNode]*waltest.Disk{}
						for _, event := range events {
							time.Sleep(detectionDelay)
							switch event {
							case "image":
								for _, n := range rolledBack {
									images[n] = n.disk.CloneAfterPowerLoss(nil, 0)
								}
							case "outage":
								c.isStoreDown.Store(true)
							default:
								c.cutPowerOfNodes(absent...)
							}
						}
						c.checkWritesContinue(100 * time.Millisecond)
						c.cutPowerOfNodes(majority...)
						for n, image := range images {
							n.disk = image
						}
						c.isStoreDown.Store(false)
						c.startNodes(rolledBack...)
						c.startNodes(absent...)
						c.checkNoWriteSucceeds()
						// A restart after the node has published a marker must not forget the witnesses.
						c.cutPowerOfNodes(rolledBack...)
						c.startNodes(rolledBack...)
						c.checkNoWriteSucceeds()
						c.endFaults()
						for _, n := range rolledBack {
							c.checkRejoined(n)
						}
					})
				})
			}
		}
	}
}

// Neither the marker nor the absent replica can tell a restart about the remaining witnesses. With five
// replicas, the other peer that answers the restart may be rolled back too.
func TestSimultaneousLossOfStoreAndReplicaStopsWrites(t *testing.T) {
	for _, test := range []struct {
		replicaCount    int
		isStoreRestored bool
	}{{3, true}, {3, false}, {5, true}, {5, false}} {
		runCluster(t, test.replicaCount, test.replicaCount, 1, func(t *testing.T, c *testCluster) {
			c.checkConvergence()
			c.isStoreDown.Store(true)
			c.cutPowerOfNodes(c.nodes[2])
			c.writeDuring(time.Second)
			c.checkNoWriteSucceeds()
			if _, leader := c.waitForLeader(0); leader.replica.CheckWritable() == nil || c.checkRead(leader) != nil {
				t.Error("expected the leader to refuse writes and to serve reads")
			}
			if test.isStoreRestored {
				c.isStoreDown.Store(false)
			} else {
				c.startNodes(c.nodes[2])
			}
			c.checkWritesContinue(2 * time.Second)
			c.endFaults()
		})
	}
}

func TestWritesContinueThroughStoreOutageAndSuccessiveNodeFailures(t *testing.T) {
	runCluster(t, 3, 3, 2, func(_ *testing.T, c *testCluster) {
		c.isStoreDown.Store(true)
		c.checkWritesContinue(100 * time.Millisecond)
		for _, n := range c.nodes {
			c.cutPowerOfNodes(n)
			c.checkWritesContinue(commandTimeout + 2*time.Second)
			c.checkWritesContinue(100 * time.Millisecond)
			c.startNodes(n)
			c.checkWritesContinue(100 * time.Millisecond)
		}
	})
}

func TestMajorityRestartsWithTheStore(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster){
		"all replicas were live": func(*testCluster) {},
		"the third was absent":   func(c *testCluster) { c.cutPowerOfNodes(c.nodes[0]) },
		"an outage began just after a restart without the third": func(c *testCluster) {
			c.cutPowerOfNodes(c.nodes[0], c.nodes[1])
			c.startNodes(c.nodes[1])
			c.waitUntil("the node starts", time.Second, func() bool { return len(c.nodes[1].host.GetReplicas()) > 0 })
			c.isStoreDown.Store(true)
			time.Sleep(publishInterval + tickInterval)
			c.cutPowerOfNodes(c.nodes...)
		},
		"an outage has ended": func(c *testCluster) {
			c.isStoreDown.Store(true)
			c.writeDuring(detectionDelay)
			c.isStoreDown.Store(false)
		},
		"the third was lost during an outage": func(c *testCluster) {
			c.isStoreDown.Store(true)
			c.writeDuring(detectionDelay)
			c.cutPowerOfNodes(c.nodes[0])
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, 2, func(_ *testing.T, c *testCluster) {
				prepare(c)
				c.writeDuring(2 * detectionDelay)
				c.cutPowerOfNodes(c.nodes...)
				c.isStoreDown.Store(false)
				c.startNodes(c.nodes[1:]...)
				c.checkWritesContinue(3 * time.Second)
				c.endFaults()
			})
		})
	}
}

func TestWitnessWithAnEmptyDiskReleasesARestart(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		restarted, witness, absent := c.nodes[0], c.nodes[1], c.nodes[2]
		c.cutPowerOfNodes(absent)
		c.writeDuring(detectionDelay)
		c.cutPowerOfNodes(restarted, witness)
		c.startNodes(restarted, absent)
		c.checkNoWriteSucceeds()
		expected := []WaitingReplica{{Node: restarted.Name, Reason: WaitForWitnesses, AwaitedNodes: []Node{witness.Node}}}
		if actual, err := FetchWaitingReplicas(t.Context(), absent.host.client, restarted.Address); !reflect.DeepEqual(actual, expected) {
			t.Errorf("waiting_replicas=%+v error=%v, expected %+v", actual, err, expected)
		}
		if series := restarted.listUnconfirmedSeries(); !slices.Equal(series, []string{"log1 witness 1"}) {
			t.Errorf("unconfirmed_replicas has series=%q, expected one that names the witness", series)
		}
		witness.disk = waltest.NewDisk()
		c.startNodes(witness)
		c.checkRejoined(witness)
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
			return c.nodes[1].getApplication(0) == nil && c.nodes[2].getApplication(0) == nil
		})
		c.stopNode(c.nodes[1])
		c.stopNode(c.nodes[2])
		c.restartNode(c.nodes[0])
	})
}

// After a power loss the peers have forgotten the sequences since their last checkpoint, and the marker is unreachable.
func TestUndetectedRollbackDoesNotElectAShorterLog(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, rolledBack, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		time.Sleep(6 * time.Second)
		image := rolledBack.disk.CloneAfterPowerLoss(nil, 0)
		c.cutPowerOfNodes(lagging)
		c.writeDuring(detectionDelay)
		c.cutPowerOfNodes(leader, rolledBack)
		rolledBack.disk = image
		c.isStoreDown.Store(true)
		c.startNodes(c.nodes...)
		time.Sleep(witnessGracePeriod / 2)
		c.cutPowerOfNodes(leader)
		c.checkNoWriteSucceeds()
		c.endFaults()
	})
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

// A replica whose acknowledgements are overdue cannot vote, so a transfer to it ends in an election timeout.
func TestStalledLeaderDoesNotYieldToAnOverdueFollower(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		// The leader stalls first, while the remaining follower is only overdue.
		c.stopNode(c.nodes[2])
		c.nodes[0].interceptUpload.Store(new(func(func()) error { return errors.New("upload failed") }))
		c.writeDuring(publishInterval + tickInterval)
		c.isStoreDown.Store(true)
		c.writeDuring(tickInterval)
		time.Sleep(witnessStallAge - 2*tickInterval)
		c.nodes[0].interceptUpload.Store(nil)
		c.isStoreDown.Store(false)
		c.checkWritesContinue(publishInterval + 2*tickInterval)
		c.startNodes(c.nodes[2])
	})
}

// Clients do not retry a refusal, so a write waits while a stall may end or the leadership may move.
func TestShortStallRefusesNoWrite(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		c.isStoreDown.Store(true)
		c.stopNode(c.nodes[2])
		c.writeToAllGroups(1, 64)
		time.Sleep(witnessStallAge + publishInterval)
		time.AfterFunc(publishInterval, func() { c.isStoreDown.Store(false) })
		if err := c.tryWrite(0, 64); err != nil {
			t.Errorf("write during the stall: error=%v, expected success after it", err)
		}
		c.endFaults()
	})
}
