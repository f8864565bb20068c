package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// A handover moves a shard's leadership, and with it the shard's views and routes. The successor first becomes the
// standby, which keeps copies of the busy views, and is preferred as leader only if the reason outlasts warmUpPeriod.
// The leader then lets it load the shard's other recent views, and transfers the leadership (package handover).

const (
	// warmUpPeriod exceeds the interval at which an owner tells its standby about each busy view.
	warmUpPeriod = 3 * time.Second
	// maxHandoverCount bounds the shards for which one node warms up, and so the rate of its cold loads.
	maxHandoverCount = 2
	// minLeadershipPeriod separates two handovers of one shard for balance.
	minLeadershipPeriod = 30 * time.Second
	// transferTimeout is how long a planned leader stays preferred without leading. It exceeds the loads of its views.
	transferTimeout = 20 * time.Second
	// rateTimeConstant smooths request rates over the bursts of single collections.
	rateTimeConstant = 3 * time.Second
	// idleNodeLoad is the load, in requests per second, of a node's even share of idle shards. It balances the counts of
	// leaders, and so the disk caches, while rates are too low to matter.
	idleNodeLoad = 1000
	// replicaCostShare is the load of replicating a request, relative to what leading adds. It is estimated from their bytes.
	replicaCostShare = 0.25
	// A handover for balance must lower the higher of two nodes' loads by a margin: imbalanceTolerance times the cell's
	// mean request rate per node, and at least minRateMargin if the cell has that many requests per second.
	imbalanceTolerance = 0.2
	minRateMargin      = 300
	// uncongestedMarginFactor widens that margin for a leader whose requests are fast, because a handover causes cold loads.
	uncongestedMarginFactor = 4
	// unevenMarginFactor narrows it for a handover that evens out the counts of leaderships. Noise cannot undo that.
	unevenMarginFactor = 0.25
	loadRoundingError  = 1e-6
)

// shardHistory is what a Planner remembers of one shard.
type shardHistory struct {
	smoothedRate float64
	// successor is the node that has been warming up since warmUpStartTime, or empty.
	successor       string
	warmUpStartTime statemachine.Time
	// transferEndTime is the end of transferTimeout, or 0 once the preferred leader leads.
	transferEndTime statemachine.Time
	// previousLeader was preferred before the present one.
	previousLeader string
	// lastLeader is the last one that was observed.
	lastLeader string
	// substitute holds the replica of evacuatedNode, which gets it back if it returns: its disk has most of the shard.
	evacuatedNode, substitute string
	// nextHandoverTime is the earliest time of a handover for balance, and nextMoveTime that of a move to another cell.
	nextHandoverTime, nextMoveTime statemachine.Time
}

// recordRates returns the weight of observed in each average.
func (p *Planner) recordRates(observed *Observation) (newWeight float64) {
	newWeight = 1 - math.Exp(-float64(max(0, observed.Time-p.previousTime))/float64(rateTimeConstant))
	if len(p.shardHistories) == 0 {
		newWeight = 1
	}
	addedCount := max(0, len(observed.Shards)-len(p.shardHistories))
	p.shardHistories = append(p.shardHistories, make([]shardHistory, addedCount)...)
	p.previousTime = observed.Time
	for id, shard := range observed.Shards {
		if history := &p.shardHistories[id]; shard.RequestRate != nil {
			history.smoothedRate += newWeight * (*shard.RequestRate - history.smoothedRate)
		}
	}
	return newWeight
}

// leaderBalancer chooses the leaders of one cell's shards.
type leaderBalancer struct {
	cell   *draftCell
	now    statemachine.Time
	margin float64
	// leaderCost is the CPU usage that leading adds to a replica, for each request per second.
	leaderCost float64
	// leaders holds the node that is charged with each shard's load, parallel to cell.shards.
	leaders []*draftNode
}

func newLeaderBalancer(cell *draftCell, now statemachine.Time) *leaderBalancer {
	b := &leaderBalancer{cell: cell, now: now}
	totalRate, nodeCount := 0.0, float64(max(1, len(cell.nodes)))
	for _, shard := range cell.shards {
		weight := float64(shard.getWeight())
		shard.leaderLoad = weight * (shard.smoothedRate + idleNodeLoad*nodeCount/float64(len(cell.shards)))
		totalRate += weight * shard.smoothedRate
		shard.target[0].chargeShard(shard, 1)
		b.leaders = append(b.leaders, shard.target[0])
	}
	cell.chargeExcessReplicas()
	if len(cell.shards) > 0 {
		b.leaderCost = computeRequestCost(cell.nodes) / (1 + replicaCostShare*float64(len(cell.shards[0].target)))
	}
	b.margin = max(imbalanceTolerance*totalRate/nodeCount, min(totalRate, minRateMargin)) + loadRoundingError
	return b
}

