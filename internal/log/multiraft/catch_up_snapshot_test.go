package multiraft

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	testFlushTimeout    = 3 * time.Second
	skippedBytesCounter = "logvec_raft_skipped_entry_bytes_total"
)

// startCatchUpCluster starts three nodes, of which the first leads every group. With a processorCount they have a controller.
func startCatchUpCluster(t *testing.T, groupCount, processorCount int) *testCluster {
	c := newCluster(t, 3, 3, groupCount)
	for group := range c.groups {
		c.groups[group] = c.groups[0]
	}
	c.adjustConfig = func(config *Config) {
		config.WALBytes, config.walFileBytes, config.SnapshotFlushTimeout = 256<<20, 128<<10, testFlushTimeout
		if processorCount > 0 {
			config.Controller = overload.NewController(overload.Config{ProcessorCount: processorCount, WaitForPoll: func() {}}, nil)
		}
	}
	c.startNodes(c.nodes...)
	c.checkConvergence()
	return c
}

// startFlushes releases the entries of each group flushDuration after its leader has asked for that.
func (c *testCluster) startFlushes(flushDuration time.Duration) (stop func()) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var flushes sync.WaitGroup
	for group := range statemachine.ShardID(len(c.groups)) {
		flushes.Go(func() {
			for clock.SleepFor(ctx, tickInterval) {
				_, leader := c.findLeader(group)
				if leader != nil && leader.replica.GetLogStatus().ReclaimIndex > 0 && clock.SleepFor(ctx, flushDuration) {
					_ = c.tryCommand(leader, 0, 16) // The leader repeats its request after a failure.
					clock.SleepFor(ctx, 2*tickInterval)
				}
			}
		})
	}
	return func() {
		cancel()
		flushes.Wait()
	}
}

// waitUntilCaughtUp returns the time until n has applied what each leader had committed two heartbeats earlier. It samples
// all groups together, so the result does not depend on the order in which they catch up.
func (c *testCluster) waitUntilCaughtUp(n *testNode) time.Duration {
	c.t.Helper()
	startTime := time.Now()
	c.waitUntil("the follower has caught up", 2*time.Minute, func() bool {
		commitIndexes := map[statemachine.ShardID]statemachine.RaftIndex{}
		for group := range c.groups {
			_, leader := c.waitForLeader(group)
			commitIndexes[group] = leader.replica.GetStatus().CommitIndex
		}
		time.Sleep(2 * heartbeatTicks * tickInterval)
		for group, commitIndex := range commitIndexes {
			if follower := n.getApplication(group); follower == nil || follower.replica.GetStatus().AppliedIndex < commitIndex {
				return false
			}
		}
		return true
	})
	return time.Since(startTime)
}

func TestReturningFollowerGetsASnapshotOnlyIfThatIsSmaller(t *testing.T) {
	t.Parallel()
	const entryBytes = 128 << 10
	for name, test := range map[string]struct {
		keyCount, earlierEntryCount             int
		isReleased, hasFlushes, expectsSnapshot bool
	}{
		"released entries":        {isReleased: true, expectsSnapshot: true},
		"entries to flush":        {hasFlushes: true, expectsSnapshot: true},
		"stalled flush":           {},
		"many earlier entries":    {earlierEntryCount: 64, hasFlushes: true},
		"keys above half of them": {keyCount: 100_000, isReleased: true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCatchUpCluster(t, 1, 0)
			_, leader := c.waitForLeader(0)
			for range test.keyCount {
				leader.submitCommand(c.lastCommandID.Add(1), 16)
			}
			c.writeToAllGroups(1+test.earlierEntryCount, entryBytes)
			time.Sleep(6 * time.Second) // A checkpoint stores the keys.
			lagging := c.nodes[2]
			c.isolateNode(lagging)
			c.writeToAllGroups(48, entryBytes)
			if test.isReleased {
				c.releasePayloads()
			}
			if test.hasFlushes {
				defer c.startFlushes(500 * time.Millisecond)()
			}
			time.Sleep(2 * time.Second)
			c.network.Reconnect(lagging.Address)
			duration := c.waitUntilCaughtUp(lagging)
			hasSnapshot := lagging.getCounter("logvec_raft_snapshots_installed_total") > 0
			if hasSnapshot != test.expectsSnapshot || duration > testFlushTimeout+2*time.Second {
				t.Errorf("%s: has_snapshot=%t duration=%v, expected has_snapshot=%t", name, hasSnapshot, duration, test.expectsSnapshot)
			}
			if logBytes := measureLogBytes(lagging); hasSnapshot && logBytes > 4*entryBytes {
				t.Errorf("%s: the follower has stored byte_count=%d of entries, expected at most %d", name, logBytes, 4*entryBytes)
			}
			c.checkConvergence()
		})
	}
}

