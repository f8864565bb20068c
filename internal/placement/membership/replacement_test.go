package membership

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/uplink"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

const testReplacementDelay = time.Minute

// modelCluster has log nodes that report each shard's target as its Raft configuration.
type modelCluster struct {
	*Client
	t       *testing.T
	service *statemachinetest.Cluster
	// nodes holds the founders, and then three nodes that have not started.
	nodes     []Node
	members   []*Member
	isRunning map[string]*atomic.Bool
}

func runModelCluster(t *testing.T, nodeCount, shardCount int, test func(c *modelCluster)) {
	runModelClusterWithDelay(t, nodeCount, shardCount, testReplacementDelay, test)
}

func runModelClusterWithDelay(t *testing.T, nodeCount, shardCount int, delay time.Duration, test func(c *modelCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &modelCluster{t: t, nodes: createLogNodes(nodeCount+3, 3), members: make([]*Member, nodeCount+3), isRunning: map[string]*atomic.Bool{}}
		c.service = statemachinetest.NewCluster(shardCount, append(uplink.NewServices(func() *placement.Map { return &placement.Map{} }), NewService(ServiceConfig{
			InitialCluster: InitialCluster{LogNodes: slices.Clone(c.nodes[:nodeCount]), ShardCount: shardCount}, ReplacementDelay: delay,
		}))...)
		t.Cleanup(c.service.Close)
		c.Client = NewClient(c.service)
		for _, node := range c.nodes {
			c.isRunning[node.Name] = &atomic.Bool{}
		}
		for index := range nodeCount {
			c.startNode(index)
		}
		time.Sleep(3 * HeartbeatInterval)
		test(c)
	})
}

func (c *modelCluster) startNode(index int) {
	node := c.nodes[index]
	node.Role = RoleLog
	var currentMap atomic.Pointer[placement.Map]
	currentMap.Store(&placement.Map{})
	c.isRunning[node.Name].Store(true)
	c.members[index] = StartMember(MemberConfig{Node: node, Client: c.service, OnMap: currentMap.Store, GetLogReport: func() (report LogReport) {
		current := currentMap.Load()
		for shard, assignment := range current.Assignments {
			leaderIndex := slices.IndexFunc(assignment.Replicas, func(name string) bool { return c.isRunning[name].Load() })
			if leaderIndex >= 0 && assignment.Replicas[leaderIndex] == node.Name {
				report.Shards = append(report.Shards, ShardReport{Shard: shard, Term: 1, Voters: assignment.Replicas})
			}
		}
		return report
	}})
	c.t.Cleanup(c.members[index].Close)
}

func (c *modelCluster) stopNode(index int) {
	c.members[index].Close()
	c.isRunning[c.nodes[index].Name].Store(false)
}

func (c *modelCluster) requireCode(err error, expected errcode.Code) {
	c.t.Helper()
	if errcode.GetCode(err) != expected {
		c.t.Fatalf("error=%v, expected code=%d", err, expected)
	}
}

func (c *modelCluster) getStatus() *Status {
	status, err := c.GetStatus(c.t.Context())
	c.requireCode(err, errcode.OK)
	return status
}

func (c *modelCluster) listShards(index int) (ids []int) {
	for id, shard := range c.getStatus().Shards {
		if slices.Contains(shard.Target, c.nodes[index].Name) {
			ids = append(ids, id)
		}
	}
	return ids
}

func TestDrainDoesNotCountANodeThatIsDown(t *testing.T) {
	runModelCluster(t, 5, 10, func(c *modelCluster) {
		c.stopNode(4)
		time.Sleep(LivenessTimeout + HeartbeatInterval)
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[0].Name), errcode.OK)
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[1].Name), errcode.InvalidArgument)
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[0].Name), errcode.OK)
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[4].Name), errcode.OK)
	})
}