// chargeExcessReplicas makes a node lead less if it replicates more than others, as a substitute or the only node of a zone does.
func (c *draftCell) chargeExcessReplicas() {
	rates := make([]float64, len(c.nodes))
	for _, shard := range c.shards {
		for index, node := range c.nodes {
			if slices.Contains(shard.target, node) {
				rates[index] += shard.getWeightedRate()
			}
		}
		for _, node := range shard.target {
			if shard.isSubstitute(node) {
				node.leaderLoad += replicaCostShare * shard.getWeightedRate()
			}
		}
	}
	minRate := math.Inf(1)
	for index, node := range c.nodes {
		if node.IsActive {
			minRate = min(minRate, rates[index])
		}
	}
	for index, node := range c.nodes {
		node.leaderLoad += replicaCostShare * max(0, rates[index]-minRate)
	}
}

func (d *draft) moveLeaders() {
	var balancers []*leaderBalancer
	for _, cell := range d.cells {
		balancers = append(balancers, newLeaderBalancer(cell, d.now))
	}
	for _, b := range balancers {
		b.continueHandovers()
		b.startRequiredHandovers()
		for b.startBalancingHandover() {
		}
		for index, shard := range b.cell.shards {
			b.updateTarget(shard, b.leaders[index])
		}
		b.cell.spreadStandbys((*draftShard).canChangeStandby)
	}
}

func (d *draft) markDeposedNodes() {
	for _, shard := range d.shards {
		if shard.Leader == "" {
			continue
		}
		if preferred := shard.target[0]; preferred.Name == shard.lastLeader && preferred.Name != shard.Leader && !preferred.IsStopping {
			preferred.isDeposed = true
		}
		shard.lastLeader = shard.Leader
	}
}

// adoptElectedLeaders prefers the leader that a shard has got without a plan, unless its rank is worse. The previous one becomes
// the standby. So a node that returns gets its shards as any other node does: caught up, warm, and a few at a time.
func (d *draft) adoptElectedLeaders() {
	for _, shard := range d.shards {
		preferred := shard.target[0]
		index := slices.IndexFunc(shard.target, func(node *draftNode) bool { return node.Name == shard.Leader })
		if index == 0 || !preferred.mayBeLive() || d.now >= shard.transferEndTime {
			shard.transferEndTime = 0
		}
		if index > 0 && shard.transferEndTime == 0 &&
			(!preferred.mayBeLive() || shard.getLeaderRank(shard.target[index]) <= shard.getLeaderRank(preferred)) {
			shard.moveToIndex(shard.target[index], 0)
			shard.previousLeader, shard.successor = preferred.Name, ""
		}
	}
}

// getUtilization returns the node's load with addedLoad.
func (n *draftNode) getUtilization(addedLoad float64) float64 { return n.leaderLoad + addedLoad }

// chargeShard adds the load of shard to the node, or subtracts it if sign is -1.
func (n *draftNode) chargeShard(shard *draftShard, sign int) {
	n.leaderLoad += float64(sign) * shard.leaderLoad
	n.leaderRate += float64(sign) * shard.getWeightedRate()
	n.chargedShardCount += sign * shard.getWeight()
}

// getLeaderRank is 0 for a node that suits the shard as its leader, and otherwise higher for a worse node.
func (s *draftShard) getLeaderRank(node *draftNode) int {
	switch {
	case !node.IsActive, node.IsStopping && s.id != statemachine.SystemShard: // A new planner would interrupt the handovers.
		return 3
	case node.IsSlow && s.hasHealthyMajority():
		return 2
	case node.cellID != s.cellID && !s.isSubstitute(node):
		return 1
	}
	return 0
}

// isSubstitute reports whether node, which has a replica of the shard, holds it for a dead node of the shard's cell.
func (s *draftShard) isSubstitute(node *draftNode) bool {
	return s.hasLostNode && node.cellID != s.cellID
}

