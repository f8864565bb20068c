package routing

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// GetShardOwnership returns a value that changes with the ranges of a shard that this node owns. It is 0 if the node
// has neither a range of the shard nor a slice of one of its large collections, and is not its standby.
func (r *Router) GetShardOwnership(shardID statemachine.ShardID) uint64 {
	if r.config.GetMap == nil {
		return 1
	}
	return r.getTable().shardOwnership[shardID]
}

func (t *routingTable) computeShardOwnership() map[statemachine.ShardID]uint64 {
	ownership := map[statemachine.ShardID]uint64{}
	if t.localName == "" {
		return ownership
	}
	for id, assignment := range t.Collections {
		if slices.ContainsFunc(assignment.Slices, func(slice pool.Slice) bool { return slice.HasCopyOn(t.localName) }) {
			ownership[t.SelectShard(id)] = 1
		}
	}
	for index, assigned := range t.Ranges {
		if assigned.Owners[0].Name == t.localName {
			ownership[t.GetRangeShard(index)] += xxhash.Sum64(wire.AppendUint32(nil, uint32(index)))
		} else if shard := t.GetRangeShard(index); t.isShardStandby(shard) {
			ownership[shard] += xxhash.Sum64(wire.AppendUint32(nil, ^uint32(index)))
		}
	}
	return ownership
}

// isShardStandby reports whether this node's machine has the next leader of shard. A third replica is not, also while that
// machine is down: it would download the shard just when it has the most load.
func (t *routingTable) isShardStandby(shardID statemachine.ShardID) bool {
	machine, shard := t.Members[t.localName].Machine, &t.Shards[shardID]
	index := slices.IndexFunc(shard.Replicas, func(replica *placement.Member) bool { return replica != shard.Leader })
	return machine != "" && index >= 0 && shard.Replicas[index].Machine == machine
}

// HasLocalReplica reports whether this node's machine has a replica of a shard.
func (r *Router) HasLocalReplica(shardID statemachine.ShardID) bool {
	table := r.getTable()
	return int(shardID) < len(table.Shards) && table.Shards[shardID].HasReplicaOn(table.Members[table.localName].Machine)
}

// IsStandby reports whether this node inherits a collection without an assignment from the leader of its shard.
func (r *Router) IsStandby(id collection.ID) bool {
	table := r.getTable()
	return table.localName != "" && len(table.Shards) > 1 && table.Collections[id] == nil && table.isShardStandby(table.SelectShard(id)) &&
		!r.RouteCollection(id).Owner.IsLocal
}
