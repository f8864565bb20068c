package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/statemachine"
)

// replicaShareTolerance is the factor by which a cell may exceed computeReplicaShare of the whole cluster. It keeps cells small
// if the zones have unequal sizes.
const replicaShareTolerance = 1.2

// maxInheritedShare is the load of a survivor in a cell of three, relative to an even share.
const maxInheritedShare = 1.5

// cellFormation groups the active nodes into cells. It changes the cell of as few nodes as it can, because such a
// node replaces all of its replicas. Every cell can spread a shard over zones as well as the whole cluster could.
type cellFormation struct {
	replicationFactor, cellSize int
	// maxZoneReplicaCount is the least number of a shard's replicas that some zone must hold.
	maxZoneReplicaCount int
	// maxReplicaShare limits computeReplicaShare of a regrouped cell. A cell of all nodes is within it.
	maxReplicaShare float64
	shards          []*draftShard
	cells           []*draftCell
	// unassigned holds the nodes without a cell.
	unassigned *draftCell
}

// assignSuccessors pairs each node that is down or draining with a new node of its zone, which inherits its cell and its replicas when
// it stops being active. A successor that joined a cell earlier would change the number of cells and their shares of the shards.
func (d *draft) assignSuccessors() {
	predecessors := slices.DeleteFunc(slices.Clone(d.nodes), func(node *draftNode) bool { return node.IsLive && node.IsActive || node.cellID == NoCell })
	var downSuccessors []*draftNode
	for _, node := range d.nodes {
		if !node.IsActive || node.cellID != NoCell || node.replicaCount > 0 || slices.Contains(d.shards[statemachine.SystemShard].target, node) {
			continue
		}
		if !node.mayBeLive() {
			downSuccessors = append(downSuccessors, node)
			continue
		}
		index := slices.IndexFunc(predecessors, func(other *draftNode) bool { return other.Zone == node.Zone && !other.IsActive })
		if index >= 0 && node.IsLive {
			d.replaceNode(predecessors[index], node)
		} else {
			index = slices.IndexFunc(predecessors, func(other *draftNode) bool { return other.Zone == node.Zone && other.IsActive })
			node.isReserved = index >= 0 || node.MayBeSuccessor
		}
		if index >= 0 {
			predecessors = slices.Delete(predecessors, index, index+1)
		}
	}
	// A new node that is down is no growth. It joins a cell only if a cell would otherwise lack a node.
	hasEnoughNodes := countMatches(d.nodes, func(node *draftNode) bool { return node.IsActive && node.cellID != NoCell }) >= d.replicationFactor
	for _, node := range downSuccessors {
		node.isReserved = hasEnoughNodes && !slices.ContainsFunc(predecessors, func(other *draftNode) bool { return other.Zone == node.Zone && !other.IsActive })
	}
}

func (d *draft) replaceNode(predecessor, successor *draftNode) {
	successor.cellID, predecessor.cellID = predecessor.cellID, NoCell
	for _, shard := range d.shards {
		if slices.Contains(shard.target, predecessor) {
			shard.replaceReplica(predecessor, successor)
		}
	}
}

func (n *draftNode) needsCell() bool {
	return n.IsActive && !n.isReserved || n.MayReturn && n.cellID != NoCell
}

func (d *draft) formCells(cellSize int) {
	active := slices.DeleteFunc(slices.Clone(d.nodes), func(node *draftNode) bool { return !node.needsCell() })
	f := cellFormation{replicationFactor: d.replicationFactor, cellSize: max(cellSize, d.replicationFactor), maxZoneReplicaCount: 1, shards: d.shards}
	zoneSizes := map[string]int{}
	for _, node := range active {
		zoneSizes[node.zone]++
	}
	hasEnoughZones := func(cellCount int) bool {
		usableCount := 0
		for _, size := range zoneSizes {
			usableCount += min(size, f.maxZoneReplicaCount*cellCount)
		}
		return usableCount >= f.replicationFactor*cellCount
	}
	for f.maxZoneReplicaCount < f.replicationFactor && !hasEnoughZones(1) {
		f.maxZoneReplicaCount++
	}
	cellCount := max(1, len(active)/f.cellSize)
	for cellCount > 1 && !hasEnoughZones(cellCount) {
		cellCount--
	}
	f.maxReplicaShare = max(maxInheritedShare, replicaShareTolerance*f.computeReplicaShare(active))
	// A split that mergeCell has undone would only exchange nodes between cells.
	previousCount := countCells(active)
	for !f.groupNodes(active, cellCount) || f.mergeOverloadedCells(d.nodes) <= previousCount && cellCount > previousCount {
		cellCount--
	}
	for _, node := range d.nodes {
		if !node.needsCell() {
			d.setCell(node, NoCell)
		}
	}
	d.cells = slices.SortedFunc(slices.Values(f.cells), func(left, right *draftCell) int { return cmp.Compare(left.id, right.id) })
	for _, cell := range d.cells {
		cell.maxZoneReplicaCount = f.maxZoneReplicaCount
		slices.SortFunc(cell.nodes, compareDraftNodes)
		for _, node := range cell.nodes {
			d.setCell(node, cell.id)
		}
	}
}

