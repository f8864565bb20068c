package multiraft

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/leadership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// slowLeaderTimeout is the time within which a slow node must have lost its groups.
const slowLeaderTimeout = 6 * time.Second

// runBalancedCluster runs test on a cluster in which each node is the preferred leader of one group.
func runBalancedCluster(t *testing.T, nodeCount int, test func(t *testing.T, c *testCluster)) {
	t.Helper()
	runCluster(t, nodeCount, nodeCount, nodeCount, func(t *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			for group, nodes := range c.groups {
				n.host.SetDesiredReplicas(group, nodes)
			}
		}
		time.Sleep(5 * time.Second)
		test(t, c)
	})
}

func (c *testCluster) countElections() (count float64) {
	for _, n := range c.nodes {
		count += n.getCounter("logvec_raft_elections_won_total")
	}
	return count
}

// requireElectionCount runs function, and fails the test unless the groups change their leader at most maxCount times.
func (c *testCluster) requireElectionCount(maxCount float64, function func()) {
	c.t.Helper()
	initialCount := c.countElections()
	function()
	if count := c.countElections() - initialCount; count > maxCount {
		c.t.Errorf("election_count=%v, expected at most %v", count, maxCount)
	}
}

func (c *testCluster) waitUntilLeaderIs(isExpected bool, n *testNode, timeout time.Duration) {
	c.t.Helper()
	startTime := time.Now()
	c.waitUntil("the leader of group=0 has changed", timeout, func() bool {
		leader, _ := c.findLeader(0)
		return leader != nil && (leader == n) == isExpected
	})
	c.t.Logf("leadership moved after %s", time.Since(startTime))
}

// A starved node's own probes find its peers fast, because it sends them only while it runs.
func TestOnlyTheStarvedNodeHasADelay(t *testing.T) {
	for _, cycle := range []struct{ running, stopped, minDelay time.Duration }{{15, 285, 200}, {30, 30, 30}} {
		runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
			for endTime := time.Now().Add(2 * time.Second); time.Now().Before(endTime); time.Sleep(cycle.running * time.Millisecond) {
				c.nodes[0].host.session.Load().runLocked(func() { time.Sleep(cycle.stopped * time.Millisecond) })
			}
			delay, peerDelay := c.nodes[0].host.GetHealth().Delay, max(c.nodes[1].host.GetHealth().Delay, c.nodes[2].host.GetHealth().Delay)
			if delay < cycle.minDelay*time.Millisecond || peerDelay > 2*time.Millisecond {
				t.Errorf("stopped for %d of %d ms: delay=%s and peer_delay=%s", cycle.stopped, cycle.stopped+cycle.running, delay, peerDelay)
			}
		})
	}
}

// startWrites starts a write to group at each interval, without waiting for earlier ones. The returned
// function stops that, and returns the median latency of the last second's writes.
func (c *testCluster) startWrites(group statemachine.ShardID, interval time.Duration, length int) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(c.t.Context())
	var writes sync.WaitGroup
	c.t.Cleanup(writes.Wait)
	var latencies []*time.Duration
	writes.Go(func() {
		for clock.SleepFor(ctx, interval) {
			latency := new(time.Duration)
			latencies = append(latencies, latency)
			writes.Go(func() {
				startTime := time.Now()
				_ = c.tryWrite(group, length) // checkConvergence verifies the acknowledged ones
				*latency = time.Since(startTime)
			})
		}
	})
	return func() time.Duration {
		cancel()
		writes.Wait()
		latest := latencies[len(latencies)-int(time.Second/interval):]
		slices.SortFunc(latest, func(a, b *time.Duration) int { return int(*a - *b) })
		return *latest[len(latest)/2]
	}
}

