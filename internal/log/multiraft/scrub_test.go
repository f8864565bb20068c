package multiraft

import (
	"bytes"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func (c *testCluster) checkDiscardCount(n *testNode, expected float64) {
	c.t.Helper()
	if count := n.getCounter(discardCounter); count != expected {
		c.t.Fatalf("node=%s has discard_count=%v, expected %v", n.Name, count, expected)
	}
}

// getLastIndex returns the index of the last log entry of group on n, or 0 if n has no replica of it.
func (n *testNode) getLastIndex(group statemachine.ShardID) (lastIndex uint64) {
	s := n.host.session.Load()
	s.runLocked(func() {
		if r := s.replicas[group]; r != nil {
			lastIndex = r.getLastEntry().Index
		}
	})
	return lastIndex
}

func TestRunningNodeRepairsDamageBeforeAnotherDiskIsLost(t *testing.T) {
	for _, suffix := range []string{".sst", ".wal"} {
		t.Run(suffix, func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
				damaged, emptied := c.nodes[0], c.nodes[1]
				time.Sleep(6 * time.Second)
				damaged.disk.FlipBit(t, slices.Max(findFiles(damaged, suffix)), 30)
				time.Sleep(15 * time.Second)
				c.checkRepaired(damaged, suffix == ".wal")
				c.stopNode(emptied)
				emptied.disk = waltest.NewDisk()
				c.startNodes(emptied)
			})
		})
	}
}

func TestScrubKeepsADamagedReplicaThatAQuorumNeeds(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged, absent := c.nodes[1], c.nodes[2]
		c.stopNode(absent)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(30 * time.Second)
		c.checkWritesContinue(100 * time.Millisecond)
		c.startNodes(absent)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestReadErrorAtAStartIsRepaired(t *testing.T) {
	for _, pattern := range []string{".sst", ".wal", "/MANIFEST"} {
		t.Run(pattern, func(t *testing.T) {
			runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
				n := c.nodes[0]
				c.stopNode(n)
				path := slices.Max(slices.DeleteFunc(findFiles(n, ""), func(path string) bool { return !strings.Contains(path, pattern) }))
				c.adjustConfig = func(config *Config) {
					config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
						isRead := operation.Kind == errorfs.OpFileRead || operation.Kind == errorfs.OpFileReadAt
						if isRead && operation.Path == path && n.getCounter(discardCounter)+n.getCounter(repairCounter) == 0 {
							return &fs.PathError{Op: "read", Path: path, Err: syscall.EIO}
						}
						return nil
					}))
				}
				c.startNodes(n)
				c.checkRepaired(n, pattern == ".wal")
			})
		})
	}
}

// The tables of every new state are unreadable too, and no leader is reachable.
func TestDiskThatFailsEveryReadStopsTheNodeAndKeepsTheQuarantine(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		n, payload := c.nodes[0], encodeCommand(c.lastCommandID.Load(), 64)
		c.network.Isolate(n.Address)
		for count := 0; count < 10 && len(n.fatalErrors) == 0; count++ {
			n.host.session.Load().fail(errcode.Errorf(errcode.Corruption, "verify WAL: read_error=%v", syscall.EIO))
			time.Sleep(time.Second)
		}
		if len(n.fatalErrors) == 0 {
			t.Error("the node still runs after 10 discards")
		} else if err := <-n.fatalErrors; !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Errorf("fatal error=%v, expected the read error", err)
		}
		files := slices.Collect(maps.Values(n.disk.ReadFiles("/data/quarantine")))
		if !slices.ContainsFunc(files, func(contents []byte) bool { return bytes.Contains(contents, payload) }) {
			t.Error("the quarantine lacks the original entries")
		}
		c.stopNode(n)
		c.endFaults()
	})
}

func TestNodesThatFindDamageTogetherRepairItInTurn(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(6 * time.Second)
		for _, damaged := range c.nodes[1:] {
			damaged.disk.FlipBit(t, slices.Max(findFiles(damaged, ".wal")), 30)
		}
		time.Sleep(2 * time.Minute)
		for _, damaged := range c.nodes[1:] {
			c.checkDiscardCount(damaged, 1)
			c.checkRejoined(damaged)
		}
	})
}

func TestScrubKeepsADamagedReplicaBesideAFullDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged, full := c.nodes[1], c.nodes[2]
		full.disk.IsFull.Store(true)
		c.writeToAllGroups(1, 64)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 0)
		c.checkWritesContinue(100 * time.Millisecond)
		full.disk.IsFull.Store(false)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