func TestDrainedNodeHoldsADeadNodesReplicasUntilAnotherJoins(t *testing.T) {
	runModelCluster(t, 4, 8, func(c *modelCluster) {
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[0].Name), errcode.OK)
		time.Sleep(20 * time.Second)
		c.stopNode(1)
		if time.Sleep(testReplacementDelay / 2); len(c.listShards(0)) > 0 {
			c.t.Fatalf("the drained node has shards=%v before the replacement delay has passed", c.listShards(0))
		}
		if time.Sleep(testReplacementDelay); len(c.listShards(1)) > 0 {
			c.t.Fatalf("the dead node has shards=%v", c.listShards(1))
		}
		c.startNode(4)
		if time.Sleep(20 * time.Second); len(c.listShards(0)) > 0 {
			c.t.Errorf("the draining node has shards=%v after another node joined", c.listShards(0))
		}
	})
}

func TestSuccessorThatJoinsAtOnceInheritsExactlyTheReplicas(t *testing.T) {
	for _, failedIndex := range []int{0, 3} {
		runModelCluster(t, 6, 24, func(c *modelCluster) {
			expected := c.listShards(failedIndex)
			c.stopNode(failedIndex)
			c.startNode(6)
			if time.Sleep(testReplacementDelay + 20*time.Second); !slices.Equal(c.listShards(6), expected) {
				c.t.Errorf("the successor of node=%d has shards=%v, expected %v", failedIndex, c.listShards(6), expected)
			}
		})
	}
}

func TestNodeHasItsReplicasOnlyAfterTheLastMove(t *testing.T) {
	for _, shardCount := range []int{1, 30} {
		t.Run(fmt.Sprint("shards=", shardCount), func(t *testing.T) {
			runModelCluster(t, 3, shardCount, func(c *modelCluster) {
				c.startNode(3)
				var replicaCounts []int
				for range 600 {
					time.Sleep(50 * time.Millisecond)
					if status := c.getStatus(); len(status.Nodes) > 3 && status.HasItsReplicas(status.Nodes[3]) {
						replicaCounts = append(replicaCounts, status.Nodes[3].ReplicaCount)
					}
				}
				if replicaCounts = slices.Compact(replicaCounts); !slices.Equal(replicaCounts, []int{shardCount / 2}) {
					c.t.Errorf("HasItsReplicas was true with replica_counts=%v, expected only %d", replicaCounts, shardCount/2)
				}
			})
		})
	}
}

func TestRemovalAfterALeaderChangeWaitsForHeartbeats(t *testing.T) {
	runModelCluster(t, 4, 8, func(c *modelCluster) {
		c.requireCode(c.DrainNode(c.t.Context(), c.nodes[0].Name), errcode.OK)
		time.Sleep(20 * time.Second)
		c.service.Restart()
		c.requireCode(c.RemoveNode(c.t.Context(), c.nodes[0].Name), errcode.InvalidArgument)
		c.stopNode(0)
		c.service.Restart()
		c.requireCode(c.RemoveNode(c.t.Context(), c.nodes[0].Name), errcode.OK)
	})
}

// changeLeaders restarts the system shard changeCount times, 12 s apart, and then checks the state of the first node.
func (c *modelCluster) changeLeaders(changeCount int, expected NodeState) {
	c.t.Helper()
	for range changeCount {
		time.Sleep(12 * time.Second)
		c.service.Restart()
	}
	if state := c.getStatus().Nodes[0].State; state != expected {
		c.t.Fatalf("state=%s, expected %s", state, expected)
	}
}

func TestReplacementDelayContinuesAfterLeaderChanges(t *testing.T) {
	runModelCluster(t, 4, 8, func(c *modelCluster) {
		c.stopNode(0)
		c.changeLeaders(4, StateActive)
		c.startNode(0)
		time.Sleep(2 * HeartbeatInterval)
		c.stopNode(0)
		c.changeLeaders(4, StateActive)
		c.changeLeaders(3, StateDead)
	})
}