func (d *draft) setCell(node *draftNode, id CellID) {
	if node.cellID != id {
		node.cellID, d.followsLoad = id, false
	}
}

// groupNodes reports whether it formed cellCount cells. One cell always succeeds.
func (f *cellFormation) groupNodes(active []*draftNode, cellCount int) bool {
	f.keepCells(active, cellCount)
	for _, cell := range f.cells {
		addsZone := func(node *draftNode) bool { return countInZone(cell.nodes, node.zone) < f.maxZoneReplicaCount }
		for cellCount > 1 && f.countUsableNodes(cell) < f.replicationFactor {
			if !f.takeNode(cell, 0, addsZone) {
				return false
			}
		}
	}
	for _, cell := range f.cells {
		for len(cell.nodes) < f.cellSize && f.takeNode(cell, f.cellSize, func(*draftNode) bool { return true }) {
		}
	}
	for _, node := range f.unassigned.nodes {
		// Spare nodes gather in one cell, one per zone, because only a node in every zone adds capacity for replicas.
		// A cell that is about to lose a node comes first.
		isReplaceable := func(other *draftNode) bool { return !other.IsLive && other.Zone == node.Zone }
		cell := slices.MinFunc(f.cells, func(left, right *draftCell) int {
			return cmp.Or(countInZone(left.nodes, node.zone)-countInZone(right.nodes, node.zone),
				countMatches(right.nodes, isReplaceable)-countMatches(left.nodes, isReplaceable), len(right.nodes)-len(left.nodes))
		})
		cell.nodes = append(cell.nodes, node)
	}
	return true
}

func countCells(nodes []*draftNode) int {
	ids := map[CellID]bool{}
	for _, node := range nodes {
		ids[node.cellID] = true
	}
	delete(ids, NoCell)
	return len(ids)
}

// computeReplicaShare returns the most replicas that maxZoneReplicaCount forces on one of nodes, relative to an even share, if they form a cell.
func (f *cellFormation) computeReplicaShare(nodes []*draftNode) (maxShare float64) {
	zoneSizes, spareCount := map[string]int{}, -f.replicationFactor
	for _, node := range nodes {
		if zoneSizes[node.zone]++; zoneSizes[node.zone] <= f.maxZoneReplicaCount {
			spareCount++
		}
	}
	for _, size := range zoneSizes {
		minZoneReplicaCount := min(size, f.maxZoneReplicaCount) - spareCount
		maxShare = max(maxShare, float64(minZoneReplicaCount*len(nodes))/float64(size*f.replicationFactor))
	}
	return maxShare
}

// mergeOverloadedCells returns the number of remaining cells.
func (f *cellFormation) mergeOverloadedCells(nodes []*draftNode) int {
	for cell := f.findOverloadedCell(nodes); cell != nil; cell = f.findOverloadedCell(nodes) {
		f.mergeCell(cell)
	}
	return len(f.cells)
}

// findOverloadedCell returns a cell above maxReplicaShare that has lost one of nodes or received one from another cell, or nil.
func (f *cellFormation) findOverloadedCell(nodes []*draftNode) *draftCell {
	for _, cell := range f.cells {
		hasMoved := func(node *draftNode) bool {
			return node.cellID != NoCell && (node.cellID == cell.id) != slices.Contains(cell.nodes, node)
		}
		if f.computeReplicaShare(cell.nodes) > f.maxReplicaShare && slices.ContainsFunc(nodes, hasMoved) {
			return cell
		}
	}
	return nil
}

