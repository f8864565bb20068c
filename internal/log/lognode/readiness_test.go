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
