package pool

import (
	"cmp"
	"maps"
	"math"
	"math/bits"
	"slices"

	"github.com/nerola/logvec/internal/model/collection"
)

const (
	// A node gets a whole standby only up to standbyDiskShare of its disk cache, and loses one above maxDiskShare. The
	// rest is for merges, whose inputs stay until the output is downloaded.
	standbyDiskShare, maxDiskShare = 0.85, 0.92
	// A partial standby takes about partialCopyShare of its slice. Without it a failure would fail queries, so a node gets one
	// up to maxDiskShare, and loses it above maxPartialDiskShare.
	partialCopyShare, maxPartialDiskShare = 0.3, 1
	// A node's compactor stores the IDs of a whole collection, and the inputs of its small merges. Where lookupDiskShare of the
	// largest collection exceeds the rest, it lowers both limits.
	lookupDiskShare = 0.03
	// A slice moves for balance if it costs less than moveCostShare as much on another node, and its owner uses
	// at least minBalancedShare of a resource.
	moveCostShare, minBalancedShare = 0.7, 0.05
	// One of nodesPerSlowNode may be relieved, if the others then need at most maxRelievingShare of any resource on average.
	nodesPerSlowNode, maxRelievingShare = 5, 0.65
	// sameZonePenalty is the share of its disk by which a node in the owner's zone must be emptier to become the standby.
	sameZonePenalty = 0.25
	// maxMoveCount bounds the slices that one node loads for moves at a time.
	maxMoveCount = 4
	// A collection halves its slices only if it could grow by joinHeadroom before it doubles them again.
	joinHeadroom = 1.5
)

// Node is a live query node.
type Node struct {
	Name, Zone string
	IsPool     bool
	Report     Report
}

// plannedNode is a Node with the load of the plan so far.
type plannedNode struct {
	*Node
	// isEligible is set for pool nodes, or for all nodes if there are none.
	isEligible bool
	// isRelieved is set for a slow node whose slices move to others. It keeps standbys.
	isRelieved bool
	// usage counts only owned slices, so that standbys never cause a move. diskShare counts all copies.
	usage     usage
	diskShare float64
	// optionalDiskShare is the part of diskShare that making all standbys partial would free.
	optionalDiskShare float64
	moveCount         int
	warmSlices        map[SliceKey]bool
}

type planner struct {
	nodes map[string]*plannedNode
	// eligibleNodes is sorted by name.
	eligibleNodes []*plannedNode
	hasPool       bool
	relievedCount int
	// awaitsRestart is set if a node with a copy is expected to return. Its absence causes an imbalance that is not worth a download.
	awaitsRestart   bool
	restartingNames map[string]bool
}

// PlanAssignments returns the assignments that should change, with nil for a removed one. restartingNames are the
// absent nodes that are expected to return with their disks. It is a pure function.
func PlanAssignments(current Table, nodes []Node, restartingNames map[string]bool) (changes Table) {
	if len(nodes) == 0 {
		return nil
	}
	nodes = slices.SortedFunc(slices.Values(nodes), func(left, right Node) int { return cmp.Compare(left.Name, right.Name) })
	p, next := newPlanner(nodes, restartingNames), make(Table, len(current))
	for id, assignment := range current {
		next[id] = &Assignment{Collection: assignment.Collection, Demand: assignment.Demand, Slices: slices.Clone(assignment.Slices)}
	}
	for _, node := range nodes {
		for _, change := range node.Report.Changes {
			p.applyChange(next, p.nodes[node.Name], change)
		}
	}
	assignments := slices.SortedFunc(maps.Values(next), func(left, right *Assignment) int {
		return slices.Compare(left.Collection.ID[:], right.Collection.ID[:])
	})
	var maxDiskBytes int64
	for _, assignment := range assignments {
		p.chargeAssignment(assignment, 1)
		maxDiskBytes = max(maxDiskBytes, assignment.Demand.DiskBytes)
	}
	for _, node := range p.eligibleNodes {
		node.diskShare += max(0, lookupDiskShare*computeUsage(&Demand{DiskBytes: maxDiskBytes}, 1, node.Report.Capacity)[diskResource]-(1-maxDiskShare))
	}
	p.relieveSlowNodes()
	// A node that returns without slices would attract any, so it first gets those that it has on its disk.
	for _, assignment := range assignments {
		p.resizeAssignment(assignment)
		p.planSlices(assignment, p.repairSlice, p.exchangeRoles)
	}
	for _, assignment := range assignments {
		p.planSlices(assignment, p.improveSlice)
	}
	for id, assignment := range current {
		if planned := next[id]; assignment.IsEqual(planned) {
			delete(next, id)
		} else {
			next[id] = planned
		}
	}
	return next
}

