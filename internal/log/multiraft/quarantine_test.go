package multiraft

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func (c *testCluster) restartOnDisks(restoreDisks func(), nodes ...*testNode) {
	for _, n := range nodes {
		c.stopNode(n)
	}
	restoreDisks()
	c.startNodes(nodes...)
}

func (c *testCluster) restartOnEmptyDisks(nodes ...*testNode) {
	c.restartOnDisks(func() {
		for _, n := range nodes {
			n.disk = waltest.NewDisk()
		}
	}, nodes...)
}

// stopAndCopyDisks is copyDisks for disks that have every acknowledged write.
func (c *testCluster) stopAndCopyDisks(nodes ...*testNode) (restoreDisks func()) {
	for _, n := range nodes {
		c.stopNode(n)
	}
	return copyDisks(nodes...)
}

func (c *testCluster) waitUntilQuarantineIsDeleted(n *testNode) {
	c.t.Helper()
	c.waitUntil(n.Name+" has no quarantine", quarantineCheckInterval+2*discoveryInterval, func() bool {
		return len(n.disk.ReadFiles("/data/quarantine")) == 0
	})
}

func injectCorruption(n *testNode) {
	n.host.session.Load().fail(errcode.Errorf(errcode.Corruption, "injected corruption"))
}

func TestLatestDisksReturnAfterAStartOnEmptyOnes(t *testing.T) {
	for _, nodeCount := range []int{3, 5} {
		for _, startInterval := range []time.Duration{0, 10 * time.Second} {
			t.Run(fmt.Sprint(nodeCount, startInterval), func(t *testing.T) {
				runCluster(t, nodeCount, nodeCount, 2, func(_ *testing.T, c *testCluster) {
					c.checkConvergence()
					majority, restoreDisks := c.nodes[:nodeCount/2+1], []func(){}
					for _, n := range majority {
						restoreDisks = append(restoreDisks, c.stopAndCopyDisks(n))
					}
					c.restartOnEmptyDisks(majority...)
					c.checkNoWriteSucceeds()
					for index, n := range majority {
						c.restartOnDisks(restoreDisks[index], n)
						time.Sleep(startInterval)
					}
					c.writeToAllGroups(1, 64)
					// Each returned disk is replaced in turn, while the others are a majority.
					if gap := c.writeDuring(2 * time.Minute); gap > 3*time.Second {
						t.Errorf("writes paused for duration=%v", gap)
					}
				})
			})
		}
	}
}

// Node 0's return lets the groups promote node 1's empty disk, which node 1's return then removes.
func TestAcceptedDiskStaysAVoterUntilTheSecondDiskReturns(t *testing.T) {
	runCluster(t, 3, 3, 2, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		first, second := c.nodes[0], c.nodes[1]
		restoreFirstDisk, restoreSecondDisk := c.stopAndCopyDisks(first), c.stopAndCopyDisks(second)
		c.restartOnEmptyDisks(first, second)
		c.checkNoWriteSucceeds()
		c.restartOnDisks(restoreFirstDisk, first)
		for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline) && first.getCounter(discardCounter) == 0; {
			time.Sleep(time.Millisecond)
		}
		c.restartOnDisks(restoreSecondDisk, second)
		c.writeToAllGroups(1, 64)
		c.checkRejoined(second)
		c.checkDiscardCount(first, 0)
	})
}

