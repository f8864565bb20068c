package placement

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// This file says how much more load a node can carry. Whether it is slow is the node's own report
// (journal/decisions/node-faults.md).

const (
	// A node is saturated above saturatedDelay or maxCPUUsage, and congested until congestionPeriod after that. No plan
	// raises its predicted CPU usage above maxCPUUsage.
	saturatedDelay   = 20 * time.Millisecond
	maxCPUUsage      = 0.85
	congestionPeriod = 10 * time.Second
	// minDownSilence distinguishes a node that is down from one whose first heartbeat has yet to reach a new leader.
	minDownSilence = 5 * time.Second
	// A node may lag in one of maxLaggingDivisor of its shards, as one bulk load makes it do, and still lead the others.
	maxLaggingDivisor = 8
	// A node with recurring faults would lose each returned shard again. After a fault within relapsePeriod of the previous return,
	// the next one waits for minReturnDelay, and then four times as long. Reports within maxFaultGap belong to one fault.
	minReturnDelay, maxReturnDelay = 2 * time.Minute, 8 * time.Minute
	relapsePeriod, maxFaultGap     = 3 * time.Minute, 10 * time.Second
	// noLoadLevel is the Backoff.Level of a slow node.
	noLoadLevel = 4
)

// Backoff is the stored mark of a slow node. Only release 52382ff sets other values than Level = noLoadLevel. Its
// fields remain, so that all replicas store the same state for a plan of that release.
type Backoff struct {
	Level        int
	ChangeTime   statemachine.Time
	HoldDown     time.Duration
	IsRecovering bool
	WriteRate    float64 `cbor:",omitempty"`
}

// nodeHistory is what a Planner remembers of one node.
type nodeHistory struct {
	// smoothedCPUUsage and smoothedLeaderRate lag equally, so they describe the same load also just after a handover.
	smoothedCPUUsage, smoothedLeaderRate float64
	isMeasured                           bool
	congestionEndTime                    statemachine.Time
	// The node gets its load back from returnDelay after lastFaultTime, which is 0 without a fault.
	lastFaultTime statemachine.Time
	returnDelay   time.Duration
}

// recordFault takes each plan in which the node is slow, or has lost a leadership to an election.
func (h *nodeHistory) recordFault(now statemachine.Time) {
	switch age := time.Duration(now - h.lastFaultTime); {
	case h.lastFaultTime == 0 || age > h.returnDelay+relapsePeriod:
		h.returnDelay = 0
	case age > maxFaultGap:
		h.returnDelay = min(max(minReturnDelay, 4*h.returnDelay), maxReturnDelay)
	}
	h.lastFaultTime = now
}

// recordNodeLoads gives the current reports the weight newWeight in the averages.
func (d *draft) recordNodeLoads(newWeight float64) {
	leaderRates := make(map[string]float64, len(d.nodes))
	for _, shard := range d.shards {
		if shard.RequestRate != nil {
			leaderRates[shard.Leader] += shard.getWeightedRate()
		}
	}
	for _, node := range d.nodes {
		history := d.previous.nodes[node.Name]
		if node.IsLive && node.IsSlow || node.isDeposed {
			history.recordFault(d.now)
		}
		if !node.IsLive {
			if history.lastFaultTime != 0 && d.getAge(history.lastFaultTime) <= maxFaultGap { // The outage belongs to that fault.
				history.lastFaultTime = d.now
			}
			d.next.nodes[node.Name] = nodeHistory{lastFaultTime: history.lastFaultTime, returnDelay: history.returnDelay}
			continue
		}
		weight := newWeight
		if !history.isMeasured {
			weight, history.isMeasured = 1, true
		}
		history.smoothedCPUUsage += weight * (node.CPUUsage - history.smoothedCPUUsage)
		history.smoothedLeaderRate += weight * (leaderRates[node.Name] - history.smoothedLeaderRate)
		node.nodeHistory = history
		if node.isSaturated() {
			node.congestionEndTime = d.now + statemachine.Time(congestionPeriod)
		}
		node.isCongested, d.next.nodes[node.Name] = d.now < node.congestionEndTime, node.nodeHistory
	}
}

// mayBeLive differs from IsLive only after a change of the system shard's leader.
func (n *draftNode) mayBeLive() bool { return n.IsLive || n.Silence < minDownSilence }

// isLagging reports whether the node is catching up, which takes the link and the disk that its leaderships would need.
func (n *draftNode) isLagging() bool { return n.laggingCount*maxLaggingDivisor > n.replicaCount }

func (n *draftNode) isHealthy() bool {
	return n.mayBeLive() && !n.IsSlow && !n.IsStarting && !n.IsStopping && !n.isLagging()
}

// isSaturated reports whether load, and no fault, delays the node's requests.
func (n *draftNode) isSaturated() bool {
	return n.IsLive && !n.IsSlow && (n.Delay > saturatedDelay || n.smoothedCPUUsage > maxCPUUsage)
}

func (c *draftCell) isSaturated() bool { return slices.ContainsFunc(c.nodes, (*draftNode).isSaturated) }

// hasHealthyMajority reports whether the shard has a quorum without its slow nodes. Otherwise every request waits for
// one of them, whichever node leads.
func (s *draftShard) hasHealthyMajority() bool {
	return 2*countMatches(s.target, (*draftNode).isHealthy) > len(s.target)
}

// getWeightedRate omits the requests of the system shard.
func (s *draftShard) getWeightedRate() float64 { return float64(s.getWeight()) * s.smoothedRate }

// computeRequestCost returns the CPU usage, summed over nodes, for each request per second that they lead. It is 0 if
// that is unknown. Idle nodes count as idleNodeLoad, so that background work is not charged to a few requests.
func computeRequestCost(nodes []*draftNode) float64 {
	cpuUsage, rate := 0.0, 0.0
	for _, node := range nodes {
		cpuUsage, rate = cpuUsage+node.smoothedCPUUsage, rate+node.smoothedLeaderRate
	}
	return cpuUsage / max(rate, idleNodeLoad)
}

// canCarry reports whether node has the CPU for the shards that it is charged with, and for addedRate.
func (b *leaderBalancer) canCarry(node *draftNode, addedRate float64) bool {
	return node.smoothedCPUUsage+b.leaderCost*(node.leaderRate+addedRate-node.smoothedLeaderRate) <= maxCPUUsage
}

// acceptsForBalance reports whether successor may take shard from leader. A congested node only
// gets its even share of the shards: clients that wait for its answers lower its rates, so it looks underused.
func (b *leaderBalancer) acceptsForBalance(shard *draftShard, leader, successor *draftNode) bool {
	if (successor.isCongested || successor.IsSlow) && successor.chargedShardCount+1 >= leader.chargedShardCount {
		return false
	}
	// A slow node only relieves a healthy one that is overloaded. Two slow ones would pass the cause back and forth.
	evenShardCount := float64(len(b.cell.shards)) / float64(len(b.cell.nodes))
	isOverloaded := leader.isCongested || float64(leader.chargedShardCount) > maxInheritedShare*evenShardCount
	if successor.IsSlow && (leader.IsSlow || !isOverloaded) {
		return false
	}
	if !isOverloaded && time.Duration(b.now-successor.lastFaultTime) < successor.returnDelay {
		return false
	}
	return b.canCarry(successor, shard.getWeightedRate())
}
