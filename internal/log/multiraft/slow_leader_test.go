package multiraft

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/clock"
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

func (c *testCluster) delayLinks(n *testNode, delay time.Duration) {
	c.network.SetDelay(func(from, to string) time.Duration {
		if from == n.Name || to == n.Name {
			return delay
		}
		return 250 * time.Microsecond
	})
}

// startWrites starts a write to group at each interval, without waiting for earlier ones. The returned
// function stops that, and returns the median latency of the last second's writes.
func (c *testCluster) startWrites(group statemachine.ShardID, interval time.Duration, length int) (stop func() time.Duration) {
	ctx, cancel := context.WithCancel(context.Background())
	var writes sync.WaitGroup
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

func TestSlowLeaderYieldsUntilItRecovers(t *testing.T) {
	faults := map[string]func(c *testCluster, isSlow bool){
		"delayed links": func(c *testCluster, isSlow bool) {
			c.delayLinks(c.nodes[0], map[bool]time.Duration{true: 40 * time.Millisecond}[isSlow])
		},
		"slow disk": func(c *testCluster, isSlow bool) {
			c.nodes[0].disk.SyncDelay.Store(map[bool]int64{true: int64(400 * time.Millisecond)}[isSlow])
		},
	}
	for name, setFault := range faults {
		for nodeCount, suffix := range map[int]string{3: ", 3 replicas", 5: ", 5 replicas"} {
			t.Run(name+suffix, func(t *testing.T) {
				t.Parallel()
				runBalancedCluster(t, nodeCount, func(t *testing.T, c *testCluster) {
					stopWrites := c.startWrites(0, 250*time.Millisecond, 64)
					defer stopWrites()
					setFault(c, true)
					c.requireElectionCount(1, func() {
						c.waitUntilLeaderIs(false, c.nodes[0], slowLeaderTimeout)
						time.Sleep(minHoldDown + 10*time.Second)
					})
					setFault(c, false)
					c.waitUntilLeaderIs(true, c.nodes[0], slowLeaderTimeout)
				})
			})
		}
	}
}

// A starved node's own probes find its peers fast, because it sends them only while it runs.
func TestStarvedLeaderYields(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() {
			for clock.SleepFor(ctx, 15*time.Millisecond) {
				c.nodes[0].host.session.Load().runLocked(func() { clock.SleepFor(ctx, 285*time.Millisecond) })
			}
		}()
		c.requireElectionCount(1, func() {
			c.waitUntilLeaderIs(false, c.nodes[0], slowLeaderTimeout)
			time.Sleep(minHoldDown + 10*time.Second)
		})
	})
}

// The load needs 400 kB/s from the leader. Without it, a narrow link has a short round trip.
func TestLeaderBehindANarrowLinkYields(t *testing.T) {
	runBalancedCluster(t, 3, func(t *testing.T, c *testCluster) {
		for i, bandwidth := range []int{300_000, 900_000, 900_000} {
			c.network.SetBandwidth(c.nodes[i].Address, bandwidth)
		}
		stopWrites := c.startWrites(0, 50*time.Millisecond, 10_000)
		c.requireElectionCount(1, func() {
			c.waitUntilLeaderIs(false, c.nodes[0], slowLeaderTimeout)
			time.Sleep(30 * time.Second)
		})
		if latency := stopWrites(); latency > 50*time.Millisecond {
			t.Errorf("median latency=%s after the transfer, expected at most 50ms", latency)
		}
	})
}

// The first transfer cannot be avoided, because a saturated link looks like a narrow one.
func TestGroupThatSaturatesAnyLeaderMovesOnce(t *testing.T) {
	runBalancedCluster(t, 3, func(_ *testing.T, c *testCluster) {
		for _, n := range c.nodes {
			c.network.SetBandwidth(n.Address, 1_000_000)
		}
		ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
		defer cancel()
		c.requireElectionCount(1, func() {
			var writers sync.WaitGroup
			for range 8 {
				writers.Go(func() {
					for ctx.Err() == nil {
						if c.tryWrite(0, 10_000) != nil {
							time.Sleep(tickInterval)
						}
					}
				})
			}
			writers.Wait()
		})
	})
}

func TestLeadersStayWithoutAMuchFasterFollower(t *testing.T) {
	for name, injectFault := range map[string]func(c *testCluster){
		"distant nodes": func(c *testCluster) {
			c.network.SetDelay(func(from, to string) time.Duration {
				return time.Duration(15*(from[3]-'0'+to[3]-'0')) * time.Millisecond
			})
		},
		"slow disks": func(c *testCluster) {
			for i, n := range c.nodes {
				n.disk.SyncDelay.Store(int64(time.Duration(200+100*i) * time.Millisecond))
			}
		},
		"slightly delayed node": func(c *testCluster) { c.delayLinks(c.nodes[0], 8*time.Millisecond) },
		"one delayed link": func(c *testCluster) {
			c.network.SetDelay(func(from, to string) time.Duration {
				return map[bool]time.Duration{true: 100 * time.Millisecond}[from == "log0" && to == "log1"]
			})
		},
		"hot group": func(c *testCluster) {
			for _, n := range c.nodes {
				c.network.SetBandwidth(n.Address, 1_000_000)
			}
			defer c.startWrites(0, 10*time.Millisecond, 4000)()
			time.Sleep(10 * time.Second)
		},
		"brief stalls": func(c *testCluster) {
			for range 5 {
				c.nodes[0].host.session.Load().runLocked(func() { time.Sleep(400 * time.Millisecond) })
				time.Sleep(2 * time.Second)
				c.delayLinks(c.nodes[0], 100*time.Millisecond)
				time.Sleep(1500 * time.Millisecond)
				c.network.SetDelay(nil)
				time.Sleep(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runBalancedCluster(t, 3, func(_ *testing.T, c *testCluster) {
				defer c.startWrites(1, 100*time.Millisecond, 64)()
				c.requireElectionCount(0, func() {
					injectFault(c)
					time.Sleep(15 * time.Second)
				})
			})
		})
	}
}

func TestHoldDownGrowsWithEachRelapse(t *testing.T) {
	var h holdDown
	now := time.Now()
	for _, step := range []struct{ elapsed, expected time.Duration }{
		{0, 2}, {1, 2}, {3, 8}, {9, 32}, {33, 128}, {129, 128}, {257, 2},
	} {
		now = now.Add(step.elapsed * time.Minute)
		if h.startPeriod(now); h.duration != step.expected*time.Minute {
			t.Fatalf("duration=%s after elapsed=%d minutes, expected %d minutes", h.duration, step.elapsed, step.expected)
		}
	}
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
