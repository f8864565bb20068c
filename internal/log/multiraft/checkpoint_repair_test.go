package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/rpc"
)

const discardCounter, repairCounter = "logvec_raft_state_discards_total", "logvec_raft_checkpoint_repairs_total"

func (c *testCluster) damageTables(nodes ...*testNode) {
	synctest.Wait() // A table that is being written is empty.
	for _, n := range nodes {
		for _, path := range findFiles(n, ".sst") {
			n.disk.FlipBit(c.t, path, 10)
		}
	}
}

// checkRepaired requires one rejoin, or else one repair of the checkpoint store that has kept all replica IDs.
func (c *testCluster) checkRepaired(n *testNode, expectsRejoin bool) {
	c.t.Helper()
	if expectsRejoin {
		c.checkDiscardCount(n, 1)
		c.checkRejoined(n)
		return
	}
	if count := n.getCounter(repairCounter); count != 1 {
		c.t.Fatalf("node=%s has repair_count=%v, expected 1", n.Name, count)
	}
	c.checkKeptReplicas(n)
}

func (c *testCluster) checkKeptReplicas(n *testNode) {
	c.t.Helper()
	c.checkConvergence()
	c.checkDiscardCount(n, 0)
	for group, nodes := range c.groups {
		if id := n.getApplication(group).replica.id; id > uint64(len(nodes)) {
			c.t.Errorf("node=%s group=%d has the new replica_id=%d", n.Name, group, id)
		}
	}
	if err := n.host.session.Load().store.VerifyTables(); err != nil {
		c.t.Errorf("node=%s: %v", n.Name, err)
	}
	c.waitUntilQuarantineIsDeleted(n)
}

func TestAllRunningNodesRebuildTheirCheckpointStores(t *testing.T) {
	for name, purgeInterval := range map[string]time.Duration{"compaction": time.Second, "scrub": time.Hour} {
		for _, nodeCount := range []int{1, 3} {
			t.Run(name, func(t *testing.T) {
				runCluster(t, nodeCount, nodeCount, 3, func(t *testing.T, c *testCluster) {
					c.adjustConfig = func(config *Config) { config.PurgeInterval = purgeInterval }
					c.stopAllNodes()
					c.startNodes(c.nodes...)
					c.damageTables(c.nodes...)
					time.Sleep(min(purgeInterval, scrubInterval) + time.Second)
					for _, n := range c.nodes {
						c.checkRepaired(n, false)
					}
					c.cutPowerOfNodes(c.nodes...)
					c.startNodes(c.nodes...)
					for _, n := range c.nodes {
						c.checkKeptReplicas(n)
						if count := n.getCounter(repairCounter); count != 0 {
							t.Errorf("node=%s has repair_count=%v after its restart, expected 0", n.Name, count)
						}
					}
				})
			})
		}
	}
}

// Only the two damaged nodes have the last writes.
func TestMajorityThatStartsWithDamagedCheckpointsLosesNoWrite(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster, n *testNode){
		"bit flip": func(c *testCluster, n *testNode) { c.damageTables(n) },
		"no store": func(_ *testCluster, n *testNode) { _ = n.disk.RemoveAll("/data/state/checkpoint") },
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, 3, func(_ *testing.T, c *testCluster) {
				intact, damaged := c.nodes[0], c.nodes[1:]
				c.stopNode(intact)
				c.writeToAllGroups(20, 8000)
				for _, n := range damaged {
					c.stopNode(n)
					damage(c, n)
				}
				c.startNodes(damaged...)
				c.checkNoWriteSucceeds()
				c.cutPowerOfNodes(damaged...)
				c.startNodes(c.nodes...)
				for _, n := range c.nodes {
					c.checkKeptReplicas(n)
				}
				c.cutPowerOfNodes(c.nodes...)
				c.startNodes(c.nodes...)
			})
		})
	}
}

func TestLogContinuesACheckpointThatEndsJustBeforeItsFirstEntry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		c.network.Isolate(c.nodes[2].Address)
		c.startNodes(c.nodes...)
		c.writeToAllGroups(3, 64)
		c.stopNode(c.nodes[2])
		c.stopAllNodes()
		c.damageTables(c.nodes[:2]...)
		c.startNodes(c.nodes...)
		c.checkKeptReplicas(c.nodes[0])
	})
}

func TestDamagedCheckpointAtAStartBesideAnEmptyDisk(t *testing.T) {
	runCluster(t, 3, 3, 3, func(_ *testing.T, c *testCluster) {
		damaged, emptied := c.nodes[0], c.nodes[1]
		c.stopAllNodes()
		c.damageTables(damaged)
		emptied.disk = waltest.NewDisk()
		c.startNodes(c.nodes...)
		c.checkRepaired(damaged, false)
		c.checkRejoined(emptied)
	})
}

// The logs of the damaged nodes no longer have the writes that the intact node has missed.
func TestShardWaitsIfNoLogContinuesTheOnlyCheckpoint(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		intact, damaged := c.nodes[0], c.nodes[1:]
		c.stopNode(intact)
		c.writeToAllGroups(20, 8000)
		c.releasePayloads()
		time.Sleep(2 * DefaultRetentionPeriod)
		c.stopAllNodes()
		undamagedDisk := damaged[0].disk.CloneAfterPowerLoss(nil, 0)
		c.damageTables(damaged...)
		c.startNodes(c.nodes...)
		time.Sleep(2 * maxFetchDuration)
		c.checkNoWriteSucceeds()
		if waiting := *damaged[1].host.waitingReplicas.Load(); len(waiting) != 1 || waiting[0].Reason != WaitForCheckpoint {
			t.Errorf("waiting replicas=%+v, expected reason=%s", waiting, WaitForCheckpoint)
		}
		c.stopNode(damaged[0])
		damaged[0].disk = undamagedDisk
		c.startNodes(damaged[0])
	})
}

// Release 52382ff refuses the request for a snapshot.
func TestLeaderReplacesAReplicaThatCannotFetchItsKeys(t *testing.T) {
	runCluster(t, 3, 3, 3, func(_ *testing.T, c *testCluster) {
		damaged := c.nodes[0]
		c.stopAllNodes()
		c.damageTables(damaged)
		c.beforeServe = func(n *testNode) {
			n.server.Handle(methodRequestSnapshot, func(call *rpc.ServerCall) { call.Reply(errHostClosed) })
		}
		c.startNodes(c.nodes...)
		c.checkRejoined(damaged)
		c.checkDiscardCount(damaged, 0)
	})
}
