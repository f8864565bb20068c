package membership

import (
	"fmt"
	"slices"
	"testing"
)

func createLogNodes(nodeCount, zoneCount int) []Node {
	var nodes []Node
	for index := range nodeCount {
		node := Node{Name: fmt.Sprintf("log-%02d", index), Role: RoleLog, Address: fmt.Sprintf("log-%02d:1", index)}
		if zoneCount > 0 {
			node.Zone = fmt.Sprintf("zone-%d", index%zoneCount)
		}
		nodes = append(nodes, node)
	}
	return nodes
}

func createCandidates(nodes []Node) []candidateNode {
	var candidates []candidateNode
	for _, node := range nodes {
		candidates = append(candidates, candidateNode{Node: node, isActive: true, isLive: true})
	}
	return candidates
}

func computeTargets(t *testing.T, cluster InitialCluster) [][]string {
	t.Helper()
	cluster, err := cluster.ApplyDefaults()
	if err != nil {
		t.Fatal(err)
	}
	return cluster.ComputePlacement().Targets
}

// convergeTargets plans until nothing changes, and returns the final targets and the number of moved replicas.
func convergeTargets(t *testing.T, candidates []candidateNode, targets [][]string) ([][]string, int) {
	t.Helper()
	moveCount := 0
	for range 1000 {
		next := improveTargets(candidates, targets, slices.Repeat([]bool{true}, len(targets)))
		if slices.EqualFunc(next, targets, slices.Equal) {
			return targets, moveCount
		}
		for shard, target := range next {
			for _, name := range target {
				if !slices.Contains(targets[shard], name) {
					moveCount++
				}
			}
		}
		targets = next
	}
	t.Fatalf("planning does not converge: targets=%v", targets)
	return nil, 0
}

// checkBalance requires distinct zones, and counts that differ by at most 1 (replicas: within a zone).
func checkBalance(t *testing.T, candidates []candidateNode, targets [][]string, maxZonePeerCount int) {
	t.Helper()
	p := newPlanner(candidates, targets)
	for shard, target := range p.targets {
		for _, node := range target {
			if !node.isActive || p.countZonePeers(shard, node, node) > maxZonePeerCount {
				t.Errorf("shard=%d has target=%v with an inactive node or a repeated zone", shard, targets[shard])
			}
		}
		if len(slices.Compact(slices.Sorted(slices.Values(targets[shard])))) != len(target) {
			t.Errorf("shard=%d repeats a node: %v", shard, targets[shard])
		}
	}
	for _, left := range p.nodes {
		for _, right := range p.nodes {
			if right.isActive && (left.leaderCount > right.leaderCount+1 || left.Zone == right.Zone && left.replicaCount > right.replicaCount+1) {
				t.Fatalf("%+v and %+v are unbalanced: targets=%v", *left, *right, targets)
			}
		}
	}
}

func TestInitialPlacementIsBalancedAndStable(t *testing.T) {
	for _, test := range []struct{ nodeCount, zoneCount, shardCount, replicationFactor, maxZonePeerCount int }{
		{1, 0, 4, 1, 0}, {3, 3, 3, 3, 0}, {3, 0, 8, 3, 0}, {5, 0, 5, 3, 0}, {6, 3, 6, 3, 0}, {14, 3, 14, 3, 0},
		{14, 0, 28, 3, 0}, {5, 5, 7, 5, 0}, {9, 3, 18, 5, 1}, {48, 3, 96, 3, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			cluster := InitialCluster{LogNodes: createLogNodes(test.nodeCount, test.zoneCount), ShardCount: test.shardCount, ReplicationFactor: test.replicationFactor}
			targets, candidates := computeTargets(t, cluster), createCandidates(cluster.LogNodes)
			checkBalance(t, candidates, targets, test.maxZonePeerCount)
			if converged, _ := convergeTargets(t, candidates, targets); !slices.EqualFunc(converged, targets, slices.Equal) {
				t.Errorf("the controller changes the initial targets=%v to %v", targets, converged)
			}
			slices.Reverse(cluster.LogNodes)
			if reversed := computeTargets(t, cluster); !slices.EqualFunc(reversed, targets, slices.Equal) {
				t.Errorf("targets depend on the order of LogNodes: %v and %v", targets, reversed)
			}
		})
	}
}

func TestAddedNodesReceiveTheirShareWithFewestMoves(t *testing.T) {
	nodes := createLogNodes(6, 3)
	candidates := createCandidates(nodes)
	targets, moveCount := convergeTargets(t, candidates, computeTargets(t, InitialCluster{LogNodes: nodes[:3], ShardCount: 12}))
	checkBalance(t, candidates, targets, 0)
	if moveCount != 18 {
		t.Errorf("moved %d replicas, expected 18", moveCount)
	}
}

func TestInactiveNodeIsEvacuated(t *testing.T) {
	nodes := createLogNodes(7, 3)
	candidates := createCandidates(nodes)
	candidates[0].isActive = false
	targets, _ := convergeTargets(t, candidates, computeTargets(t, InitialCluster{LogNodes: nodes, ShardCount: 12}))
	checkBalance(t, candidates, targets, 0)
}

func TestBrieflySilentNodeKeepsItsPlacement(t *testing.T) {
	nodes := createLogNodes(5, 0)
	candidates := createCandidates(nodes)
	candidates[1].isLive = false
	initial := computeTargets(t, InitialCluster{LogNodes: nodes, ShardCount: 10})
	if targets, _ := convergeTargets(t, candidates, initial); !slices.EqualFunc(targets, initial, slices.Equal) {
		t.Errorf("targets changed from %v to %v", initial, targets)
	}
}

func TestBalancingWaitsForRunningMoves(t *testing.T) {
	nodes := createLogNodes(6, 0)
	initial := computeTargets(t, InitialCluster{LogNodes: nodes[:3], ShardCount: 6})
	isConverged := []bool{true, false, false, true, true, true, true}
	if targets := improveTargets(createCandidates(nodes), initial, isConverged); !slices.EqualFunc(targets, initial, slices.Equal) {
		t.Errorf("targets changed from %v to %v while %d shards were moving", initial, targets, maxBalancingMoves)
	}
}

func TestInvalidInitialClusterIsRefused(t *testing.T) {
	nodes := createLogNodes(3, 0)
	for name, cluster := range map[string]InitialCluster{
		"no nodes":                {},
		"even replication factor": {LogNodes: nodes, ReplicationFactor: 2},
		"too few nodes":           {LogNodes: nodes, ReplicationFactor: 5},
		"negative shard count":    {LogNodes: nodes, ShardCount: -1},
		"repeated name":           {LogNodes: append(slices.Clone(nodes), Node{Name: nodes[0].Name, Address: "other:1"})},
		"repeated address":        {LogNodes: append(slices.Clone(nodes), Node{Name: "other", Address: nodes[0].Address})},
		"empty address":           {LogNodes: []Node{{Name: "log"}}},
	} {
		if _, err := cluster.ApplyDefaults(); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