// relieveSlowNodes starts no relief if many are slow, because the cause is then the load, or if the others lack room. It then
// continues that of the nodes without slices, whose low usage would attract some.
func (p *planner) relieveSlowNodes() {
	var slowNodes []*plannedNode
	var total usage
	for _, node := range p.eligibleNodes {
		if total = total.addScaled(node.usage, 1); node.Report.IsSlow {
			slowNodes = append(slowNodes, node)
		}
	}
	canRelieve := func(slowCount int) bool {
		return slowCount*nodesPerSlowNode <= len(p.eligibleNodes) && total.getMaximum() <= maxRelievingShare*float64(len(p.eligibleNodes)-slowCount)
	}
	if !canRelieve(len(slowNodes)) {
		slowNodes = slices.DeleteFunc(slowNodes, func(node *plannedNode) bool { return node.usage != usage{} })
	}
	if canRelieve(len(slowNodes)) {
		p.relievedCount = len(slowNodes)
		for _, node := range slowNodes {
			node.isRelieved = true
		}
	}
}

// planSlices runs steps on each slice, while it is not charged to any node.
func (p *planner) planSlices(assignment *Assignment, steps ...func(assignment *Assignment, index int)) {
	// In this order the first slice, and so the coordinator, is the last to move.
	for index := range slices.Backward(assignment.Slices) {
		p.chargeSlice(assignment, index, -1)
		for _, step := range steps {
			step(assignment, index)
		}
		p.chargeSlice(assignment, index, 1)
	}
}

// ApplyChanges returns the table after a result of PlanAssignments.
func (t Table) ApplyChanges(changes Table) Table {
	next := make(Table, len(t))
	maps.Copy(next, t)
	maps.Copy(next, changes)
	maps.DeleteFunc(next, func(_ collection.ID, assignment *Assignment) bool { return assignment == nil })
	return next
}

func newPlanner(nodes []Node, restartingNames map[string]bool) *planner {
	p := &planner{
		nodes: map[string]*plannedNode{}, restartingNames: restartingNames,
		hasPool: slices.ContainsFunc(nodes, func(node Node) bool { return node.IsPool }),
	}
	for index := range nodes {
		node := &plannedNode{Node: &nodes[index], isEligible: nodes[index].IsPool == p.hasPool, warmSlices: map[SliceKey]bool{}}
		for _, key := range node.Report.WarmSlices {
			node.warmSlices[key] = true
		}
		if p.nodes[node.Name] = node; node.isEligible {
			p.eligibleNodes = append(p.eligibleNodes, node)
		}
	}
	return p
}

// applyChange leaves a new collection on its reporter if it is warm there, so that it moves without a cold query.
func (p *planner) applyChange(table Table, reporter *plannedNode, change Change) {
	assignment, isAssigned := table[change.Collection.ID]
	isPartitioned := change.Demand.PartitionBits > 0
	switch {
	case !isAssigned && !change.IsDeleted && (isPartitioned || (p.hasPool && change.Demand.RowCount >= MinRowCount)):
		var slice Slice
		if reporter.warmSlices[SliceKey{ID: change.Collection.ID}] {
			slice.Owner = reporter.Name
		}
		table[change.Collection.ID] = &Assignment{Collection: change.Collection, Demand: change.Demand, Slices: []Slice{slice}}
	case !isAssigned, !change.IsDeleted && change.Demand.PartitionBits < assignment.Demand.PartitionBits:
	case change.IsDeleted || (!isPartitioned && change.Demand.RowCount < MinRowCount/2):
		delete(table, change.Collection.ID)
	default:
		assignment.Demand = change.Demand
	}
}

