package multiraft

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func findFiles(n *testNode, suffix string) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(n.disk.ReadFiles("/data/state"))), func(path string) bool {
		return !strings.HasSuffix(path, suffix)
	})
}

func (c *testCluster) checkRejoined(n *testNode) {
	c.t.Helper()
	c.checkConvergence()
	for group, nodes := range c.groups {
		if id := n.getApplication(group).replica.id; id <= uint64(len(nodes)) {
			c.t.Errorf("node=%s group=%d kept replica_id=%d", n.Name, group, id)
		}
	}
}

func (c *testCluster) checkNoReplicas(nodes ...*testNode) {
	c.t.Helper()
	time.Sleep(10 * time.Second)
	for _, n := range nodes {
		if count := len(n.host.GetReplicas()); count != 0 {
			c.t.Errorf("node=%s runs replica_count=%d, expected none", n.Name, count)
		}
	}
}

func TestDamagedNodeRejoinsUnderNewReplicaIDs(t *testing.T) {
	removeFiles := func(t *testing.T, n *testNode, paths ...string) {
		for _, path := range paths {
			if err := n.disk.RemoveAll(path); err != nil {
				t.Fatal(err)
			}
		}
	}
	for name, damageDisk := range map[string]func(t *testing.T, n *testNode){
		"empty disk":     func(_ *testing.T, n *testNode) { n.disk = waltest.NewDisk() },
		"WAL bit flip":   func(t *testing.T, n *testNode) { n.disk.FlipBit(t, findFiles(n, ".wal")[1], 600) },
		"no WAL":         func(t *testing.T, n *testNode) { removeFiles(t, n, "/data/state/wal") },
		"no oldest file": func(t *testing.T, n *testNode) { removeFiles(t, n, findFiles(n, ".wal")[0]) },
		"no checkpoint and no node state": func(t *testing.T, n *testNode) {
			removeFiles(t, n, "/data/state/checkpoint", "/data/state/node-state")
		},
		"checkpoint and node state bit flips": func(t *testing.T, n *testNode) {
			for _, path := range append(findFiles(n, ".sst"), "/data/state/node-state") {
				n.disk.FlipBit(t, path, 20)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, 3, func(t *testing.T, c *testCluster) {
				n := c.nodes[0]
				c.writeToAllGroups(10, 8000)
				c.stopNode(n)
				damageDisk(t, n)
				c.startNodes(n)
				c.checkRejoined(n)
				if files := n.disk.ReadFiles("/data/quarantine"); len(files) != 0 {
					t.Errorf("quarantine still has file_count=%d", len(files))
				}
			})
		})
	}
}

func TestCorruptionFoundByAReadMakesTheNodeRejoin(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.writeToAllGroups(4, 50<<10)
		time.Sleep(time.Second)
		n := c.nodes[0]
		n.disk.FlipBit(t, findFiles(n, ".wal")[1], 20<<10)
		if err := c.readPayloads(0); errcode.GetCode(err) != errcode.Corruption {
			t.Fatalf("error=%v, expected corruption", err)
		}
		c.checkRejoined(n)
	})
}

// A founder without a marker has sent no Raft message. It creates its initial replica, which has no quorum.
func TestLateFounderDoesNotFormANewClusterWithEmptiedDisks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t, 3, 3, 1)
		earlyFounders, lateFounder := c.nodes[:2], c.nodes[2]
		c.startNodes(earlyFounders...)
		c.writeToAllGroups(1, 64)
		c.cutPowerOfNodes(earlyFounders...)
		for _, n := range earlyFounders {
			n.disk = waltest.NewDisk()
		}
		c.startNodes(c.nodes...)
		c.checkNoReplicas(earlyFounders...)
		if lateFounder.getApplication(0) == nil {
			t.Fatalf("node=%s runs no replica, expected its initial one", lateFounder.Name)
		}
		c.checkNoWriteSucceeds()
	})
}

func TestEmptiedDisksDoNotFormANewCluster(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence() // The first write needs the markers of only two nodes.
		for _, n := range c.nodes {
			c.stopNode(n)
			n.disk = waltest.NewDisk()
		}
		c.startNodes(c.nodes...)
		c.checkNoReplicas(c.nodes...)
		// Deleting the markers and the commit records too starts a new cluster.
		for _, n := range c.nodes {
			c.stopNode(n)
			n.disk = waltest.NewDisk()
			_ = c.store.DeleteObject(context.Background(), markerKeyPrefix+n.Name)
		}
		c.acceptDataLoss()
		c.startNodes(c.nodes...)
	})
}

