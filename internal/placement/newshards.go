package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/statemachine"
)

// Process identifies one run of a log node on one disk.
type Process struct{ Incarnation, BootID uint64 }

// Founder is an initial voter of a shard that is added to a running cluster.
type Founder struct {
	Name, Address string
	Process       Process
}

// PlanNewShards returns the cells and the replicas of up to shardCount further shards. Each goes to the cell with the
// fewest shards per node, among those whose nodes are all available. The result is empty without such a cell.
func PlanNewShards(layout *Layout, nodes []NodeObservation, shardCount int) (added []Assignment) {
	replicationFactor := len(layout.Targets[statemachine.SystemShard])
	nodesByCell := map[CellID][]NodeObservation{}
	for _, node := range nodes {
		nodesByCell[layout.NodeCells[node.Name]] = append(nodesByCell[layout.NodeCells[node.Name]], node)
	}
	maps.DeleteFunc(nodesByCell, func(id CellID, members []NodeObservation) bool {
		isUnavailable := func(node NodeObservation) bool { return !node.IsActive || !node.IsLive }
		return id == NoCell || len(members) < replicationFactor || slices.ContainsFunc(members, isUnavailable)
	})
	counts := assignmentCounts{map[CellID]int{}, map[string]int{}, map[string]int{}}
	for shard := 1; shard < len(layout.ShardCells); shard++ {
		counts.addAssignment(Assignment{Cell: layout.ShardCells[shard], Replicas: layout.Targets[shard]})
	}
	for cellIDs := slices.Sorted(maps.Keys(nodesByCell)); len(cellIDs) > 0 && len(added) < shardCount; {
		cell := slices.MinFunc(cellIDs, func(left, right CellID) int {
			return (counts.shards[left]+1)*len(nodesByCell[right]) - (counts.shards[right]+1)*len(nodesByCell[left])
		})
		assignment := Assignment{Cell: cell, Replicas: counts.selectReplicas(nodesByCell[cell], replicationFactor)}
		counts.addAssignment(assignment)
		added = append(added, assignment)
	}
	return added
}

type assignmentCounts struct {
	shards            map[CellID]int
	replicas, leaders map[string]int
}

func (c assignmentCounts) addAssignment(assignment Assignment) {
	c.shards[assignment.Cell]++
	c.leaders[assignment.Replicas[0]]++
	for _, name := range assignment.Replicas {
		c.replicas[name]++
	}
}

// selectReplicas prefers distinct zones, and then the fewest replicas. The node that leads the fewest shards is first.
func (c assignmentCounts) selectReplicas(nodes []NodeObservation, replicationFactor int) (names []string) {
	candidates, zoneCounts := slices.Clone(nodes), map[string]int{}
	for range replicationFactor {
		slices.SortFunc(candidates, func(left, right NodeObservation) int {
			return cmp.Or(zoneCounts[left.Zone]-zoneCounts[right.Zone], c.replicas[left.Name]-c.replicas[right.Name],
				CompareNames(left.Node, right.Node))
		})
		zoneCounts[candidates[0].Zone]++
		names, candidates = append(names, candidates[0].Name), candidates[1:]
	}
	slices.SortStableFunc(names, func(left, right string) int { return c.leaders[left] - c.leaders[right] })
	return names
}