// canHandOver reports whether the shard at index has no handover yet, and a running leader.
func (b *leaderBalancer) canHandOver(index int) bool {
	return b.leaders[index] == b.cell.shards[index].target[0] && b.leaders[index].IsLive
}

// canBeLedBy reports whether node may take the shard over. The present leader may always keep it.
func (s *draftShard) canBeLedBy(node *draftNode) bool {
	isCaughtUp := !node.isLagging() && !slices.Contains(s.LaggingVoters, node.Name)
	return node.isAvailable() && s.hasVoter(node) && (isCaughtUp || node.Name == s.Leader)
}

// isHandoverUrgent reports whether warmUpPeriod would cost more than it saves: the preferred leader is slow, carries the load
// of a replica that is down, stops, or lacks the shard on its disk.
func (s *draftShard) isHandoverUrgent() bool {
	hasInheritedLoad := s.getLeaderRank(s.target[0]) == 0 && countMatches(s.target, (*draftNode).mayBeLive) < len(s.target)
	return s.target[0].IsSlow && s.hasHealthyMajority() || hasInheritedLoad || s.target[0].IsStopping || s.isReturning
}

func (s *draftShard) canWarmUpOn(node *draftNode) bool {
	return node.handoverCount < maxHandoverCount || s.isHandoverUrgent()
}

func (b *leaderBalancer) chargeSuccessor(index int, successor *draftNode) {
	b.leaders[index].chargeShard(b.cell.shards[index], -1)
	b.leaders[index] = successor
	successor.chargeShard(b.cell.shards[index], 1)
	successor.handoverCount++
}

// continueHandovers keeps each warm-up that is still useful. Half of the margin suffices for that, so that noise does not restart it.
func (b *leaderBalancer) continueHandovers() {
	for hasChanged := true; hasChanged; { // One handover may depend on another that relieves its successor.
		hasChanged = false
		for index, shard := range b.cell.shards {
			if len(shard.target) < 2 || shard.target[1].Name != shard.successor || !b.canHandOver(index) || !shard.canBeLedBy(shard.target[1]) {
				continue
			}
			leader, successor := shard.target[0], shard.target[1]
			rankGain := shard.getLeaderRank(leader) - shard.getLeaderRank(successor)
			margin := min(b.margin, b.getMargin(leader, successor)) / 2
			if rankGain > 0 || (rankGain == 0 && successor.getUtilization(shard.leaderLoad)+margin < leader.getUtilization(b.sumIncomingLoad(leader))) {
				b.chargeSuccessor(index, successor)
				hasChanged = true
			}
		}
	}
}

// sumIncomingLoad returns the load of the shards for which node warms up and is not charged yet.
func (b *leaderBalancer) sumIncomingLoad(node *draftNode) (load float64) {
	for index, shard := range b.cell.shards {
		if shard.successor == node.Name && b.leaders[index] != node {
			load += shard.leaderLoad
		}
	}
	return load
}

// startRequiredHandovers takes leaderships from nodes that drain, stop, are slow, or belong to another cell.
func (b *leaderBalancer) startRequiredHandovers() {
	for index, shard := range b.cell.shards {
		if !b.canHandOver(index) || shard.getLeaderRank(shard.target[0]) == 0 {
			continue
		}
		if successor := b.selectSuccessor(shard); successor != shard.target[0] && shard.canWarmUpOn(successor) {
			b.chargeSuccessor(index, successor)
		}
	}
}

// selectSuccessor returns the preferred leader of shard if no other replica has a better rank. A slow node also keeps
// a shard that no other can carry.
func (b *leaderBalancer) selectSuccessor(shard *draftShard) *draftNode {
	leader, best := shard.target[0], shard.target[0]
	isOptional := leader.IsActive && !leader.IsStopping && (leader.cellID == shard.cellID || shard.isSubstitute(leader))
	for _, node := range shard.target[1:] {
		if isOptional && node.Name == shard.Leader && shard.getLeaderRank(node) == 0 {
			return node // The slow node has handed over by itself.
		}
		if !shard.canBeLedBy(node) || isOptional && !b.canCarry(node, shard.getWeightedRate()) {
			continue
		}
		order := shard.getLeaderRank(node) - shard.getLeaderRank(best)
		// The standby comes first, and loses only to a node that has less load also with this shard.
		isLessLoaded := best != leader && node.getUtilization(shard.leaderLoad)+loadRoundingError < best.getUtilization(0)
		if order < 0 || order == 0 && isLessLoaded {
			best = node
		}
	}
	return best
}