// Group 1 promotes the first node's empty disk. Group 0 resumes with its returned disk, and promotes the second node's empty one.
func TestReturnedDiskKeepsItsVotersWhileAnotherGroupReplacesItsLaterDisk(t *testing.T) {
	for _, delay := range []time.Duration{0, 100 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			runCluster(t, 4, 3, 2, func(t *testing.T, c *testCluster) {
				first, second := c.nodes[0], c.nodes[1]
				c.setPlacement(0, c.nodes[:3]...)
				c.setPlacement(1, first, c.nodes[2], c.nodes[3])
				c.checkConvergence()
				voterID := first.getApplication(0).replica.id
				restoreFirstDisk, restoreSecondDisk := c.stopAndCopyDisks(first), c.stopAndCopyDisks(second)
				c.restartOnEmptyDisks(first, second)
				c.waitUntil("group 1 has replaced its replica", time.Minute, func() bool { return c.isConverged(1) })
				emptyDiskIncarnation := first.host.GetProcess().Incarnation
				c.restartOnDisks(restoreFirstDisk, first)
				c.waitUntil("the first node supersedes its empty disk", time.Minute, func() bool {
					return first.host.GetProcess().Incarnation > emptyDiskIncarnation
				})
				time.Sleep(delay)
				c.restartOnDisks(restoreSecondDisk, second)
				c.writeToAllGroups(1, 64)
				c.checkConvergence()
				c.checkDiscardCount(first, 0)
				raisedIncarnation := first.host.GetProcess().Incarnation
				c.restartOnDisks(func() {}, first)
				c.writeToAllGroups(1, 64)
				c.checkConvergence()
				if id, actual := first.getApplication(0).replica.id, first.host.GetProcess().Incarnation; id != voterID || actual != raisedIncarnation {
					t.Errorf("replica_id=%d incarnation=%#x, expected %d and %#x", id, actual, voterID, raisedIncarnation)
				}
			})
		})
	}
}

// Group 1 replaces the replica of node 0 while that runs on the empty disk, so its members know the later disk for good.
func TestLatestDisksReturnAfterAnotherGroupHasReplacedOne(t *testing.T) {
	runCluster(t, 4, 3, 2, func(_ *testing.T, c *testCluster) {
		c.setPlacement(1, c.nodes[0], c.nodes[2], c.nodes[3])
		c.checkConvergence()
		restoreDisks := c.stopAndCopyDisks(c.nodes[:2]...)
		c.restartOnEmptyDisks(c.nodes[:2]...)
		c.waitUntil("group 1 has replaced its replica", time.Minute, func() bool { return c.isConverged(1) })
		c.restartOnDisks(restoreDisks, c.nodes[:2]...)
		c.writeToAllGroups(1, 64)
		time.Sleep(time.Minute)
	})
}

// Nodes 2 and 3 restart, and accept the returned disks before their first frames. Group 2 has a voter on node 0's empty disk.
func TestAcceptedDiskIsReplacedIfAGroupHasAMemberOnTheLaterOne(t *testing.T) {
	runCluster(t, 4, 3, 3, func(_ *testing.T, c *testCluster) {
		c.setPlacement(0, c.nodes[0], c.nodes[1], c.nodes[2])
		c.setPlacement(1, c.nodes[0], c.nodes[1], c.nodes[3])
		c.setPlacement(2, c.nodes[0], c.nodes[2], c.nodes[3])
		c.checkConvergence()
		restoreDisks := c.stopAndCopyDisks(c.nodes[:2]...)
		c.restartOnEmptyDisks(c.nodes[:2]...)
		c.waitUntil("group 2 has replaced its replica", time.Minute, func() bool { return c.isConverged(2) })
		c.restartOnDisks(restoreDisks, c.nodes...)
		time.Sleep(time.Minute)
	})
}

func TestSupersededDisksAreKeptWithoutAMajority(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		nodes := c.nodes[:2]
		restoreEarlierDisks := copyDisks(nodes...)
		for _, n := range nodes {
			c.restartOnEmptyDisks(n)
			c.checkRejoined(n)
		}
		restoreLatestDisks := c.stopAndCopyDisks(nodes...)
		c.restartOnDisks(restoreEarlierDisks, nodes...)
		time.Sleep(20 * time.Second)
		for _, n := range nodes {
			c.checkDiscardCount(n, 0)
			c.checkWaitReason(n, WaitWithSupersededDisk)
		}
		c.checkWaitReason(c.nodes[2], WaitForData)
		c.restartOnDisks(restoreLatestDisks, nodes...)
	})
}

