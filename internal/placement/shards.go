package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// A shard that changes its cell costs a snapshot per replica and a cold disk cache, so it does so only to end a lasting saturation
// or slow majority.

const (
	// A shard leaves a cell that has been saturated, with a utilization above that of another by cellImbalanceTolerance, for
	// saturationPeriod. That outlasts the cold loads after a failover.
	cellImbalanceTolerance = 0.15
	saturationPeriod       = 45 * time.Second
	// maxTransitCount bounds the shards that are on their way into one cell, and those on their way out of it.
	maxTransitCount = 2
	// minResidencePeriod separates two moves of one shard because of load.
	minResidencePeriod = 30 * time.Minute
	// minBusyUtilization is the requests per second and node below which no imbalance matters.
	minBusyUtilization = 1500
	// minRelativeSpeed bounds the effect of CPU usage that no request causes, such as that of a merge.
	minRelativeSpeed = 0.5
	// saturatedCellSpeed is assumed for a cell whose nodes are all saturated. Weak links or disks cause that at any CPU usage.
	saturatedCellSpeed = 0.75
	// restartPeriod is how long a silent node still counts as capacity, unless its cell is saturated.
	restartPeriod = time.Minute
)

// assignShardsToCells gives every shard a cell. After a change of the cells, each gets a number of shards that is proportional to
// its nodes. Request rates then correct that.
func (d *draft) assignShardsToCells() {
	cellsByID := make(map[CellID]*draftCell, len(d.cells))
	for _, cell := range d.cells {
		cellsByID[cell.id] = cell
	}
	receivers := slices.DeleteFunc(slices.Clone(d.cells), func(cell *draftCell) bool {
		return countMatches(cell.nodes, (*draftNode).isAvailable) < len(cell.nodes)
	})
	selectCell := func(shard *draftShard) *draftCell {
		if cell := cellsByID[shard.cellID]; cell != nil {
			return cell
		}
		best := findEmptiestCell(d.cells)
		for _, node := range shard.target {
			if node.cellID != NoCell && shard.countReplicasIn(node.cellID) > shard.countReplicasIn(best.id) {
				best = cellsByID[node.cellID]
			}
		}
		return best
	}
	for _, shard := range d.shards[1:] {
		if shard.getWeight() > 0 {
			selectCell(shard).addShard(shard)
		}
	}
	d.refillEmptyCells(receivers)
	for !d.followsLoad && len(receivers) > 0 && d.balanceShardCounts(findEmptiestCell(receivers)) {
	}
	d.balanceCellLoads(receivers)
	for _, shard := range d.shards {
		if shard.getWeight() == 0 {
			selectCell(shard).addShard(shard)
		}
	}
}

// compareShardCounts compares the shards per node of two cells after the given numbers of shards are added.
func compareShardCounts(left *draftCell, leftAddedCount int, right *draftCell, rightAddedCount int) int {
	return (len(left.shards)+leftAddedCount)*len(right.nodes) - (len(right.shards)+rightAddedCount)*len(left.nodes)
}

func findEmptiestCell(cells []*draftCell) *draftCell {
	return slices.MinFunc(cells, func(left, right *draftCell) int { return compareShardCounts(left, 1, right, 1) })
}

// balanceShardCounts reassigns the shard of the fullest cell that has the fewest replicas to move, and reports whether it did.
func (d *draft) balanceShardCounts(destination *draftCell) bool {
	source := slices.MaxFunc(d.cells, func(left, right *draftCell) int { return compareShardCounts(left, 0, right, 0) })
	if compareShardCounts(source, 0, destination, 1) <= 0 {
		return false
	}
	getAffinity := func(shard *draftShard) int {
		return shard.countReplicasIn(destination.id) - shard.countReplicasIn(source.id)
	}
	source.passShard(slices.MaxFunc(source.shards, func(left, right *draftShard) int { return getAffinity(left) - getAffinity(right) }), destination)
	return true
}

// getUtilization returns the cell's requests per second, with addedRate, for each node that carries a full load.
func (c *draftCell) getUtilization(addedRate float64) float64 {
	return (c.requestRate + addedRate) / c.capacity
}

func (n *draftNode) isRestarting() bool { return !n.IsLive && n.Silence < restartPeriod }

