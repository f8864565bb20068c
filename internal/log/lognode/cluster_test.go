package lognode_test

import (
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// waitUntilSettled waits until every shard has reached its target and isExpected accepts the nodes, by name.
func (c *testCluster) waitUntilSettled(description string, isExpected func(nodes map[string]membership.NodeStatus) bool) {
	c.t.Helper()
	c.WaitUntil(description, func() bool {
		time.Sleep(membership.HeartbeatInterval)
		status, err := membership.NewClient(c.Client).GetStatus(c.t.Context())
		checkCode(c.t, err, errcode.OK)
		nodes := map[string]membership.NodeStatus{}
		for _, node := range status.Nodes {
			nodes[node.Name] = node
		}
		return isExpected(nodes) && !slices.ContainsFunc(status.Shards, func(shard membership.ShardStatus) bool {
			return shard.Leader != shard.Target[0] || len(shard.Learners) > 0 ||
				!slices.Equal(slices.Sorted(slices.Values(shard.Replicas)), slices.Sorted(slices.Values(shard.Target)))
		})
	})
}

func TestAddDrainAndRemoveNodeUnderLoad(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{ShardCount: 4})
		administrator, load := membership.NewClient(cluster.Client), cluster.startLoad()
		time.Sleep(time.Second)
		// log-3 shares the zone of log-0, so it takes half of that node's data replicas.
		cluster.AddNode()
		cluster.waitUntilSettled("log-3 has its share", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-3"].ReplicaCount == 2 && nodes["log-3"].LeaderCount == 1
		})

		checkCode(t, administrator.DrainNode(t.Context(), "log-0"), errcode.OK)
		cluster.waitUntilSettled("log-0 is drained", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-0"].State == membership.StateDrained && nodes["log-3"].ReplicaCount == 5
		})
		checkCode(t, administrator.RemoveNode(t.Context(), "log-0"), errcode.InvalidArgument)
		cluster.ShutDownNode(0)
		time.Sleep(membership.LivenessTimeout)
		checkCode(t, administrator.RemoveNode(t.Context(), "log-0"), errcode.OK)
		cluster.waitUntilSettled("log-0 is forgotten", func(nodes map[string]membership.NodeStatus) bool { return len(nodes) == 3 })

		// The added node is now needed for a quorum.
		cluster.CrashNode(1)
		time.Sleep(3 * time.Second)
		load.checkAvailability(maxUnavailableTime)
	})
}

func TestDeadNodeIsReplacedAfterTheDelayAndMayReturn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const replacementDelay = 15 * time.Second
		cluster := startCluster(t, lognodetest.Options{NodeCount: 4, ShardCount: 4, Configure: func(config *lognode.Config) {
			config.ReplacementDelay = replacementDelay
		}})
		load := cluster.startLoad()
		time.Sleep(time.Second)
		cluster.CrashNode(1)
		crashTime := time.Now()
		cluster.waitUntilSettled("log-1 is replaced", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-1"].State == membership.StateDead && nodes["log-1"].ReplicaCount == 0
		})
		if elapsed := time.Since(crashTime); elapsed < replacementDelay-membership.HeartbeatInterval {
			t.Errorf("log-1 was replaced after only %s", elapsed)
		}
		// It is the only node of its zone, so every shard returns to it.
		cluster.StartNode(1)
		cluster.waitUntilSettled("log-1 has replicas again", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-1"].State == membership.StateActive && nodes["log-1"].ReplicaCount == 5
		})
		load.checkAvailability(maxUnavailableTime)
	})
}

func TestFiveReplicasSurviveTwoFailures(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 5, ShardCount: 1, ReplicationFactor: 5})
		cluster.appendValue("first")
		for range 2 {
			cluster.CrashNode(cluster.FindLeader(dataShard))
		}
		cluster.appendValue("second")
		cluster.checkValues("first", "second")
	})
}

func TestDataTrafficContinuesWithoutSystemShard(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 6, ShardCount: 2})
		status, err := membership.NewClient(cluster.Client).GetStatus(t.Context())
		checkCode(t, err, errcode.OK)
		system := status.Shards[statemachine.SystemShard].Target
		shardIndex := slices.IndexFunc(status.Shards, func(shard membership.ShardStatus) bool {
			return !slices.ContainsFunc(shard.Target, func(name string) bool { return slices.Contains(system, name) })
		})
		if shardIndex < 0 {
			t.Fatalf("every data shard shares a node with the system shard: %+v", status.Shards)
		}
		shard := statemachine.ShardID(shardIndex)
		for index := range 6 {
			if name, _, _ := strings.Cut(cluster.GetAddress(index), ":"); slices.Contains(system, name) {
				cluster.CrashNode(index)
			}
		}
		cluster.CrashNode(cluster.FindLeader(shard))
		_, err = cluster.NewClient("late").Propose(t.Context(), getAddress(shard, kindAppend), []byte("value"))
		checkCode(t, err, errcode.OK)
		if values := cluster.listValues(shard); !slices.Equal(values, []string{"value"}) {
			t.Errorf("values=%v", values)
		}
	})
}