// The restarted node sends probes, but its replica stays unconfirmed while another member is down.
func TestScrubKeepsADamagedReplicaBesideAnUnconfirmedOne(t *testing.T) {
	runCluster(t, 5, 5, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged, restarted, absent := c.nodes[2], c.nodes[3], c.nodes[4]
		c.stopNode(absent)
		c.stopNode(restarted)
		c.startNodes(restarted)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(30 * time.Second)
		c.checkWritesContinue(100 * time.Millisecond)
		c.checkDiscardCount(damaged, 0)
		c.startNodes(absent)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedReplicaBesideOneThatIsPartitionedFromTheLeader(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, _ := c.waitForLeader(0)
		damaged, partitioned := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		c.network.Block(leader.Address, partitioned.Address)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(30 * time.Second)
		c.checkWritesContinue(100 * time.Millisecond)
		c.checkDiscardCount(damaged, 0)
		c.network.Heal()
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedReplicaBesideALaggingOne(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, _ := c.waitForLeader(0)
		damaged, lagging := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		c.stopNode(lagging)
		c.writeToAllGroups(100, 8<<10)
		expectedIndex := leader.getLastIndex(0)
		c.network.SetBandwidth(leader.Address, 20_000)
		c.startNodes(lagging)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		// The congested leader may transfer its leadership, and its successor sends the entries without a bandwidth limit.
		for deadline := time.Now().Add(25 * time.Second); !time.Now().After(deadline); time.Sleep(100 * time.Millisecond) {
			discardCount := damaged.getCounter(discardCounter)
			lastIndex := lagging.getLastIndex(0)
			if lastIndex >= expectedIndex {
				break
			}
			if discardCount > 0 {
				t.Fatalf("node=%s discarded its state while node=%s has last_index=%d, expected at least %d", damaged.Name, lagging.Name, lastIndex, expectedIndex)
			}
		}
		c.network.SetBandwidth(leader.Address, 0)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedReplicaWhileTheMarkerIsNotWritable(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged := c.nodes[1]
		c.isStoreDown.Store(true)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(15 * time.Second)
		c.checkDiscardCount(damaged, 0)
		damaged.interceptUpload.Store(new(func(func()) error { return syscall.ENOSPC }))
		c.isStoreDown.Store(false)
		time.Sleep(15 * time.Second)
		c.checkDiscardCount(damaged, 0)
		damaged.interceptUpload.Store(nil)
		time.Sleep(15 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedLeaderWhoseFollowersArePartitioned(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged, _ := c.waitForLeader(0)
		followers := c.getOtherNodes(damaged)
		c.network.Block(followers[0].Address, followers[1].Address)
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(15 * time.Second)
		c.checkWritesContinue(100 * time.Millisecond)
		c.checkDiscardCount(damaged, 0)
		c.network.Heal()
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedReplicaBesideASlowDisk(t *testing.T) {
	checkScrubBesideSlowDisk(t, true, 0)
}

func TestScrubKeepsADamagedReplicaBesideAnIdleSlowDisk(t *testing.T) {
	checkScrubBesideSlowDisk(t, false, 0)
}

func TestScrubKeepsADamagedReplicaOnASlowDiskBesideASlowerOne(t *testing.T) {
	checkScrubBesideSlowDisk(t, false, 250*time.Millisecond)
}

func checkScrubBesideSlowDisk(t *testing.T, hasWrites bool, ownSyncDelay time.Duration) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		leader, _ := c.waitForLeader(0)
		damaged, slow := c.getOtherNodes(leader)[0], c.getOtherNodes(leader)[1]
		damaged.disk.SyncDelay.Store(int64(ownSyncDelay))
		slow.disk.SyncDelay.Store(int64(900 * time.Millisecond))
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		for range 250 {
			if hasWrites {
				c.writeToAllGroups(1, 64)
			}
			time.Sleep(100 * time.Millisecond)
		}
		c.checkDiscardCount(damaged, 0)
		slow.disk.SyncDelay.Store(0)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}

func TestScrubKeepsADamagedLeaderWhoseFollowersAreTooDistantForAnElection(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		c.checkConvergence()
		damaged, _ := c.waitForLeader(0)
		c.network.SetDelay(func(from, to string) time.Duration {
			if strings.HasPrefix(from, damaged.Name) || strings.HasPrefix(to, damaged.Name) {
				return time.Millisecond
			}
			return 350 * time.Millisecond
		})
		damaged.disk.FlipBit(t, findFiles(damaged, ".wal")[0], 30)
		time.Sleep(25 * time.Second)
		c.checkDiscardCount(damaged, 0)
		c.setDelays(time.Millisecond)
		time.Sleep(30 * time.Second)
		c.checkDiscardCount(damaged, 1)
	})
}