func TestFailedSyncIsFatal(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n, _ := c.waitForLeader(0)
		n.disk.FailsSync.Store(true)
		c.writeToAllGroups(1, 64)
		if err := <-n.fatalErrors; !errors.Is(err, syscall.EIO) {
			t.Errorf("fatal error=%v", err)
		}
		c.checkNoReplicas(n)
		c.stopNode(n)
		n.disk = n.disk.CloneAfterPowerLoss(nil, 0)
		c.startNodes(n)
	})
}

func TestFullDisksRefuseWritesServeReadsAndResume(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		_, leader := c.waitForLeader(0)
		for _, n := range c.nodes {
			n.disk.IsFull.Store(true)
		}
		if err := c.tryWrite(0, 64); err == nil {
			t.Error("a write to full disks was acknowledged")
		}
		time.Sleep(30 * time.Second)
		if err := c.tryWrite(0, 64); errcode.GetCode(err) != errcode.Unavailable || !strings.Contains(err.Error(), "full") {
			t.Errorf("write: error=%v, expected a refusal", err)
		}
		if err := c.checkRead(leader); err != nil || leader.replica.GetLogStatus().DiskUsage != 1 {
			t.Errorf("read: error=%v status=%+v", err, leader.replica.GetLogStatus())
		}
		for _, n := range c.nodes {
			n.disk.IsFull.Store(false)
		}
	})
}

func TestLeaderWithAFullOrStalledDiskHandsOver(t *testing.T) {
	for _, isFull := range []bool{true, false} {
		runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
			n, _ := c.waitForLeader(0)
			n.disk.IsFull.Store(isFull)
			n.disk.SyncDelay.Store(int64(20 * time.Second))
			c.writeToAllGroups(3, 64)
			c.waitUntil("another node leads", 2*time.Second, func() bool {
				leader, _ := c.findLeader(0)
				return leader != nil && leader != n
			})
			c.writeToAllGroups(3, 64)
			n.disk.IsFull.Store(false)
			n.disk.SyncDelay.Store(0)
			time.Sleep(20 * time.Second)
		})
	}
}

func TestVoteSurvivesPowerLoss(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(time.Second) // past the first checkpoint, so that only the WAL has the next vote
		c.stopNode(c.nodes[0])
		c.writeToAllGroups(1, 64)
		n := c.nodes[1]
		getVote := func() (termAndVote [2]uint64) {
			s := n.host.session.Load()
			s.runLocked(func() { termAndVote = [2]uint64{s.replicas[0].term, s.replicas[0].vote} })
			return termAndVote
		}
		expected := getVote()
		c.cutPower(n, newRandom())
		c.startNodes(n)
		if actual := getVote(); actual != expected || expected[1] == 0 {
			t.Errorf("term and vote=%v, expected %v", actual, expected)
		}
		c.startNodes(c.nodes[0])
	})
}

func TestNodeRejoinsIfItsQuarantineFillsTheDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		const capacityBytes = 4 << 20
		n := c.nodes[2]
		c.writeToAllGroups(10, 8000)
		c.checkConvergence()
		c.stopNode(n)
		n.disk.FlipBit(t, findFiles(n, ".wal")[0], 30)
		c.network.Isolate(n.Address)
		c.startNodes(n)
		time.Sleep(time.Second)
		n.disk.CapacityBytes.Store(capacityBytes)
		usage, _ := n.disk.GetDiskUsage("")
		file, err := n.disk.Create("/data/quarantine/filler", "")
		if err == nil {
			_, err = file.Write(make([]byte, usage.AvailBytes-capacityBytes/reserveDivisor/2))
		}
		if err != nil {
			t.Fatal(err)
		}
		_ = file.Close()
		time.Sleep(time.Second)
		c.network.Heal()
		c.checkRejoined(n)
	})
}

func TestPollOfAGroupWithoutALeaderRevealsALostVoter(t *testing.T) {
	runCluster(t, 4, 3, 1, func(t *testing.T, c *testCluster) {
		stopped, rolledBack := c.nodes[1], c.nodes[3]
		time.Sleep(time.Second)
		earlierDisk := rolledBack.disk.CloneAfterPowerLoss(nil, 0)
		c.setPlacement(0, c.nodes[1:]...)
		c.checkConvergence()
		c.stopNode(stopped)
		for _, isRolledBack := range []bool{false, true} {
			c.stopNode(rolledBack)
			if isRolledBack {
				rolledBack.disk = earlierDisk
			}
			c.startNodes(rolledBack)
			time.Sleep(3 * time.Second)
			if actual := rolledBack.host.MayHaveLostDisk(); actual != isRolledBack {
				t.Errorf("may_have_lost_disk=%t, expected %t", actual, isRolledBack)
			}
		}
		c.startNodes(stopped)
	})
}
