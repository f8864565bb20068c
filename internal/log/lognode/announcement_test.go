package lognode_test

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
)

// moveSystemShardToAddedNodes adds three nodes to the three founders, and drains the founders.
func moveSystemShardToAddedNodes(t *testing.T, cluster *lognodetest.Cluster) {
	for range 3 {
		cluster.AddNode()
	}
	cluster.WaitUntilReady()
	administrator := membership.NewClient(cluster.Client)
	for _, name := range []string{"log-0", "log-1", "log-2"} {
		checkCode(t, administrator.DrainNode(t.Context(), name), errcode.OK)
	}
	cluster.WaitUntil("the founders have no replica", func() bool {
		status, err := administrator.GetStatus(t.Context())
		return err == nil && !slices.ContainsFunc(status.Nodes[:3], func(node membership.NodeStatus) bool { return node.State != membership.StateDrained })
	})
}

func TestClusterRestartsAfterTheSystemShardHasLeftTheFounders(t *testing.T) {
	for name, configureRestart := range map[string]func(*lognode.Config){
		"unchanged flags": func(*lognode.Config) {},
		"added nodes have new addresses": func(config *lognode.Config) {
			if len(config.Seeds) > 0 {
				config.Address = config.Name + ":2"
			}
		},
		"added nodes have no founder as a seed": func(config *lognode.Config) {
			if len(config.Seeds) > 0 {
				config.Seeds = []string{"log-3:1"}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				configure := func(*lognode.Config) {}
				cluster := lognodetest.Start(t, lognodetest.Options{ShardCount: 1, Configure: func(config *lognode.Config) { configure(config) }})
				moveSystemShardToAddedNodes(t, cluster)
				time.Sleep(5 * time.Second) // The founders destroy their removed replicas.
				for index := range 6 {
					cluster.CrashNode(index)
				}
				configure = configureRestart
				for index := range 6 {
					cluster.StartNode(index)
				}
				cluster.WaitUntilReady()
			})
		})
	}
}

func TestRunningSeedsFindTheSystemShardAtNewAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		configure := func(*lognode.Config) {}
		cluster := lognodetest.Start(t, lognodetest.Options{ShardCount: 1, Configure: func(config *lognode.Config) { configure(config) }})
		moveSystemShardToAddedNodes(t, cluster)
		time.Sleep(5 * time.Second) // The founders destroy their removed replicas.
		for index := 3; index < 6; index++ {
			cluster.CrashNode(index)
		}
		configure = func(config *lognode.Config) { config.Address = config.Name + ":2" }
		for index := 3; index < 6; index++ {
			cluster.StartNode(index)
		}
		time.Sleep(30 * time.Second) // The announcements expire, so the seeds need the new map.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := membership.NewClient(cluster.Client).GetStatus(ctx)
		checkCode(t, err, errcode.OK)
	})
}
