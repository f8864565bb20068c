package lognode_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// slowLeaderTimeout is the time within which a slow node must have lost its shards.
	slowLeaderTimeout = 6 * time.Second
	// holdDownPeriod exceeds the first hold-down of a slow node.
	holdDownPeriod = time.Minute + 10*time.Second
)

// balancedCluster has one data shard per node. Node 0 leads shard.
type balancedCluster struct {
	*testCluster
	shard statemachine.ShardID
	disks []*waltest.Disk
	// isOverloaded lets writes time out.
	isOverloaded bool
	// electionCount covers the data shards, and shardElectionCount only shard.
	electionCount, shardElectionCount atomic.Int64
}

func runBalancedCluster(t *testing.T, nodeCount int, maxElectionCount int64, test func(c *balancedCluster)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		c := &balancedCluster{shard: 1}
		var observedShard atomic.Uint32
		c.testCluster = startCluster(t, lognodetest.Options{
			NodeCount: nodeCount, ShardCount: nodeCount, ReplicationFactor: nodeCount,
			Configure: func(config *lognode.Config) {
				c.disks = append(c.disks, waltest.NewDisk())
				config.FS = c.disks[len(c.disks)-1]
				config.CheckpointInterval, config.RetentionPeriod, config.WALBytes = 0, 0, 64<<20
				config.Services[0].RunLeader = func(_ context.Context, shard statemachine.ShardID, _ statemachine.Client) {
					if c.electionCount.Add(1); uint32(shard) == observedShard.Load() {
						c.shardElectionCount.Add(1)
					}
				}
			},
		})
		time.Sleep(5 * time.Second)
		for c.FindLeader(c.shard) != 0 {
			c.shard++
		}
		c.electionCount.Store(0)
		observedShard.Store(uint32(c.shard))
		if test(c); c.electionCount.Load() > maxElectionCount {
			t.Errorf("election_count=%d, expected at most %d", c.electionCount.Load(), maxElectionCount)
		}
	})
}

func (c *balancedCluster) waitUntilFirstNodeLeads(isExpected bool, timeout time.Duration) {
	c.t.Helper()
	startTime := time.Now()
	c.WaitUntil("the leader has changed", func() bool { return (c.FindLeader(c.shard) == 0) == isExpected })
	if c.t.Logf("leadership moved after %s", time.Since(startTime)); time.Since(startTime) > timeout {
		c.t.Errorf("that exceeds timeout=%s", timeout)
	}
}

func (c *balancedCluster) delayFirstNode(getDelay func() time.Duration) {
	c.Network.SetDelay(func(from, to string) time.Duration {
		if from != to && (from == "log-0" || to == "log-0") {
			return getDelay()
		}
		return 250 * time.Microsecond
	})
}

func (c *balancedCluster) delayLinks(delay time.Duration) {
	c.delayFirstNode(func() time.Duration { return delay })
}

func (c *balancedCluster) setBandwidths(bandwidths ...int) {
	for index, bandwidth := range bandwidths {
		c.Network.SetBandwidth(c.GetAddress(index), bandwidth)
	}
}

func (c *balancedCluster) sendWrite(length int) {
	if _, err := c.Client.Propose(c.t.Context(), getAddress(c.shard, kindClear), make([]byte, length)); err != nil && !c.t.Failed() && !c.isOverloaded {
		c.t.Errorf("write: %v", err)
	}
}

// startWrites starts a write at each interval, without waiting for earlier ones. The returned function stops that, and
// returns the median latency of the last second's writes.
func (c *balancedCluster) startWrites(interval time.Duration, length int) (stop func() time.Duration) {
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
				c.sendWrite(length)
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
	for name, injectFault := range map[string]func(c *balancedCluster){
		"delayed links": func(c *balancedCluster) { c.delayLinks(40 * time.Millisecond) },
		"slow disk":     func(c *balancedCluster) { c.disks[0].SyncDelay.Store(int64(400 * time.Millisecond)) },
		"starvation": func(c *balancedCluster) {
			startTime := time.Now()
			c.delayFirstNode(func() time.Duration { return max(0, 285*time.Millisecond-time.Since(startTime)%(300*time.Millisecond)) })
		},
	} {
		for _, nodeCount := range []int{3, 5} {
			t.Run(fmt.Sprintf("%s, %d replicas", name, nodeCount), func(t *testing.T) {
				runBalancedCluster(t, nodeCount, 2, func(c *balancedCluster) {
					defer c.startWrites(250*time.Millisecond, 64)()
					injectFault(c)
					c.waitUntilFirstNodeLeads(false, slowLeaderTimeout)
					if time.Sleep(holdDownPeriod); c.electionCount.Load() != 1 {
						c.t.Errorf("election_count=%d during the fault, expected 1", c.electionCount.Load())
					}
					c.delayLinks(0)
					c.disks[0].SyncDelay.Store(0)
					c.waitUntilFirstNodeLeads(true, 50*time.Second)
				})
			})
		}
	}
}

