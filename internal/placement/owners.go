package placement

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/model/collection"
)

// maxSpreadOwnerCount is an owner, its standby and one more choice.
const maxSpreadOwnerCount = 3

// assignRanges gives each shard to the query nodes on the machines of its replicas, and spreads the other shards
// over the standalone query nodes.
func (m *Map) assignRanges() {
	colocated := make([]Range, m.GetShardCount())
	for index := range colocated {
		colocated[index].Owners = m.listColocatedOwners(&m.Shards[index+1])
	}
	nodes := m.standaloneNodes
	for _, fallback := range [][]*Member{m.QueryNodes, m.PoolNodes} {
		if len(nodes) == 0 {
			nodes = fallback
		}
	}
	switch isSpread := func(shard Range) bool { return len(shard.Owners) == 0 }; {
	case len(nodes) > 0 && slices.ContainsFunc(colocated, isSpread):
		if m.spreadRanges == nil {
			m.spreadRanges = spreadOverNodes(m.GetFoundingShardCount(), nodes)
		}
		m.Ranges = slices.Clone(m.spreadRanges)
	case m.Slots != nil:
		m.Ranges = make([]Range, m.Slots.GetAllSlots().GetLength())
	default:
		m.Ranges = colocated
		return
	}
	for index := range m.Ranges {
		if shard := colocated[m.GetRangeShard(index)-1]; len(shard.Owners) > 0 {
			m.Ranges[index] = shard
		}
	}
	if m.Slots != nil {
		m.CatalogRanges = colocated[:m.GetFoundingShardCount()]
	}
}

// listColocatedOwners returns nil if standalone nodes should own the shard, because its leader's machine has no query node.
func (m *Map) listColocatedOwners(shard *Shard) []*Member {
	if shard.Leader == nil || (m.queryNodesByMachine[shard.Leader.Machine] == nil && len(m.standaloneNodes) > 0) {
		return nil
	}
	owners := make([]*Member, 0, len(shard.Replicas)+1)
	addOwner := func(replica *Member) {
		if owner := m.queryNodesByMachine[replica.Machine]; owner != nil && !slices.Contains(owners, owner) {
			owners = append(owners, owner)
		}
	}
	addOwner(shard.Leader)
	for _, replica := range shard.Replicas {
		addOwner(replica)
	}
	return owners
}

// spreadOverNodes divides the shards into ranges, and orders the nodes of each range by a hash of their names. So a node
// that restarts gets back the ranges in its disk cache, a node that joins takes only its share, and the ranges of a
// node that leaves go to their standbys.
func spreadOverNodes(shardCount int, nodes []*Member) []Range {
	ranges := make([]Range, collection.CountHashSlots(shardCount))
	seeds := make([]uint64, len(nodes))
	for index, node := range nodes {
		seeds[index] = xxhash.Sum64String(node.Name)
	}
	ownerCount := min(len(nodes), maxSpreadOwnerCount)
	allOwners := make([]*Member, len(ranges)*ownerCount)
	for rangeIndex := range ranges {
		owners := allOwners[rangeIndex*ownerCount:][:ownerCount:ownerCount]
		var scores [maxSpreadOwnerCount]uint64
		for nodeIndex, seed := range seeds {
			node, score := nodes[nodeIndex], computeScore(seed, rangeIndex)
			for rank := 0; rank < ownerCount && score >= scores[ownerCount-1]; rank++ {
				if score >= scores[rank] {
					owners[rank], scores[rank], node, score = node, score, owners[rank], scores[rank]
				}
			}
		}
		ranges[rangeIndex].Owners = owners
	}
	return ranges
}

// computeScore is the SplitMix64 output of a node's seed at position index.
func computeScore(seed uint64, index int) uint64 {
	score := seed + uint64(index)*0x9e3779b97f4a7c15
	score = (score ^ score>>30) * 0xbf58476d1ce4e5b9
	score = (score ^ score>>27) * 0x94d049bb133111eb
	return score ^ score>>31
}