func (s *draftShard) hasCacheReport() bool {
	return slices.ContainsFunc(s.target, func(node *draftNode) bool { return node.CachedCounts[s.id] > 0 })
}

// isCachedOn reports whether the disk cache of node has nearly as much of the shard as that of any replica. Only servers
// report that. Without a report, the previous leader is the likeliest.
func (s *draftShard) isCachedOn(node *draftNode) bool {
	const minCachedShare = 0.75
	if !s.hasCacheReport() {
		return node.Name == s.previousLeader
	}
	return !slices.ContainsFunc(s.target, func(other *draftNode) bool {
		return float64(node.CachedCounts[s.id]) < minCachedShare*float64(other.CachedCounts[s.id])
	})
}

// handover is a possible change of leader.
type handover struct {
	shardIndex        int
	load              float64
	leader, successor *draftNode
	// coldTierCount is the number of the successor's caches, of memory and disk, that lack the shard.
	coldTierCount int
}

func (b *leaderBalancer) listBalancingHandovers() (handovers []handover) {
	// A restart suspends the handovers that only request rates justify.
	awaitsRestart := slices.ContainsFunc(b.cell.nodes, func(node *draftNode) bool { return node.isRestarting() || node.IsStopping })
	for index, shard := range b.cell.shards {
		if !b.canHandOver(index) || shard.leaderLoad == 0 || shard.HasBulkLoad || shard.getLeaderRank(shard.target[0]) > 0 ||
			b.now < shard.nextHandoverTime {
			continue
		}
		for followerIndex, node := range shard.target[1:] {
			if node.IsStarting || awaitsRestart && !shard.target[0].leadsMoreThan(node) {
				continue
			}
			if shard.canBeLedBy(node) && shard.getLeaderRank(node) == 0 && b.acceptsForBalance(shard, shard.target[0], node) {
				coldTierCount := min(followerIndex, 1)
				if !shard.isCachedOn(node) {
					coldTierCount++
				}
				handovers = append(handovers, handover{index, shard.leaderLoad, shard.target[0], node, coldTierCount})
			}
		}
	}
	return handovers
}

// startBalancingHandover relieves the busiest node that it can, and reports whether there was one.
func (b *leaderBalancer) startBalancingHandover() bool {
	handovers := b.listBalancingHandovers()
	slices.SortStableFunc(handovers, func(left, right handover) int {
		return cmp.Or(cmp.Compare(right.leader.getUtilization(0), left.leader.getUtilization(0)), cmp.Compare(left.getCost(b.margin), right.getCost(b.margin)))
	})
	if index := slices.IndexFunc(handovers, b.isReturn); index >= 0 {
		b.cell.shards[handovers[index].shardIndex].isReturning = true
		b.chargeSuccessor(handovers[index].shardIndex, handovers[index].successor)
		return true
	}
	handovers = slices.DeleteFunc(handovers, func(h handover) bool { return !b.cell.shards[h.shardIndex].canWarmUpOn(h.successor) })
	// relays holds, by node, the handover that leaves its successor with the least load.
	relays := map[*draftNode]handover{}
	for _, h := range handovers {
		if h.successor.getUtilization(h.load)+b.getMargin(h.leader, h.successor) < h.leader.getUtilization(0) {
			b.chargeSuccessor(h.shardIndex, h.successor)
			return true
		}
		if relay, exists := relays[h.leader]; !exists || h.successor.getUtilization(h.load) < relay.successor.getUtilization(relay.load) {
			relays[h.leader] = h
		}
	}
	// Two nodes of one zone share no shard, so load passes between them through a third.
	for _, h := range handovers {
		relay, exists := relays[h.successor]
		if exists && max(h.successor.getUtilization(h.load-relay.load), relay.successor.getUtilization(relay.load))+b.getMargin(h.leader, relay.successor) < h.leader.getUtilization(0) {
			b.startRelay(h, relay, handovers)
			return true
		}
	}
	return false
}