// The released entries exceed the cost of a snapshot, but the follower misses them only until it has reconnected.
func TestFollowerThatLagsBrieflyGetsEntries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCatchUpCluster(t, 1, 0)
		follower := c.nodes[2]
		c.network.Isolate(follower.Address)
		c.network.ResetConnections(follower.Address)
		c.writeToAllGroups(32, 128<<10)
		c.releasePayloads()
		c.network.Reconnect(follower.Address)
		c.checkConvergence()
		if count := follower.getCounter("logvec_raft_snapshots_installed_total"); count != 0 {
			t.Errorf("installed_snapshot_count=%v, expected 0", count)
		}
	})
}

// A flush cannot commit without the follower that waits for it.
func TestFollowerThatTheQuorumNeedsDoesNotWaitForAFlush(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCatchUpCluster(t, 1, 1)
		_, leader := c.waitForLeader(0)
		defer startReads(leader, 0)()
		c.isolateNode(c.nodes[2])
		c.writeToAllGroups(128, 128<<10)
		time.Sleep(2 * time.Second)
		c.network.Reconnect(c.nodes[2].Address)
		c.waitUntil("the leader requests a flush", 2*time.Second, func() bool { return leader.replica.GetLogStatus().ReclaimIndex > 0 })
		if !leader.replica.GetLogStatus().IsReclaimPaced {
			t.Error("IsReclaimPaced=false for a flush that only shortens a snapshot")
		}
		c.cutPowerOfNodes(c.nodes[1])
		c.checkWritesContinue(1200 * time.Millisecond)
	})
}

// The leader is the only other node with the writes that the follower acknowledges here, and then loses its disk.
func TestFollowerAcknowledgesNoWriteBeforeItHasInstalledItsSnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := startCatchUpCluster(t, 1, 0)
		leaderNode, other, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
		c.isolateNode(lagging)
		c.writeToAllGroups(64, 128<<10)
		c.releasePayloads()
		c.writeToAllGroups(16, 128<<10)
		time.Sleep(2 * time.Second)
		c.network.SetBandwidth(leaderNode.Address, 1<<20)
		c.network.Reconnect(lagging.Address)
		c.waitUntil("the snapshot has started", 5*time.Second, func() bool { return leaderNode.getCounter(skippedBytesCounter) > 0 })
		c.network.Isolate(other.Address)
		c.writeToAllGroups(1, 64)
		if count := lagging.getCounter("logvec_raft_snapshots_installed_total"); count != 1 {
			t.Errorf("a write was acknowledged with installed_snapshot_count=%v, expected 1", count)
		}
		c.cutPowerOfNodes(leaderNode, lagging)
		leaderNode.disk = waltest.NewDisk()
		c.endFaults()
		c.checkConvergence()
	})
}

func TestCrashDuringACatchUpWithoutPayloadsLosesNoWrite(t *testing.T) {
	for seed := range 3 * *faultSeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				c := startCatchUpCluster(t, 2, 0)
				leaderNode, lagging := c.nodes[0], c.nodes[2]
				if random.IntN(2) == 0 {
					c.isolateNode(lagging)
				} else {
					c.cutPower(lagging, random)
				}
				c.writeToAllGroups(32, 128<<10)
				c.releasePayloads()
				c.writeToAllGroups(1+random.IntN(12), 128<<10)
				time.Sleep(2 * time.Second)
				stopFlushes := c.startFlushes(time.Duration(random.IntN(500)) * time.Millisecond)
				stopWrites := c.startWrites(0, 20*time.Millisecond, 4<<10)
				c.endFaults()
				c.network.SetBandwidth(leaderNode.Address, 4<<20)
				lagging.disk.SyncDelay.Store(int64(20 * time.Millisecond))
				c.waitUntil("a snapshot has started", 10*time.Second, func() bool {
					return slices.ContainsFunc(c.nodes, func(n *testNode) bool { return n.getCounter(skippedBytesCounter) > 0 })
				})
				time.Sleep(time.Duration(random.IntN(1<<(4+random.IntN(6)))) * time.Millisecond)
				crashed := [][]*testNode{{lagging}, {leaderNode}, {c.nodes[1]}, {lagging, leaderNode}, c.nodes}[seed%5]
				for _, n := range crashed {
					c.cutPower(n, random)
				}
				if len(crashed) == 1 && random.IntN(2) == 0 {
					crashed[0].disk = waltest.NewDisk()
				}
				time.Sleep(time.Duration(random.IntN(2000)) * time.Millisecond)
				c.endFaults()
				time.Sleep(2 * time.Second)
				stopWrites()
				stopFlushes()
				c.checkConvergence()
			})
		})
	}
}

// measureLogBytes returns the size of the log of group 0 on n.
func measureLogBytes(n *testNode) (byteCount int64) {
	r := n.getApplication(0).replica
	r.session.runLocked(func() { byteCount = r.sumLogBytes(0, r.log.GetLastIndex()+1) })
	return byteCount
}

// isolateNode returns once the connections to n have failed, so that n gets no later entry from their buffers.
func (c *testCluster) isolateNode(n *testNode) {
	c.network.Isolate(n.Address)
	time.Sleep(time.Second)
}
