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

func TestInvalidInitialClusterIsRefused(t *testing.T) {
	nodes := createLogNodes(3, 0)
	for name, cluster := range map[string]InitialCluster{
		"no nodes":                          {},
		"even replication factor":           {LogNodes: nodes, ReplicationFactor: 2},
		"too few nodes":                     {LogNodes: nodes, ReplicationFactor: 5},
		"cell below the replication factor": {LogNodes: nodes, CellSize: 2},
		"negative shard count":              {LogNodes: nodes, ShardCount: -1},
		"repeated name":                     {LogNodes: append(slices.Clone(nodes), Node{Name: nodes[0].Name, Address: "other:1"})},
		"repeated address":                  {LogNodes: append(slices.Clone(nodes), Node{Name: "other", Address: nodes[0].Address})},
		"empty address":                     {LogNodes: []Node{{Name: "log"}}},
	} {
		if _, err := cluster.ApplyDefaults(); err == nil {
			t.Errorf("%s: expected an error", name)
		}
	}
}
