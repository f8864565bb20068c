package membership

import (
	"testing"

	"github.com/nerola/logvec/internal/placement"
)

func TestRestartedNodeAwaitsOnlyShardsThatItMayHaveHosted(t *testing.T) {
	status := &Status{}
	cells := map[string]placement.CellID{"a1": 1, "a2": 1, "a3": 1, "b1": 2, "b2": 2, "b3": 2, "drained": placement.NoCell}
	for name, cell := range cells {
		node := NodeStatus{IsLive: name != "a3" && name != "b3"}
		node.Name, node.Cell = name, cell
		status.Nodes = append(status.Nodes, node)
	}
	firstCell, secondCell := []string{"a1", "a2", "a3"}, []string{"b1", "b2", "b3"}
	for _, test := range []struct {
		name, node       string
		cell             placement.CellID
		target, replicas []string
		isExpected       bool
	}{
		{"no leader in its cell", "a1", 1, firstCell, nil, true},
		{"no leader in another cell", "a1", 2, secondCell, nil, false},
		{"no leader, and the node has no cell", "drained", 2, secondCell, nil, true},
		{"dead target in its cell", "a1", 1, firstCell, firstCell[1:], true},
		{"dead target in another cell", "a1", 2, secondCell, secondCell[:2], false},
		{"dead target of a shard that leaves its cell", "a1", 2, secondCell, firstCell[1:], true},
		{"all voters", "drained", 2, secondCell, secondCell, false},
	} {
		shard := ShardStatus{Cell: test.cell, Target: test.target, Replicas: test.replicas}
		if len(test.replicas) > 0 {
			shard.Leader = test.replicas[0]
		}
		if actual := status.MayLackReplica(shard, test.node, false); actual != test.isExpected {
			t.Errorf("%s: may_lack_replica=%t, expected %t", test.name, actual, test.isExpected)
		}
	}
}
