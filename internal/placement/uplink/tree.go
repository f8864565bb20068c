// Package uplink carries the periodic reads of the system shard through a tree of cells, so that no node's connections
// or messages grow with the cluster (journal/decisions/uplink-tree.md).
//
// The leader of a cell's lowest shard aggregates the requests of that cell and of its child cells. Requests are addressed
// to that shard, so elections replace a failed aggregator. The root is the system shard. A parent has a lower shard
// than its children, so nodes with different maps cannot form a cycle.
package uplink

import (
	"cmp"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

// MaxChildCount gives 421 cells two levels below the root.
const MaxChildCount = 20

// tree holds the cells of a map in the order of their lowest shards. The parent of index i is (i-1) / MaxChildCount.
type tree struct {
	source *placement.Map
	cells  []placement.CellID
	shards []statemachine.ShardID
}

// followMap builds the tree again if current is a new map.
func (t *tree) followMap(current *placement.Map) {
	if current == t.source {
		return
	}
	*t = tree{source: current}
	isListed := map[placement.CellID]bool{}
	for shard := range statemachine.ShardID(len(current.Shards)) {
		if cell := current.Shards[shard].Cell; !isListed[cell] {
			isListed[cell], t.cells, t.shards = true, append(t.cells, cell), append(t.shards, shard)
		}
	}
}

// findAggregator returns the shard that takes a node's requests. Nodes outside the cells are spread over all of them.
func (t *tree) findAggregator(node placement.Node) statemachine.ShardID {
	if len(t.shards) == 0 {
		return statemachine.SystemShard
	}
	for _, member := range t.source.LogNodes {
		if member.Name == node.Name || node.Machine != "" && member.Machine == node.Machine {
			if index := slices.Index(t.cells, member.Cell); index >= 0 {
				return t.shards[index]
			}
		}
	}
	return t.shards[xxhash.Sum64String(cmp.Or(node.Machine, node.Name))%uint64(len(t.shards))]
}

// findParent returns the shard to which the leader of shard forwards.
func (t *tree) findParent(shard statemachine.ShardID) statemachine.ShardID {
	if int(shard) >= len(t.source.Shards) {
		return statemachine.SystemShard
	}
	return t.shards[(slices.Index(t.cells, t.source.Shards[shard].Cell)-1)/MaxChildCount]
}
