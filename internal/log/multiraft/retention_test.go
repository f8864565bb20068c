package multiraft

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func (n *testNode) getDiskUsage() (diskUsage float64) {
	s := n.host.session.Load()
	s.runLocked(func() { diskUsage = s.retention.diskUsage })
	return diskUsage
}

func (c *testCluster) writeToGroup(group statemachine.ShardID, count, length int) {
	c.t.Helper()
	for range count {
		c.waitUntil("a write succeeds", 15*time.Second, func() bool { return c.tryWrite(group, length) == nil })
	}
}

// checkWALAdvances writes and releases twice the budget in group, and requires that admission control would never stop on n.
func (c *testCluster) checkWALAdvances(n *testNode, group statemachine.ShardID) {
	c.t.Helper()
	for range 32 {
		c.writeToGroup(group, 8, 16<<10)
		c.waitUntil("a release succeeds", 15*time.Second, func() bool {
			_, leader := c.findLeader(group)
			return c.tryCommand(leader, 0, 16) == nil
		})
		if time.Sleep(time.Second); n.getDiskUsage() >= statemachine.ReservedDiskUsage {
			c.t.Fatalf("node=%s has disk_usage=%.2f, expected less than %.2f", n.Name, n.getDiskUsage(), statemachine.ReservedDiskUsage)
		}
	}
}

func TestRemovedReplicaDoesNotRetainTheWAL(t *testing.T) {
	runCluster(t, 4, 3, 2, func(t *testing.T, c *testCluster) {
		removed, absent := c.nodes[1], c.nodes[2]
		c.writeToGroup(0, 60, 16<<10)
		c.stopNode(absent)
		c.setPlacement(0, c.nodes[0], absent, c.nodes[3])
		time.Sleep(10 * time.Second)
		c.releasePayloads()
		c.checkWALAdvances(removed, 1)
		r := removed.getApplication(0).replica
		if err := r.ReadCheckpoint(t.Context(), 0, func(context.Context, *CheckpointReader) error { return nil }); errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("reading a checkpoint that lacks entries: error=%v, expected errcode.Unavailable", err)
		}
		c.cutPowerOfNodes(removed)
		c.endFaults()
		c.checkDiscardCount(removed, 0)
	})
}

func TestGroupWithoutALeaderKeepsItsEntriesAndDoesNotRetainTheWAL(t *testing.T) {
	runCluster(t, 5, 3, 2, func(_ *testing.T, c *testCluster) {
		n := c.nodes[0]
		c.setPlacement(1, n, c.nodes[3], c.nodes[4])
		c.checkConvergence()
		c.stopNode(c.nodes[2])
		c.writeToGroup(0, 10, 16<<10)
		c.stopNode(c.nodes[1])
		c.checkWALAdvances(n, 1)
		c.cutPowerOfNodes(n)
		c.restartNode(n)
		c.checkDiscardCount(n, 0)
		c.nodes[1].disk = waltest.NewDisk() // Only the relocated entries remain.
		c.endFaults()
	})
}

func TestSlowSnapshotDoesNotRetainTheWALOfItsSender(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		leader, slow := c.nodes[0], c.nodes[2]
		c.checkConvergence()
		c.network.Isolate(slow.Address)
		c.writePastBudget()
		c.writeToGroup(0, 40, 16<<10)
		slow.disk.SyncDelay.Store(int64(20 * time.Second))
		c.network.Heal()
		time.Sleep(2 * time.Second)
		c.checkWALAdvances(leader, 0)
		c.endFaults()
	})
}

func TestSlowCheckpointReaderGetsItsEntriesWithoutRetainingTheWAL(t *testing.T) {
	// The WAL advances before the first entry is read, or after pauseCount entries.
	for _, pauseCount := range []int{0, 1, 5} {
		runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
			c.writeToGroup(0, 10, 16<<10)
			readEntries := func(pauseCount int) (entries []string) {
				advanceWAL := func() {
					if len(entries) == pauseCount {
						c.checkWALAdvances(c.nodes[0], 0)
					}
				}
				if err := c.nodes[0].getApplication(0).replica.ReadCheckpoint(t.Context(), 0, func(_ context.Context, reader *CheckpointReader) error {
					advanceWAL()
					return reader.VisitEntries(func(index statemachine.RaftIndex, data []byte) error {
						entries = append(entries, fmt.Sprint(index, string(data)))
						advanceWAL()
						return nil
					})
				}); err != nil {
					t.Fatalf("pause_count=%d: %v", pauseCount, err)
				}
				return entries
			}
			if expected, entries := readEntries(-1), readEntries(pauseCount); len(expected) < 10 || !slices.Equal(entries, expected) {
				t.Errorf("pause_count=%d: entry_count=%d, expected the %d entries of a fast reader", pauseCount, len(entries), len(expected))
			}
		})
	}
}