// mergeCell adds to cell the nodes of the smallest cell that brings it within maxReplicaShare, or else closest to it.
// The shards of both keep their replicas.
func (f *cellFormation) mergeCell(cell *draftCell) {
	computeMergedShare := func(other *draftCell) float64 {
		return max(f.maxReplicaShare, f.computeReplicaShare(slices.Concat(cell.nodes, other.nodes)))
	}
	isFormerMember := func(node *draftNode) bool { return node.cellID == cell.id }
	other := slices.MinFunc(removeValue(slices.Clone(f.cells), cell), func(left, right *draftCell) int {
		return cmp.Or(cmp.Compare(computeMergedShare(left), computeMergedShare(right)),
			countMatches(right.nodes, isFormerMember)-countMatches(left.nodes, isFormerMember), len(left.nodes)-len(right.nodes))
	})
	cell.nodes, f.cells = append(cell.nodes, other.nodes...), removeValue(f.cells, other)
}

// keepCells keeps the cellCount most complete of the existing cells, and adds empty ones if there are fewer.
func (f *cellFormation) keepCells(active []*draftNode, cellCount int) {
	f.unassigned = &draftCell{}
	cellsByID := map[CellID]*draftCell{NoCell: f.unassigned}
	for _, node := range active {
		if cellsByID[node.cellID] == nil {
			cellsByID[node.cellID] = &draftCell{id: node.cellID}
		}
		cellsByID[node.cellID].nodes = append(cellsByID[node.cellID].nodes, node)
	}
	delete(cellsByID, NoCell)
	f.cells = slices.SortedFunc(maps.Values(cellsByID), func(left, right *draftCell) int {
		return cmp.Or(f.countUsableNodes(right)-f.countUsableNodes(left), len(right.nodes)-len(left.nodes), cmp.Compare(left.id, right.id))
	})
	for id := NoCell + 1; len(f.cells) < cellCount; id++ {
		if cellsByID[id] == nil {
			f.cells = append(f.cells, &draftCell{id: id})
		}
	}
	for _, dissolved := range f.cells[cellCount:] {
		f.unassigned.nodes = append(f.unassigned.nodes, dissolved.nodes...)
	}
	f.cells = f.cells[:cellCount]
}

func countInZone(nodes []*draftNode, zone string) int {
	return countMatches(nodes, func(node *draftNode) bool { return node.zone == zone })
}

// countUsableNodes returns how many replicas of one shard the cell can hold within maxZoneReplicaCount.
func (f *cellFormation) countUsableNodes(cell *draftCell) (usableCount int) {
	for index, node := range cell.nodes {
		if countInZone(cell.nodes[:index], node.zone) < f.maxZoneReplicaCount {
			usableCount++
		}
	}
	return usableCount
}

// countSharedShards returns, by node, the number of its data shards that have a replica in cell. The node can keep those if it joins cell.
func (f *cellFormation) countSharedShards(cell *draftCell) map[*draftNode]int {
	sharedCounts := map[*draftNode]int{}
	for _, shard := range f.shards {
		if slices.ContainsFunc(shard.target, func(node *draftNode) bool { return slices.Contains(cell.nodes, node) }) {
			for _, node := range shard.target {
				sharedCounts[node] += shard.getWeight()
			}
		}
	}
	return sharedCounts
}

// takeNode adds an eligible node to cell: an unassigned one, or else one that a cell of more than minSourceSize nodes
// can spare. It reports whether there was one.
func (f *cellFormation) takeNode(cell *draftCell, minSourceSize int, isEligible func(*draftNode) bool) bool {
	var best *draftNode
	var bestSource *draftCell
	sharedCounts := f.countSharedShards(cell)
	considerNode := func(source *draftCell, node *draftNode) {
		if isEligible(node) && (best == nil ||
			cmp.Or(countInZone(cell.nodes, node.zone)-countInZone(cell.nodes, best.zone), sharedCounts[best]-sharedCounts[node], node.replicaCount-best.replicaCount) < 0) {
			best, bestSource = node, source
		}
	}
	for _, node := range f.unassigned.nodes {
		considerNode(f.unassigned, node)
	}
	for _, source := range f.cells {
		if bestSource == f.unassigned || source == cell || len(source.nodes) <= minSourceSize {
			continue
		}
		hasSpareZone := f.countUsableNodes(source) > f.replicationFactor
		for _, node := range source.nodes {
			if hasSpareZone || countInZone(source.nodes, node.zone) > f.maxZoneReplicaCount {
				considerNode(source, node)
			}
		}
	}
	if best != nil {
		bestSource.nodes, cell.nodes = removeValue(bestSource.nodes, best), append(cell.nodes, best)
	}
	return best != nil
}
