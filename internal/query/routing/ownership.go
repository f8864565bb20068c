package routing

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

// GetShardOwnership returns a value that changes with the ranges of a shard that this node owns. It is 0 if the node
// has neither a range of the shard nor a slice of one of its large collections.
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
		}
	}
	return ownership
}