// The load needs 400 kB/s from the leader. Without it, a narrow link has a short round trip.
func TestLeaderBehindANarrowLinkYields(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		for i, bandwidth := range []int{300_000, 900_000, 900_000} {
			c.network.SetBandwidth(c.nodes[i].Address, bandwidth)
		}
		stopWrites := c.startWrites(0, 50*time.Millisecond, 10_000)
		c.requireElectionCount(1, func() {
			// The test acts as the planner.
			startTime := time.Now()
			c.waitUntil("the node reports its link", slowLeaderTimeout, func() bool {
				return c.nodes[0].host.GetHealth().SlowCause == leadership.CauseLink
			})
			for _, n := range c.nodes {
				n.host.SetDesiredReplicas(0, c.groups[1])
			}
			c.waitUntilLeaderIs(false, c.nodes[0], slowLeaderTimeout-time.Since(startTime))
			time.Sleep(30 * time.Second)
		})
		if latency := stopWrites(); latency > 50*time.Millisecond {
			t.Errorf("median latency=%s after the transfer, expected at most 50ms", latency)
		}
	})
}

// A transfer pauses proposals until the successor has every entry, or until it times out.
func TestLeadershipDoesNotMoveToALaggingFollower(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		preferred := c.nodes[0]
		c.stopNode(preferred)
		c.waitForLeader(0)
		for range 300 {
			if err := c.tryWrite(0, 10_000); err != nil {
				t.Fatal(err)
			}
		}
		// The writes exceed the WAL budget, so the node that notices that first may hand over.
		time.Sleep(time.Second)
		leader, _ := c.waitForLeader(0)
		// At this bandwidth the preferred leader needs 15 s for the 3 MB that it lacks.
		c.network.SetBandwidth(leader.Address, 200_000)
		c.startNodes(preferred)
		c.waitUntil("the election that confirms the restart has ended", time.Second, func() bool {
			a := preferred.getApplication(0)
			return a != nil && a.replica.GetStatus().Leader == leader.Node && leader.getApplication(0).replica.GetStatus().IsLeader
		})
		for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
			startTime := time.Now()
			if err := c.tryWrite(0, 64); err != nil || time.Since(startTime) > 300*time.Millisecond {
				t.Fatalf("write: error=%v latency=%s, expected success within 300ms of virtual time", err, time.Since(startTime))
			}
		}
		c.network.SetBandwidth(leader.Address, 0)
		c.waitUntilLeaderIs(true, preferred, slowLeaderTimeout)
	})
}

// This follower answers and has a full pipeline of appends, unlike one that waits for a probe or a snapshot.
func TestLeadershipDoesNotMoveToAFollowerThatReceivesEntriesLate(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		preferred := c.nodes[1]
		c.network.SetDelay(func(_, to string) time.Duration {
			if to == preferred.Name {
				return 2 * maxSuccessorLagTicks * tickInterval
			}
			return 0
		})
		stopWrites := c.startWrites(0, 20*time.Millisecond, 64)
		time.Sleep(time.Second)
		c.requireElectionCount(0, func() {
			for _, n := range c.nodes {
				n.host.SetDesiredReplicas(0, c.groups[1])
			}
			time.Sleep(10 * time.Second)
		})
		if latency := stopWrites(); latency > testBatchInterval {
			t.Errorf("median latency=%s, expected no pause for a transfer", latency)
		}
		c.network.SetDelay(nil)
		c.waitUntilLeaderIs(true, preferred, slowLeaderTimeout)
	})
}

func TestNodeWithAFullDiskReportsIt(t *testing.T) {
	runCluster(t, 3, 3, 1, func(_ *testing.T, c *testCluster) {
		c.checkConvergence()
		follower := c.nodes[2]
		follower.disk.IsFull.Store(true)
		follower.host.session.Load().wal.Rotate() // No record waits for a sync.
		time.Sleep(10 * time.Second)
		c.waitUntil("the node reports its disk", 0, func() bool {
			return follower.host.GetHealth().SlowCause == leadership.CauseDisk
		})
		c.endFaults()
	})
}

// Behind large entries, the replies to probes arrive in one burst per entry.
func TestMedianOmitsOldSamplesWhenRepliesArriveInBursts(t *testing.T) {
	var window latencyWindow
	now := time.Now()
	for range latencySampleCount {
		now = now.Add(probeInterval)
		window.addSample(time.Millisecond, now)
	}
	const burstInterval = 1200 * time.Millisecond
	for index, expected := range []time.Duration{time.Millisecond, burstInterval} {
		now = now.Add(burstInterval)
		if window.addSample(burstInterval, now); window.getMedian(now) != expected {
			t.Errorf("median=%s after burst_count=%d, expected %s", window.getMedian(now), index+1, expected)
		}
	}
}
