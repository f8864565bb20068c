package node_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/statemachine"
)

// requireReadiness requires isExpected from both ports of each server, throughout duration.
func (c *cellCluster) requireReadiness(isExpected bool, duration time.Duration, names ...string) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		for _, name := range names {
			isPublicPortReady, isReady := c.probePublicPort(name), c.GetNode(name).IsReady()
			if isPublicPortReady != isExpected || isReady != isExpected {
				c.t.Fatalf("node=%s has is_public_port_ready=%t and is_ready=%t, expected %t", name, isPublicPortReady, isReady, isExpected)
			}
		}
	}
}

func (c *cellCluster) probePublicPort(name string) bool {
	status, _ := c.GetAPI(slices.Index(c.Names, name)).SendRequest(c.t.Context(), http.MethodGet, "/healthcheck", nil, nil)
	return status == http.StatusOK
}

func TestDisksCanBeReplacedAsSoonAsThePublicPortIsReady(t *testing.T) {
	runCellCluster(t, 3, 3, func(c *cellCluster) {
		path := c.GetAPI(0).GetOrCreateCollection(c.t, "memories")
		expectedIDs := []string{addRecord(c.t, c.GetAPI(0), path, 0)}
		for _, name := range c.Names {
			c.ShutDownNode(name)
			c.EraseDisk(name)
			c.StartNode(name)
			nodetest.WaitUntil(c.t, name+" is ready", func() bool { return c.probePublicPort(name) })
			c.requireReadiness(true, time.Millisecond, name)
		}
		requireIDs(c.t, c.GetAPI(0), path, expectedIDs)
	})
}

func TestServersStayReadyWhileTheyReplaceADeadOne(t *testing.T) {
	runCellCluster(t, 4, 4, func(c *cellCluster) {
		c.CrashNode("server-3")
		c.requireReadiness(true, 3*time.Second, c.Names[:3]...)
		requireNoError(c.t, c.administrator.DrainNode(c.t.Context(), "server-3"))
		c.requireReadiness(true, 10*time.Second, c.Names[:3]...)
	})
}

func TestDrainingNodeWithUnconfirmedReplicasIsNotReady(t *testing.T) { restartDrainingNode(t, false) }

func TestDrainingNodeWithAnEmptyDiskIsNotReady(t *testing.T) { restartDrainingNode(t, true) }

// restartDrainingNode requires that a node whose drain cannot end is not ready after a restart.
func restartDrainingNode(t *testing.T, erasesDisk bool) {
	runCellClusterWithDelay(t, 4, 8, 5*time.Minute, func(c *cellCluster) {
		systemReplicas := c.GetMap().Assignments[statemachine.SystemShard].Replicas
		c.CrashNode(c.Names[slices.IndexFunc(c.Names, func(name string) bool { return !slices.Contains(systemReplicas, name) })])
		// The only server of its zone has a replica of every shard.
		const name = "server-1"
		requireNoError(c.t, c.administrator.DrainNode(c.t.Context(), name))
		time.Sleep(8 * time.Second)
		if c.ShutDownNode(name); erasesDisk {
			c.EraseDisk(name)
		}
		c.StartNode(name)
		c.requireReadiness(false, 12*time.Second, name)
	})
}

func TestIsolatedServerIsNotReady(t *testing.T) {
	runCellCluster(t, 3, 3, func(c *cellCluster) {
		c.Network.Isolate(c.Names[2])
		c.requireReadiness(true, 4*time.Second, c.Names[:2]...)
		if c.GetNode(c.Names[2]).IsReady() {
			t.Error("the server is ready 4 s after its isolation")
		}
		c.Network.Heal()
		nodetest.WaitUntil(c.t, "the server is ready", func() bool { return c.probePublicPort(c.Names[2]) })
	})
}

func TestServersStayReadyWithoutTheCellOfTheSystemShard(t *testing.T) {
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		current := c.GetMap()
		var otherNames []string
		for _, member := range current.LogNodes {
			if member.Cell == current.Shards[statemachine.SystemShard].Cell {
				c.Network.Isolate(member.Name)
			} else {
				otherNames = append(otherNames, member.Name)
			}
		}
		c.requireReadiness(true, 20*time.Second, otherNames...)
	})
}