func (p *planner) chargeAssignment(assignment *Assignment, sign int) {
	for index := range assignment.Slices {
		p.chargeSlice(assignment, index, sign)
	}
}

// GetFutureOwner returns the owner once a running move has ended.
func (s Slice) GetFutureOwner() string {
	if s.IsMoving {
		return s.Standby
	}
	return s.Owner
}

// chargeSlice adds a slice to the load of its nodes, or removes it if sign is -1.
func (p *planner) chargeSlice(assignment *Assignment, index, sign int) {
	slice := assignment.Slices[index]
	for _, name := range [...]string{slice.Owner, slice.Standby} {
		if node := p.nodes[name]; node != nil {
			sliceUsage := node.computeSliceUsage(assignment)
			diskShare := float64(sign) * sliceUsage[diskResource]
			if slice.HasPartialCopyOn(name) {
				diskShare *= partialCopyShare
			} else if name == slice.Standby && !slice.IsMoving {
				node.optionalDiskShare += (1 - partialCopyShare) * diskShare
			}
			if node.diskShare += diskShare; name == slice.GetFutureOwner() {
				node.usage = node.usage.addScaled(sliceUsage, float64(sign))
			}
			if slice.IsMoving && name == slice.Standby {
				node.moveCount += sign
			}
		}
	}
}

func (n *plannedNode) computeSliceUsage(assignment *Assignment) usage {
	return computeUsage(&assignment.Demand, len(assignment.Slices), n.Report.Capacity)
}

func (n *plannedNode) hasDiskSpace(assignment *Assignment, share float64) bool {
	return n.diskShare+n.computeSliceUsage(assignment)[diskResource] <= share
}

// canHoldPartialCopy disregards the space of whole standbys beyond their indexes, which later plans take from them.
func (p *planner) canHoldPartialCopy(node *plannedNode, assignment *Assignment, share float64) bool {
	return node.diskShare-node.optionalDiskShare+partialCopyShare*node.computeSliceUsage(assignment)[diskResource] <= share
}

// computeMeanNodeNeed returns how many eligible nodes of average capacity the collection needs.
func (p *planner) computeMeanNodeNeed(assignment *Assignment) (nodeNeed float64) {
	// A bulk load leaves half of a large pool to its standbys and its compactors, which need as much bandwidth as its owners.
	demand, maxLoadingCount := assignment.Demand, max(4, 1<<bits.Len(uint(len(p.eligibleNodes)))/4)
	demand.WriteRate = min(demand.WriteRate, (float64(maxLoadingCount)-0.5)*maxSliceShare*maxWriteRate)
	for _, node := range p.eligibleNodes {
		nodeNeed += computeNodeNeed(&demand, node.Report.Capacity) / float64(len(p.eligibleNodes))
	}
	return nodeNeed
}

func (p *planner) shouldJoinSlices(assignment *Assignment) bool {
	if len(assignment.Slices) == 1 {
		return false
	}
	return computeSliceCount(joinHeadroom*p.computeMeanNodeNeed(assignment), len(p.eligibleNodes)) < len(assignment.Slices)
}