func TestSeverelySlowNodeLeadsNoShardBesideAModeratelySlowOne(t *testing.T) {
	faults := []func(c *balancedCluster){
		func(c *balancedCluster) { c.delayLinks(350 * time.Millisecond) },
		func(c *balancedCluster) { c.disks[1].SyncDelay.Store(int64(200 * time.Millisecond)) },
	}
	for firstIndex := range faults {
		t.Run(fmt.Sprint("first_index=", firstIndex), func(t *testing.T) {
			runBalancedCluster(t, 3, 4, func(c *balancedCluster) {
				defer c.startWrites(250*time.Millisecond, 64)()
				faults[firstIndex](c)
				time.Sleep(slowLeaderTimeout)
				faults[1-firstIndex](c)
				time.Sleep(slowLeaderTimeout)
				for second := range 60 {
					for shard := statemachine.ShardID(1); shard <= 3; shard++ {
						if c.FindLeader(shard) == 0 {
							c.t.Fatalf("the severely slow node leads shard=%d at second=%d", shard, second)
						}
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// The load needs 4 MB/s from the leader, and its backlog is sent as large entries. Without it, a narrow link has a short round trip.
func TestLeaderBehindANarrowLinkYields(t *testing.T) {
	runBalancedCluster(t, 3, 1, func(c *balancedCluster) {
		c.isOverloaded = true
		c.setBandwidths(3_000_000, 9_000_000, 9_000_000)
		stopWrites := c.startWrites(10*time.Millisecond, 20_000)
		c.waitUntilFirstNodeLeads(false, 10*time.Second)
		time.Sleep(20 * time.Second)
		if latency := stopWrites(); latency > 50*time.Millisecond {
			c.t.Errorf("median latency=%s after the transfer, expected at most 50ms", latency)
		}
	})
}

// The first transfer cannot be avoided, because a saturated link looks like a narrow one. The successor may then pass on its idle shard.
func TestShardThatSaturatesAnyLeaderMovesOnce(t *testing.T) {
	runBalancedCluster(t, 3, 2, func(c *balancedCluster) {
		c.setBandwidths(1_000_000, 1_000_000, 1_000_000)
		var writers sync.WaitGroup
		for range 8 {
			writers.Go(func() {
				for endTime := time.Now().Add(time.Minute); time.Now().Before(endTime); {
					c.sendWrite(10_000)
				}
			})
		}
		if writers.Wait(); c.shardElectionCount.Load() > 1 {
			c.t.Errorf("the shard had election_count=%d, expected at most 1", c.shardElectionCount.Load())
		}
	})
}

func TestLeadersStayWithoutAMuchFasterFollower(t *testing.T) {
	for name, injectFault := range map[string]func(c *balancedCluster){
		"distant nodes": func(c *balancedCluster) {
			distances := map[string]time.Duration{"log-1": 15 * time.Millisecond, "log-2": 30 * time.Millisecond}
			c.Network.SetDelay(func(from, to string) time.Duration { return distances[from] + distances[to] })
		},
		"slow disks": func(c *balancedCluster) {
			for index, disk := range c.disks {
				disk.SyncDelay.Store(int64(time.Duration(200+100*index) * time.Millisecond))
			}
		},
		"slightly delayed node": func(c *balancedCluster) { c.delayLinks(8 * time.Millisecond) },
		"one delayed link": func(c *balancedCluster) {
			c.Network.SetDelay(func(from, to string) time.Duration {
				return map[bool]time.Duration{true: 100 * time.Millisecond}[from == "log-0" && to == "log-1"]
			})
		},
		"hot shard": func(c *balancedCluster) {
			c.setBandwidths(1_000_000, 1_000_000, 1_000_000)
			defer c.startWrites(10*time.Millisecond, 4000)()
			time.Sleep(10 * time.Second)
		},
		"brief stalls": func(c *balancedCluster) {
			for range 5 {
				endTime := time.Now().Add(400 * time.Millisecond)
				c.delayFirstNode(func() time.Duration { return max(0, time.Until(endTime)) })
				time.Sleep(2400 * time.Millisecond)
				c.delayLinks(100 * time.Millisecond)
				time.Sleep(1500 * time.Millisecond)
				c.Network.SetDelay(nil)
				time.Sleep(2 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runBalancedCluster(t, 3, 0, func(c *balancedCluster) {
				defer c.startWrites(100*time.Millisecond, 64)()
				injectFault(c)
				time.Sleep(15 * time.Second)
			})
		})
	}
}