// computeCapacity counts the nodes that can lead. Those of a saturated cell count less if a request costs them more
// than meanCost, the result of computeRequestCost for all nodes.
func (c *draftCell) computeCapacity(meanCost float64) float64 {
	isSaturated := c.isSaturated()
	capacity := float64(max(1, countMatches(c.nodes, func(node *draftNode) bool {
		return !node.IsSlow && (node.IsLive || node.isRestarting() && !isSaturated)
	})))
	relativeSpeed := 1.0
	if countMatches(c.nodes, (*draftNode).isSaturated) == len(c.nodes) {
		relativeSpeed = saturatedCellSpeed
	}
	if cost := computeRequestCost(c.nodes); isSaturated && cost > meanCost {
		relativeSpeed = min(relativeSpeed, max(meanCost/cost, minRelativeSpeed))
	}
	return capacity * relativeSpeed
}

// canCarry reports whether the cell's nodes have the CPU for its shards and for addedRate.
func (c *draftCell) canCarry(addedRate float64) bool {
	return computeRequestCost(c.nodes)*(c.requestRate+addedRate) <= maxCPUUsage*float64(len(c.nodes))
}

func (d *draft) balanceCellLoads(receivers []*draftCell) {
	meanCost := computeRequestCost(d.nodes)
	for _, cell := range d.cells {
		cell.capacity = cell.computeCapacity(meanCost)
	}
	receivers = slices.DeleteFunc(receivers, func(cell *draftCell) bool {
		return slices.ContainsFunc(cell.nodes, func(node *draftNode) bool { return node.isCongested || node.IsSlow })
	})
	if d.relieveSlowCell(receivers); len(receivers) == 0 {
		return
	}
	slices.SortStableFunc(receivers, func(left, right *draftCell) int { return cmp.Compare(left.getUtilization(0), right.getUtilization(0)) })
	minUtilization := receivers[0].getUtilization(0)
	for _, source := range d.cells {
		if !source.isSaturated() || source.getUtilization(0) <= max(minBusyUtilization, (1+cellImbalanceTolerance)*minUtilization) {
			continue
		}
		startTime := cmp.Or(d.previous.imbalanceStartTimes[source.id], d.now)
		if d.next.imbalanceStartTimes[source.id] = startTime; d.getAge(startTime) >= saturationPeriod {
			d.shedShard(source, receivers)
		}
	}
}

// shedShard reassigns one shard of source to the first of receivers that can take it. It chooses the shard that most lowers
// the higher utilization of both cells.
func (d *draft) shedShard(source *draftCell, receivers []*draftCell) {
	isLeaving := func(shard *draftShard) bool { return shard.cellID != source.id && shard.target[0].cellID == source.id }
	index := slices.IndexFunc(receivers, func(cell *draftCell) bool {
		return (1+cellImbalanceTolerance)*cell.getUtilization(0) < source.getUtilization(0) && countMatches(cell.shards, (*draftShard).isInTransit) < maxTransitCount
	})
	// A cell that lacks a node sends snapshots over the links that every commit needs.
	if index < 0 || countMatches(d.shards, isLeaving)+min(1, len(source.nodes)-countMatches(source.nodes, (*draftNode).isAvailable)) >= maxTransitCount {
		return
	}
	var best *draftShard
	destination, bestUtilization := receivers[index], source.getUtilization(0)
	for _, shard := range source.shards {
		utilization := max(source.getUtilization(-shard.smoothedRate), (1+cellImbalanceTolerance/2)*destination.getUtilization(shard.smoothedRate))
		// A nearly idle shard is not worth its move.
		isMovable := 4*shard.smoothedRate*float64(len(source.shards)) > source.requestRate && d.now >= shard.nextMoveTime
		if utilization < bestUtilization && isMovable && destination.canCarry(shard.smoothedRate) {
			best, bestUtilization = shard, utilization
		}
	}
	if best != nil {
		d.moveShardForLoad(best, source, destination)
	}
}

// moveShardForLoad also stops the balancing of shard counts, which would undo the move.
func (d *draft) moveShardForLoad(shard *draftShard, source, destination *draftCell) {
	source.passShard(shard, destination)
	shard.nextMoveTime, d.followsLoad = d.now+statemachine.Time(minResidencePeriod), true
}

func (c *draftCell) addShard(shard *draftShard) {
	c.shards, shard.cellID = append(c.shards, shard), c.id
	c.requestRate += shard.smoothedRate
	shard.hasLostNode = slices.ContainsFunc(c.nodes, func(node *draftNode) bool { return !node.IsActive })
}

func (c *draftCell) passShard(shard *draftShard, destination *draftCell) {
	c.shards = removeValue(c.shards, shard)
	c.requestRate -= shard.smoothedRate
	destination.addShard(shard)
}

func (s *draftShard) countReplicasIn(id CellID) int {
	return countMatches(s.target, func(node *draftNode) bool { return node.cellID == id })
}