func TestSlowCheckpointReaderFailsInsteadOfRetainingTheWAL(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		c.nodes[0].disk.CapacityBytes.Store(c.nodes[0].host.config.WALBytes) // No space is left for a spool.
		err := c.nodes[0].getApplication(0).replica.ReadCheckpoint(t.Context(), 0, func(_ context.Context, reader *CheckpointReader) error {
			c.checkWALAdvances(c.nodes[0], 0)
			return reader.VisitEntries(func(statemachine.RaftIndex, []byte) error { return nil })
		})
		if errcode.GetCode(err) != errcode.Unavailable {
			t.Errorf("error=%v, expected errcode.Unavailable", err)
		}
	})
}

func TestAbortedSnapshotsDoNotAccumulate(t *testing.T) {
	t.Parallel()
	for _, retainsOtherGroup := range []bool{false, true} {
		runCluster(t, 3, 3, 2, func(t *testing.T, c *testCluster) {
			follower := c.nodes[2]
			setBandwidths := func(bandwidth int) {
				for _, n := range c.getOtherNodes(follower) {
					c.network.SetBandwidth(n.Address, bandwidth)
				}
			}
			c.checkConvergence()
			c.stopNode(follower)
			c.writePastBudget()
			if c.writeToGroup(0, 60, 16<<10); retainsOtherGroup {
				c.writeToGroup(1, 1, 64)
			}
			setBandwidths(500 << 10)
			c.startNodes(follower)
			for range 25 {
				time.Sleep(1800 * time.Millisecond)
				c.network.ResetConnections(follower.Address)
			}
			if count := follower.getCounter("logvec_raft_snapshots_installed_total"); count != 1 {
				t.Fatalf("snapshot_count=%v, expected that the resets abort every snapshot of group=0", count)
			}
			if size := follower.measureWALBytes(); size > 3<<20 {
				t.Errorf("retains_other_group=%t: wal_bytes=%d, expected at most the budget and one snapshot", retainsOtherGroup, size)
			}
			setBandwidths(0)
			c.releasePayloads()
		})
	}
}

func TestWritesStopBeforeTheWALFillsASmallDisk(t *testing.T) {
	runCluster(t, 3, 3, 1, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			n.disk.CapacityBytes.Store(1 << 20)
		}
		for range 2 {
			for count := 0; count < 100 && c.nodes[0].getDiskUsage() < statemachine.MaxWriteDiskUsage; count++ {
				c.writeToGroup(0, 1, 16<<10)
				time.Sleep(2 * retentionInterval)
			}
			c.releasePayloads()
			if time.Sleep(2 * time.Second); c.nodes[0].getDiskUsage() > reclaimShare {
				t.Fatalf("disk_usage=%.2f after the release", c.nodes[0].getDiskUsage())
			}
		}
	})
}

func TestFollowerThatHasFilledItsDiskRestartsAndRecovers(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		follower := c.nodes[2]
		follower.disk.CapacityBytes.Store(1 << 20)
		for range 150 {
			c.writeToGroup(0, 1, 8<<10)
			time.Sleep(retentionInterval / 4)
		}
		c.stopNode(follower)
		c.startNodes(follower)
		c.releasePayloads()
	})
}

func TestSmallRetainedWritesDoNotExhaustTheBudgetWithPreallocatedFiles(t *testing.T) {
	runCluster(t, 1, 1, 1, func(t *testing.T, c *testCluster) {
		c.adjustConfig = func(config *Config) { config.WALBytes, config.RetentionPeriod = 32<<20, 4*time.Second }
		c.stopAllNodes()
		c.startNodes(c.nodes...)
		if c.writeDuring(80 * time.Second); c.nodes[0].getDiskUsage() > 0.25 {
			t.Errorf("disk_usage=%.2f after 2 MiB of batches, expected at most 0.25", c.nodes[0].getDiskUsage())
		}
	})
}

func TestEntriesWithoutALeaderAreRelocatedInSeveralChunks(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		runCluster(t, 5, 3, 2, func(_ *testing.T, c *testCluster) {
			n := c.nodes[0]
			c.adjustConfig = func(config *Config) { config.relocationChunkBytes = 40 << 10 }
			c.stopNode(n)
			c.startNodes(n)
			c.setPlacement(1, n, c.nodes[3], c.nodes[4])
			c.checkConvergence()
			c.stopNode(c.nodes[2])
			c.writeToGroup(0, 10, 16<<10)
			c.stopNode(c.nodes[1])
			if isInterrupted {
				s := n.host.session.Load()
				c.waitUntil("a relocation is unfinished", time.Minute, func() (isUnfinished bool) {
					c.writeToGroup(1, 1, 8<<10)
					_, leader := c.findLeader(1)
					_ = c.tryCommand(leader, 0, 16) // The next iteration repeats a failed release.
					time.Sleep(retentionInterval)
					s.runLocked(func() { isUnfinished = s.retention.relocation != nil })
					return isUnfinished
				})
				c.cutPowerOfNodes(n)
				c.restartNode(n)
			}
			c.checkWALAdvances(n, 1)
			c.cutPowerOfNodes(n)
			c.restartNode(n)
			c.checkDiscardCount(n, 0)
			c.nodes[1].disk = waltest.NewDisk() // Only the relocated entries remain.
			c.endFaults()
		})
	}
}