func TestRunningReplicaReportsAMajorityThatIsOlderThanItsReplicas(t *testing.T) {
	runCluster(t, 4, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		nodes := c.nodes[:2]
		restoreEarlierDisks := copyDisks(nodes...)
		for _, n := range nodes {
			for _, placement := range [][]*testNode{c.getOtherNodes(n), c.nodes[:3]} {
				c.setPlacement(0, placement...)
				c.checkConvergence()
			}
		}
		restoreLatestDisks := c.stopAndCopyDisks(nodes...)
		c.restartOnDisks(restoreEarlierDisks, nodes...)
		time.Sleep(10 * time.Second)
		c.checkWaitReason(c.nodes[2], WaitForData)
		c.restartOnDisks(restoreLatestDisks, nodes...)
	})
}

func TestQuarantineOutlastsTheSnapshotOfAnotherGroupAndCanReturn(t *testing.T) {
	runCluster(t, 5, 3, 2, func(t *testing.T, c *testCluster) {
		c.setPlacement(1, c.nodes[2:]...)
		c.checkConvergence()
		holders, n := c.nodes[:3], c.nodes[2]
		for _, holder := range holders {
			injectCorruption(holder)
		}
		time.Sleep(time.Minute)
		if !c.isConverged(1) {
			t.Fatalf("group 1 has not replaced its replica\n%s", c.formatStatuses())
		}
		c.checkWaitReason(n, WaitWithQuarantine)
		for _, holder := range holders {
			c.stopNode(holder)
			if err := errors.Join(holder.disk.Rename("/data/state", "/saved"), holder.disk.Rename("/data/quarantine", "/data/state")); err != nil {
				t.Fatal(err)
			}
		}
		c.startNodes(holders...)
		c.writeToAllGroups(1, 64)
		time.Sleep(2 * time.Minute)
	})
}

func TestFurtherDiscardsKeepEveryQuarantinedState(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		n := c.nodes[0]
		c.network.Isolate(n.Address)
		for range maxRepeatedDiscardCount {
			injectCorruption(n)
			time.Sleep(time.Second)
		}
		paths := slices.Collect(maps.Keys(n.disk.ReadFiles("/data/quarantine")))
		paths = slices.DeleteFunc(paths, func(path string) bool { return !strings.HasSuffix(path, "/node-state") })
		if len(paths) != maxRepeatedDiscardCount {
			t.Errorf("the quarantine has node states=%v, expected %d", paths, maxRepeatedDiscardCount)
		}
		c.network.Heal()
		c.checkRejoined(n)
		c.waitUntilQuarantineIsDeleted(n)
	})
}

// findManifest returns the path and the content of the manifest that Pebble writes.
func findManifest(n *testNode) (path string, contents []byte) {
	synctest.Wait()
	path = slices.Max(slices.DeleteFunc(findFiles(n, ""), func(path string) bool { return !strings.Contains(path, "/MANIFEST-") }))
	return path, n.disk.ReadFiles("/data/state/checkpoint")[path]
}

func TestDamagedManifestsCostNoLog(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(6 * time.Second)
		damaged, earlierManifests := c.nodes[:2], map[*testNode][]byte{}
		for _, n := range damaged {
			_, earlierManifests[n] = findManifest(n)
		}
		for range 5 { // This deletes the WAL files that the earlier commit needs.
			c.writeToAllGroups(10, 50<<10)
			c.releasePayloads()
			time.Sleep(6 * time.Second)
		}
		c.cutPowerOfNodes(c.nodes...)
		for _, n := range damaged {
			path, contents := findManifest(n)
			if !bytes.HasPrefix(contents, earlierManifests[n]) {
				t.Fatalf("node=%s has replaced its manifest", n.Name)
			}
			n.disk.FlipBit(t, path, len(earlierManifests[n])+8)
		}
		c.startNodes(c.nodes...)
		for _, n := range damaged {
			c.checkRepaired(n, false)
		}
	})
}

func TestScrubRepairsADamagedManifest(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(6 * time.Second)
		n := c.nodes[1]
		path, contents := findManifest(n)
		n.disk.FlipBit(t, path, len(contents)-1)
		time.Sleep(2 * scrubInterval)
		c.checkRepaired(n, false)
	})
}