// checkDeadNodes sleeps for duration, and then compares the indexes of the dead nodes with expected.
func (c *modelCluster) checkDeadNodes(duration time.Duration, expected ...int) {
	c.t.Helper()
	time.Sleep(duration)
	var deadIndexes []int
	for index, node := range c.getStatus().Nodes {
		if node.State == StateDead {
			deadIndexes = append(deadIndexes, index)
		}
	}
	if !slices.Equal(deadIndexes, expected) {
		c.t.Fatalf("dead_indexes=%v, expected %v", deadIndexes, expected)
	}
}

func (c *modelCluster) listCells() (cells []placement.CellID) {
	for _, node := range c.getStatus().Nodes {
		cells = append(cells, node.Cell)
	}
	return cells
}

func TestByDefaultReplicasMoveAfterSecondsAndCellsChangeAfterMinutes(t *testing.T) {
	runModelClusterWithDelay(t, 9, 18, 0, func(c *modelCluster) {
		initialCells := c.listCells()
		stopTime := time.Now()
		c.stopNode(4)
		c.checkDeadNodes(LivenessTimeout) // The last heartbeat can still be in a batch of the uplink, and would lower the age.
		minAge := time.Since(stopTime) - HeartbeatInterval
		age := c.getStatus().Nodes[4].HeartbeatAge
		if age < minAge {
			c.t.Fatalf("heartbeat_age=%v, expected at least %v", age, minAge)
		}
		c.checkDeadNodes(14*time.Second - age)
		c.checkDeadNodes(2*time.Second, 4)
		for range 4 {
			if shards, cells := c.listShards(4), c.listCells(); len(shards) > 0 || !slices.Equal(cells, initialCells) {
				c.t.Fatalf("shards=%v cells=%v, expected no shard and cells=%v", shards, cells, initialCells)
			}
			c.service.Restart()
			time.Sleep(85 * time.Second)
		}
		if cells := c.listCells(); cells[4] != placement.NoCell {
			c.t.Errorf("cells=%v, expected node=4 to have none", cells)
		}
	})
}

func TestAnnouncedShutdownPostponesTheReplacement(t *testing.T) {
	runModelClusterWithDelay(t, 4, 8, 0, func(c *modelCluster) {
		shutDownNode := func() {
			c.requireCode(c.members[0].AnnounceShutdown(c.t.Context()), errcode.OK)
			c.stopNode(0)
			time.Sleep(time.Second)
			c.service.Restart()
			c.checkDeadNodes(110 * time.Second)
		}
		shutDownNode()
		c.checkDeadNodes(15*time.Second, 0)
		c.startNode(0)
		c.checkDeadNodes(2 * time.Second)
		shutDownNode()
		c.startNode(0)
		c.checkDeadNodes(2 * time.Second)
		c.stopNode(0)
		c.checkDeadNodes(17*time.Second, 0)
	})
}

func TestWidespreadOutagePostponesAllReplacements(t *testing.T) {
	runModelClusterWithDelay(t, 9, 18, 0, func(c *modelCluster) {
		zoneIndexes := []int{0, 3, 6}
		stopZone := func() {
			for _, index := range zoneIndexes {
				c.stopNode(index)
				time.Sleep(3 * time.Second)
			}
			c.checkDeadNodes(4 * time.Minute)
		}
		stopZone()
		for _, index := range zoneIndexes {
			c.startNode(index)
			c.checkDeadNodes(10 * time.Second)
		}
		stopZone()
		c.checkDeadNodes(80*time.Second, zoneIndexes...)
	})
}

func TestNodesThatJoinInQuickSuccessionFormOneCell(t *testing.T) {
	for gap := HeartbeatInterval / 2; gap < HeartbeatInterval; gap += HeartbeatInterval / 20 {
		runModelCluster(t, 3, 12, func(c *modelCluster) {
			for index := 3; index < 6; index++ {
				c.startNode(index)
				time.Sleep(gap)
			}
			time.Sleep(5 * time.Second)
			if cells, expected := c.listCells(), []placement.CellID{1, 1, 1, 2, 2, 2}; !slices.Equal(cells, expected) {
				c.t.Errorf("gap=%s: cells=%v, expected %v", gap, cells, expected)
			}
		})
	}
}
