package placement

import (
	"maps"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/statemachine"
)

// Map says where every shard is replicated and which query nodes cache its collections. It is immutable.
// The zero Map is that of a node that has not joined yet.
type Map struct {
	State
	memberIndex
	// Shards is indexed by ShardID.
	Shards []Shard
	// Ranges divides the hashes of collection IDs into ranges of equal width. Each is a founding shard or a hash slot.
	Ranges []Range
	// CatalogRanges has the query nodes beside each founding shard. It is nil while Ranges implies those.
	CatalogRanges []Range
}

// memberIndex holds what depends only on State.Members, so that a change of shards does not compute it again.
type memberIndex struct {
	// The lists are sorted by name. QueryNodes excludes PoolNodes, the query nodes of the pool.
	LogNodes, QueryNodes, PoolNodes, Compactors []*Member

	membersByName, queryNodesByMachine map[string]*Member
	// standaloneNodes are the QueryNodes that share no machine with a log node.
	standaloneNodes []*Member
	// spreadRanges is the result of spreadOverNodes, or nil if no shard has needed it.
	spreadRanges []Range
}

// Shard locates one Raft group.
type Shard struct {
	Cell CellID
	// Replicas holds the desired replicas: the preferred leader, its standby, and the others.
	Replicas []*Member
	// Leader is the last reported leader, or the preferred one before any report.
	Leader *Member
}

// HasReplicaOn reports whether a log node of machine leads the shard or is one of its desired replicas.
func (s *Shard) HasReplicaOn(machine string) bool {
	isOnMachine := func(member *Member) bool { return member != nil && member.Machine == machine }
	return machine != "" && (isOnMachine(s.Leader) || slices.ContainsFunc(s.Replicas, isOnMachine))
}

// Range is a range of the hashes of collection IDs.
type Range struct {
	// Owners holds query nodes: the owner, its standby, and further choices. It is empty if the cluster has none.
	Owners []*Member
}

// NewMap returns the Map of state. It shares what has not changed with previous, which may be nil.
func NewMap(state State, previous *Map) *Map {
	m := &Map{State: state, Shards: make([]Shard, len(state.Assignments))}
	if previous != nil && len(previous.Shards) == len(m.Shards) && maps.Equal(previous.Members, state.Members) {
		m.memberIndex = previous.memberIndex
	} else {
		m.memberIndex = indexMembers(state.Members)
	}
	for id := range m.Shards {
		assignment := state.Assignments[statemachine.ShardID(id)]
		shard := Shard{Cell: assignment.Cell, Leader: m.membersByName[assignment.Leader], Replicas: make([]*Member, 0, len(assignment.Replicas))}
		for _, name := range assignment.Replicas {
			if replica := m.membersByName[name]; replica != nil {
				shard.Replicas = append(shard.Replicas, replica)
			}
		}
		if shard.Leader == nil && len(shard.Replicas) > 0 {
			shard.Leader = shard.Replicas[0]
		}
		m.Shards[id] = shard
	}
	m.assignRanges()
	return m
}

func indexMembers(members map[string]Member) memberIndex {
	index := memberIndex{membersByName: make(map[string]*Member, len(members)), queryNodesByMachine: map[string]*Member{}}
	hasLogNode := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(members)) {
		member := new(members[name])
		index.membersByName[name] = member
		switch {
		case member.Role == RoleLog:
			index.LogNodes, hasLogNode[member.Machine] = append(index.LogNodes, member), member.Machine != ""
		case member.Role == RoleCompactor:
			index.Compactors = append(index.Compactors, member)
		case member.IsPool:
			index.PoolNodes = append(index.PoolNodes, member)
		default:
			index.QueryNodes = append(index.QueryNodes, member)
		}
	}
	for _, member := range index.QueryNodes {
		if hasLogNode[member.Machine] {
			index.queryNodesByMachine[member.Machine] = member
		} else {
			index.standaloneNodes = append(index.standaloneNodes, member)
		}
	}
	return index
}

// GetMember returns nil for a name that is not registered.
func (m *Map) GetMember(name string) *Member { return m.membersByName[name] }

// GetShardCount returns the number of data shards.
func (m *Map) GetShardCount() int { return max(0, len(m.Shards)-1) }

// GetFoundingShardCount returns the number of data shards that hold catalogs.
func (m *Map) GetFoundingShardCount() int { return m.GetShardCount() - m.AddedShardCount }

// SelectShard returns the data shard of a collection. The map must not be zero.
func (m *Map) SelectShard(id collection.ID) statemachine.ShardID {
	slotCount := collection.CountHashSlots(m.GetFoundingShardCount())
	return m.getSlotOwner(id.GetHashSlot(slotCount), slotCount)
}

// GetRangeShard returns the data shard of Ranges[index].
func (m *Map) GetRangeShard(index int) statemachine.ShardID {
	return m.getSlotOwner(collection.HashSlot(index), len(m.Ranges))
}

// getSlotOwner ignores an owner that the map lacks, as it can after an accepted loss.
func (m *Map) getSlotOwner(slot collection.HashSlot, slotCount int) statemachine.ShardID {
	if m.Slots != nil {
		if owner := m.Slots.FindRun(slot).Owner; int(owner) < len(m.Shards) {
			return owner
		}
	}
	return statemachine.ShardID(int(slot)*m.GetFoundingShardCount()/slotCount + 1)
}

// GetRange returns the range that contains the XXH64 hash of a collection ID.
func (m *Map) GetRange(hash uint64) *Range {
	if len(m.Ranges) == 0 {
		return &Range{}
	}
	index, _ := bits.Mul64(hash, uint64(len(m.Ranges)))
	return &m.Ranges[index]
}