func TestRestartWithAnotherShardCountIsFatal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shardCount := 2
		cluster := startCluster(t, lognodetest.Options{NodeCount: 1, Configure: func(config *lognode.Config) {
			config.InitialCluster.ShardCount = shardCount
		}})
		cluster.ShutDownNode(0)
		shardCount = 3
		cluster.StartNode(0)
		cluster.WaitUntil("the node fails", func() bool { return cluster.GetNode(0).Err() != nil })
		<-cluster.GetNode(0).Failed()
		checkCode(t, cluster.GetNode(0).Err(), errcode.InvalidArgument)
	})
}

func TestExistingClusterIgnoresTheDefaultShardCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shardCount := 3
		cluster := startCluster(t, lognodetest.Options{Configure: func(config *lognode.Config) { config.InitialCluster.ShardCount = shardCount }})
		cluster.appendValue("first")
		for index := range 3 {
			cluster.CrashNode(index)
		}
		shardCount = 0
		cluster.EraseDisk(0)
		for index := range 3 {
			cluster.StartNode(index)
		}
		cluster.WaitUntilReady()
		if cluster.checkValues("first"); cluster.NewClient("late").GetShardCount() != 3 {
			t.Error("the shard count changed")
		}
	})
}

// After the loss of log-4, no active node can take the replicas of log-0, so its drain never ends.
func TestDrainedNodeIsReadyAfterARestartBesideAnUnfinishedDrain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 5, Configure: func(config *lognode.Config) { config.ReplacementDelay = 10 * time.Second }})
		administrator := membership.NewClient(cluster.Client)
		checkCode(t, administrator.DrainNode(t.Context(), "log-3"), errcode.OK)
		time.Sleep(20 * time.Second)
		cluster.ShutDownNode(3)
		cluster.CrashNode(4)
		checkCode(t, administrator.DrainNode(t.Context(), "log-0"), errcode.OK)
		time.Sleep(30 * time.Second)
		cluster.StartNode(3)
		cluster.WaitUntilReady()
	})
}

func TestNodeWithAnEmptyDiskIsNotReadyUntilItsFormerShardHasMoved(t *testing.T) {
	for _, restartsAgain := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			cluster := startCluster(t, lognodetest.Options{ShardCount: 6})
			// log-3 shares the zone of log-0, and takes only its replicas. It sends heartbeats, but no snapshot reaches it.
			cluster.Network.RefuseConnections("log-3")
			cluster.AddNode()
			findShard := func(isExpected func(membership.ShardStatus) bool) bool {
				status, err := membership.NewClient(cluster.Client).GetStatus(t.Context())
				return err == nil && slices.ContainsFunc(status.Shards, isExpected)
			}
			cluster.WaitUntil("a shard moves away from log-0", func() bool {
				return findShard(func(shard membership.ShardStatus) bool { return !slices.Contains(shard.Target, "log-0") })
			})
			cluster.ShutDownNode(0)
			cluster.EraseDisk(0)
			if cluster.StartNode(0); restartsAgain {
				time.Sleep(10 * time.Second)
				cluster.ShutDownNode(0)
				// A dead target does not end the wait.
				cluster.Network.Isolate("log-3")
				time.Sleep(10 * time.Second)
				cluster.StartNode(0)
			}
			time.Sleep(15 * time.Second)
			lacksVoter := func(shard membership.ShardStatus) bool { return len(shard.Replicas) == 2 }
			if hasTwoVoters, isReady := findShard(lacksVoter), cluster.GetNode(0).IsReady(); !hasTwoVoters || isReady {
				t.Fatalf("has_two_voters=%t and is_ready=%t, expected true and false", hasTwoVoters, isReady)
			}
			cluster.Network.Heal()
			cluster.WaitUntil("log-0 is ready", cluster.GetNode(0).IsReady)
			if findShard(lacksVoter) {
				t.Error("log-0 is ready, although a shard has two voters")
			}
		})
	}
}
