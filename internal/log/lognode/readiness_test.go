package lognode_test

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
)

func TestRolledBackNodeIsNotReadyWhileAShardWithADeadTargetLacksItsVoter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{ShardCount: 3, Configure: func(config *lognode.Config) {
			config.ReplacementDelay = 5 * time.Minute // log-3 must stay a target.
		}})
		client := membership.NewClient(cluster.Client)
		hasShard := func(isExpected func(membership.ShardStatus) bool) bool {
			status, err := client.GetStatus(t.Context())
			return err == nil && slices.ContainsFunc(status.Shards, isExpected)
		}
		isSettledWithout := func(name string) func(membership.ShardStatus) bool {
			return func(shard membership.ShardStatus) bool {
				return len(shard.Replicas) == 3 && !slices.Contains(shard.Replicas, name)
			}
		}
		lacksVoter := func(shard membership.ShardStatus) bool { return len(shard.Replicas) == 2 }
		restoreDisk := cluster.CopyDisk(0)

		// log-3 shares the zone of log-0. Some replicas move there and back, and so get IDs that the copy lacks.
		cluster.AddNode()
		cluster.WaitUntil("a shard has left log-0", func() bool { return hasShard(isSettledWithout("log-0")) })
		cluster.WaitUntil("log-3 drains", func() bool { return client.DrainNode(t.Context(), "log-3") == nil })
		cluster.WaitUntil("all shards have returned", func() bool {
			status, err := client.GetStatus(t.Context())
			return err == nil && status.IsReplicatedWithout("log-3")
		})
		cluster.ShutDownNode(3)
		cluster.Network.RefuseConnections("log-3")
		cluster.StartNode(3)
		cluster.WaitUntil("log-3 resumes", func() bool { return client.ResumeNode(t.Context(), "log-3") == nil })
		cluster.WaitUntil("a shard moves to log-3", func() bool {
			return hasShard(func(shard membership.ShardStatus) bool { return slices.Contains(shard.Target, "log-3") })
		})

		cluster.ShutDownNode(0)
		restoreDisk()
		cluster.Network.Isolate("log-3")
		time.Sleep(10 * time.Second)
		cluster.StartNode(0)
		cluster.WaitUntil("the lost voter is removed", func() bool { return hasShard(lacksVoter) })
		time.Sleep(5 * time.Second)
		cluster.ShutDownNode(0)
		cluster.StartNode(0)
		time.Sleep(15 * time.Second)
		if hasTwoVoters, isReady := hasShard(lacksVoter), cluster.GetNode(0).IsReady(); !hasTwoVoters || isReady {
			t.Fatalf("has_two_voters=%t and is_ready=%t, expected true and false", hasTwoVoters, isReady)
		}
		cluster.Network.Heal()
		cluster.WaitUntil("log-0 is ready", cluster.GetNode(0).IsReady)
		if hasShard(lacksVoter) {
			t.Error("log-0 is ready, although a shard has two voters")
		}
	})
}

// Neither the disk of log-0, nor the placement, nor a poll shows that the shard has had a voter on that node.
func TestRolledBackNodeIsNotReadyWhileALeaderlessShardOfAnotherCellLacksItsVoter(t *testing.T) {
	t.Parallel()
	for _, isRolledBack := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{ShardCount: 2, Configure: func(config *lognode.Config) {
				config.ReplacementDelay = 10 * time.Minute
			}})
			client := membership.NewClient(cluster.Client)
			waitForStatus := func(description string, isExpected func(*membership.Status) bool) {
				cluster.WaitUntil(description, func() bool {
					status, err := client.GetStatus(t.Context())
					return err == nil && isExpected(status)
				})
			}
			waitForShard := func(description string, isExpected func(membership.ShardStatus) bool) {
				waitForStatus(description, func(s *membership.Status) bool { return slices.ContainsFunc(s.Shards, isExpected) })
			}
			secondCell := []string{"log-3", "log-4", "log-5"}
			time.Sleep(5 * time.Second) // The copy must record that the node has been ready.
			restoreDisk := cluster.CopyDisk(0)
			for range secondCell {
				cluster.AddNode()
			}
			waitForShard("a shard is in the second cell", func(shard membership.ShardStatus) bool {
				return slices.Equal(slices.Sorted(slices.Values(shard.Replicas)), secondCell)
			})
			if !isRolledBack {
				time.Sleep(5 * time.Second)
				for _, index := range []int{3, 4, 5, 0} {
					cluster.CrashNode(index)
				}
				time.Sleep(10 * time.Second)
				cluster.StartNode(0)
				cluster.WaitUntil("log-0 is ready during the outage of the other cell", cluster.GetNode(0).IsReady)
				return
			}

			// The shard returns under replica IDs that the copy lacks, and then moves until only log-3 lacks its replica.
			for _, name := range secondCell {
				cluster.WaitUntil("the node drains", func() bool { return client.DrainNode(t.Context(), name) == nil })
			}
			for _, name := range secondCell {
				waitForStatus("the shard has returned", func(s *membership.Status) bool { return s.IsReplicatedWithout(name) })
			}
			cluster.ShutDownNode(3)
			cluster.Network.RefuseConnections("log-3")
			cluster.StartNode(3)
			for _, name := range secondCell {
				cluster.WaitUntil("the node resumes", func() bool { return client.ResumeNode(t.Context(), name) == nil })
			}
			waitForShard("the last replica moves", func(shard membership.ShardStatus) bool {
				return slices.Equal(slices.Sorted(slices.Values(shard.Target)), secondCell)
			})
			cluster.ShutDownNode(0)
			restoreDisk()
			cluster.StartNode(0)
			waitForShard("the lost voter is removed", func(shard membership.ShardStatus) bool { return len(shard.Replicas) == 2 })
			time.Sleep(time.Second)
			cluster.ShutDownNode(0)
			cluster.CrashNode(4)
			time.Sleep(10 * time.Second)
			cluster.StartNode(0)
			time.Sleep(15 * time.Second)
			if cluster.GetNode(0).IsReady() {
				t.Fatal("log-0 is ready, although a shard without a leader lacks its voter")
			}
			cluster.Network.Heal()
			cluster.StartNode(4)
			cluster.WaitUntilReady()
		})
	}
}