// startRelay starts first and second. If one of handovers skips the node between them and gains half of the margin, it starts only that.
func (b *leaderBalancer) startRelay(first, second handover, handovers []handover) {
	hasDirectHandover := slices.ContainsFunc(handovers, func(h handover) bool { return h.shardIndex == first.shardIndex && h.successor == second.successor })
	if hasDirectHandover && second.successor.getUtilization(first.load)+b.getMargin(first.leader, second.successor)/2 < first.leader.getUtilization(0) {
		b.chargeSuccessor(first.shardIndex, second.successor)
		return
	}
	b.chargeSuccessor(second.shardIndex, second.successor)
	b.chargeSuccessor(first.shardIndex, first.successor)
}

// isReturn reports whether h evens out the counts with a shard that only the successor has on its disk. That needs no gain of load,
// but its loss must stay below half of the margin of the opposite handover.
func (b *leaderBalancer) isReturn(h handover) bool {
	shard := b.cell.shards[h.shardIndex]
	return h.leader.leadsMoreThan(h.successor) && shard.hasCacheReport() && shard.isCachedOn(h.successor) && !shard.isCachedOn(h.leader) &&
		h.successor.getUtilization(h.load) < h.leader.getUtilization(b.getMargin(h.successor, h.leader)/2)
}

// leadsMoreThan reports whether a handover to other would even out their counts of leaderships.
func (n *draftNode) leadsMoreThan(other *draftNode) bool {
	return n.chargedShardCount > other.chargedShardCount+1
}

func (b *leaderBalancer) getMargin(leader, successor *draftNode) float64 {
	if leader.leadsMoreThan(successor) {
		return unevenMarginFactor * b.margin
	}
	if leader.isCongested {
		return b.margin
	}
	return uncongestedMarginFactor * b.margin
}

// getCost returns the higher utilization of both nodes after the handover, plus a penalty if the successor is cold.
func (h handover) getCost(margin float64) float64 {
	return max(h.leader.getUtilization(-h.load), h.successor.getUtilization(h.load)) + float64(h.coldTierCount)*max(margin/2, h.load/4)
}

// updateTarget orders the replicas of a shard whose load is charged to leader.
func (b *leaderBalancer) updateTarget(shard *draftShard, leader *draftNode) {
	previous := shard.target[0]
	if leader != previous && previous.IsLive {
		if shard.successor != leader.Name {
			shard.successor, shard.warmUpStartTime = leader.Name, b.now
		}
		if time.Duration(b.now-shard.warmUpStartTime) < warmUpPeriod && !shard.isHandoverUrgent() {
			shard.moveToIndex(leader, 1)
			return
		}
		if shard.getLeaderRank(previous) == 0 {
			shard.nextHandoverTime = b.now + statemachine.Time(minLeadershipPeriod)
		}
		shard.moveToIndex(leader, 0)
		shard.previousLeader, shard.transferEndTime = previous.Name, b.now+statemachine.Time(transferTimeout)
	}
	shard.successor = ""
}

func (s *draftShard) moveToIndex(node *draftNode, index int) {
	s.target = slices.Insert(removeValue(s.target, node), index, node)
}

// placeInitialLeaders evens out the leaders, and then the standbys of each leader's shards.
func (c *draftCell) placeInitialLeaders() {
	leaderCounts := map[*draftNode]int{}
	for _, shard := range c.shards {
		leader := slices.MinFunc(shard.target, func(left, right *draftNode) int { return leaderCounts[left] - leaderCounts[right] })
		shard.moveToIndex(leader, 0)
		leaderCounts[leader] += shard.getWeight()
	}
	for b := newLeaderBalancer(c, 0); b.startBalancingHandover(); {
		for index, shard := range c.shards {
			shard.moveToIndex(b.leaders[index], 0)
			b.leaders[index].handoverCount = 0
		}
	}
	pairCounts := map[[2]*draftNode]int{}
	for _, shard := range c.shards {
		if leader := shard.target[0]; len(shard.target) > 1 {
			standby := slices.MinFunc(shard.target[1:], func(left, right *draftNode) int {
				return pairCounts[[2]*draftNode{leader, left}] - pairCounts[[2]*draftNode{leader, right}]
			})
			shard.moveToIndex(standby, 1)
			pairCounts[[2]*draftNode{leader, standby}] += shard.getWeight()
		}
	}
	for c.spreadStandbys(func(*draftShard) bool { return true }) {
	}
}