// resizeAssignment divides or joins slices. No row changes its owner: moves precede a join, and follow a division.
func (p *planner) resizeAssignment(assignment *Assignment) {
	if slices.ContainsFunc(assignment.Slices, func(slice Slice) bool { return p.restartingNames[slice.Owner] || p.restartingNames[slice.Standby] }) {
		return
	}
	p.chargeAssignment(assignment, -1)
	defer p.chargeAssignment(assignment, 1)
	var resized []Slice
	if count := min(computeSliceCount(p.computeMeanNodeNeed(assignment), len(p.eligibleNodes)), 1<<assignment.Demand.PartitionBits); count > len(assignment.Slices) {
		for _, slice := range assignment.Slices {
			slice.IsMoving = false
			resized = append(resized, slices.Repeat([]Slice{slice}, count/len(assignment.Slices))...)
		}
		assignment.Slices = resized
	} else if p.shouldJoinSlices(assignment) {
		for pair := range slices.Chunk(assignment.Slices, 2) {
			if pair[0].Owner != pair[1].Owner {
				return
			}
			resized = append(resized, pair[0])
		}
		assignment.Slices = resized
	}
}

// repairSlice ends a finished move, and replaces absent nodes.
func (p *planner) repairSlice(assignment *Assignment, index int) {
	slice, key := &assignment.Slices[index], assignment.GetSliceKey(index)
	owner, standby := p.nodes[slice.Owner], p.nodes[slice.Standby]
	canFinishMove := slice.IsMoving && owner != nil && (owner.isEligible || p.isWarmAfterMoves(assignment))
	switch {
	case standby != nil && (owner == nil || (standby.warmSlices[key] && !slice.IsPartial && (canFinishMove || !owner.warmSlices[key]))):
		*slice = Slice{Owner: slice.Standby, Standby: slice.Owner}
	case owner == nil && !p.restartingNames[slice.Owner]:
		*slice = Slice{Owner: p.selectOwner(assignment, index, p.eligibleNodes).Name, Standby: slice.Standby, IsPartial: slice.IsPartial}
	}
	switch standby = p.nodes[slice.Standby]; {
	case standby == nil && p.restartingNames[slice.Standby]:
		slice.IsMoving, p.awaitsRestart = false, true
	case standby == nil || !standby.isEligible:
		*slice = Slice{Owner: slice.Owner}
	case slice.IsMoving:
	case standby.hasDiskSpace(assignment, standbyDiskShare) || !slice.IsPartial && standby.hasDiskSpace(assignment, maxDiskShare):
		slice.IsPartial = false
	case p.canHoldPartialCopy(standby, assignment, maxPartialDiskShare):
		slice.IsPartial = true
	default:
		*slice = Slice{Owner: slice.Owner}
	}
}

// isWarmAfterMoves reports whether every moving slice is warm on its target. A collection enters the pool in one step,
// because its previous owner may have no partitions in memory, only the unpartitioned view.
func (p *planner) isWarmAfterMoves(assignment *Assignment) bool {
	for index, slice := range assignment.Slices {
		if node := p.nodes[slice.GetFutureOwner()]; slice.IsMoving && node != nil && !node.warmSlices[assignment.GetSliceKey(index)] {
			return false
		}
	}
	return true
}

// exchangeRoles starts a move to a whole standby that would be a better owner. That needs no download.
func (p *planner) exchangeRoles(assignment *Assignment, index int) {
	slice, demand := &assignment.Slices[index], &assignment.Demand
	owner, standby := p.nodes[slice.Owner], p.nodes[slice.Standby]
	if owner == nil || standby == nil || slice.IsMoving || slice.IsPartial || demand.IsSplitting || demand.IsLoading() || standby.moveCount >= maxMoveCount {
		return
	}
	slice.IsMoving = p.selectOwner(assignment, index, []*plannedNode{owner, standby}) == standby
}

