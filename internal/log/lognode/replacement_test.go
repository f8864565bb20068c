package lognode_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
)

// The downtimes end before, during and after the default replacement.
func TestNodeGetsItsReplicasBackAfterAnyDowntime(t *testing.T) {
	for _, downtime := range []time.Duration{14 * time.Second, 16 * time.Second, 17 * time.Second, time.Minute} {
		t.Run(downtime.String(), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := startCluster(t, lognodetest.Options{NodeCount: 6, ShardCount: 6})
				load := cluster.startLoad()
				time.Sleep(time.Second)
				cluster.CrashNode(1)
				time.Sleep(min(downtime, 20*time.Second))
				if downtime == time.Minute { // The restart rule no longer needs the missing node.
					load.checkAvailability(maxUnavailableTime)
					cluster.CrashNode(2)
					cluster.StartNode(2)
					cluster.WaitUntilReady()
					time.Sleep(40 * time.Second)
				}
				cluster.StartNode(1)
				cluster.waitUntilSettled("log-1 has its replicas", func(nodes map[string]membership.NodeStatus) bool {
					node := nodes["log-1"]
					return node.IsLive && node.State == membership.StateActive && node.ReplicaCount == 4
				})
				cluster.WaitUntilReady()
				load.checkAvailability(maxUnavailableTime)
			})
		})
	}
}

func TestRebootAfterAGracefulShutdownMovesNoReplica(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 4, ShardCount: 2})
		index := cluster.FindLeader(0)
		cluster.ShutDownNode(index)
		time.Sleep(time.Minute)
		status, err := membership.NewClient(cluster.Client).GetStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if node := status.Nodes[index]; node.State != membership.StateActive || node.ReplicaCount == 0 {
			t.Errorf("node=%+v, expected it to be active with its replicas", node)
		}
	})
}