// improveSlice starts a move to a better owner, or selects the standby.
func (p *planner) improveSlice(assignment *Assignment, index int) {
	slice := &assignment.Slices[index]
	// A new owner would have to catch up with a bulk load over one link. The split follows within seconds.
	if owner := p.nodes[slice.Owner]; owner != nil && assignment.Demand.PartitionBits == 0 && assignment.Demand.IsLoading() {
		if slice.IsMoving = false; !owner.isEligible {
			slice.Standby, slice.IsPartial = "", false
		}
		return
	}
	// While its standby restarts, a move would drop a copy that is about to return.
	if p.nodes[slice.Owner] == nil || slice.IsMoving || assignment.Demand.IsSplitting || p.restartingNames[slice.Standby] {
		return
	}
	mayMove := !p.awaitsRestart || !p.nodes[slice.Owner].isEligible || assignment.Demand.IsLoading()
	if target := p.selectOwner(assignment, index, p.eligibleNodes); target.Name != slice.Owner && mayMove {
		if target.moveCount < maxMoveCount {
			*slice = Slice{Owner: slice.Owner, Standby: target.Name, IsMoving: true}
		}
	} else if standby := p.selectStandby(assignment, index); standby != nil && standby.Name != slice.Standby {
		slice.Standby, slice.IsPartial = standby.Name, !standby.hasDiskSpace(assignment, standbyDiskShare)
	}
}

// selectOwner returns the best owner of a slice that is not charged to any node. It prefers the nodes that have its data.
func (p *planner) selectOwner(assignment *Assignment, index int, candidates []*plannedNode) *plannedNode {
	slice, isJoining := assignment.Slices[index], p.shouldJoinSlices(assignment)
	if first := p.nodes[assignment.Slices[index&^1].GetFutureOwner()]; isJoining && first != nil && first.isEligible && !first.isRelieved {
		return first
	}
	// A query is as slow as its busiest node, so no node owns more than an even share of a collection.
	ownerCount := len(p.eligibleNodes) - p.relievedCount
	ownedCounts, maxOwnedCount := map[string]int{}, (len(assignment.Slices)+ownerCount-1)/ownerCount
	for otherIndex, other := range assignment.Slices {
		if otherIndex != index {
			ownedCounts[other.GetFutureOwner()]++
		}
	}
	return findCheapestNode(candidates, func(node *plannedNode) float64 {
		cost := node.usage.computeCost(node.computeSliceUsage(assignment))
		switch {
		case node.isRelieved:
			return math.MaxFloat64
		case ownedCounts[node.Name] >= maxOwnedCount:
			return math.Inf(1)
		case node.Name == slice.Owner && node.usage.getMaximum() < minBalancedShare:
			return -1
		case node.Name == slice.Owner:
			return cost * moveCostShare
		case node.Name == slice.Standby && !slice.IsPartial:
			return cost * math.Sqrt(moveCostShare)
		}
		return cost
	})
}

// selectStandby returns a node with room and with the fewest copies of the collection, so that the downloads of a bulk
// load and the scans after a failure spread. Among those it prefers the present standby, and then another zone and an
// empty disk. A node with room for a whole copy precedes all others. It returns nil if no node has room.
func (p *planner) selectStandby(assignment *Assignment, index int) *plannedNode {
	slice, copyCounts := assignment.Slices[index], map[string]float64{}
	for otherIndex, other := range assignment.Slices {
		if otherIndex != index {
			copyCounts[other.Owner]++
			copyCounts[other.Standby]++
		}
	}
	return findCheapestNode(p.eligibleNodes, func(node *plannedNode) float64 {
		cost, isPartial := 2*copyCounts[node.Name], !node.hasDiskSpace(assignment, standbyDiskShare)
		if node.Name == slice.Standby {
			isPartial = slice.IsPartial
		}
		if isPartial {
			cost += 4 * float64(len(assignment.Slices))
		}
		switch {
		case node.Name == slice.Standby:
			return cost - sameZonePenalty
		case node.Name == slice.Owner || isPartial && !p.canHoldPartialCopy(node, assignment, maxDiskShare):
			return math.Inf(1)
		case node.Zone == p.nodes[slice.Owner].Zone:
			cost += sameZonePenalty
		}
		return cost + node.diskShare
	})
}

// findCheapestNode returns nil if the cost of every candidate is infinite.
func findCheapestNode(candidates []*plannedNode, computeCost func(*plannedNode) float64) (cheapest *plannedNode) {
	minCost := math.Inf(1)
	for _, node := range candidates {
		if cost := computeCost(node); cost < minCost {
			cheapest, minCost = node, cost
		}
	}
	return cheapest
}
