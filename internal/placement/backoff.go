package placement

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// SlowMargin is the highest delay at which nothing is slow. A node is slow while its delay exceeds slowFactor times the
	// median of its cell's fully loaded nodes, plus this margin. A cell is compared with the other cells in the same way.
	SlowMargin = 20 * time.Millisecond
	slowFactor = 2
	// A node whose delay exceeds that limit severeFactor times loses all of its load at once.
	severeFactor = 3
	// The delay is a median, and misses a node that stalls now and then. So a node is also slow if its share of late barriers,
	// averaged over lateShareTimeConstant, exceeds slowFactor times the lowest in its cell, plus lateShareMargin. A single stall
	// adds at most maxLateShare to the average while it lasts.
	lateShareTimeConstant = 20 * time.Second
	lateShareMargin       = 0.04
	maxLateShare          = 0.25
	// slowConfirmationPeriod keeps a single stall from moving any load.
	slowConfirmationPeriod = 2 * time.Second
	// sheddingPeriod lets the delay show the effect of lowering a node's load, before the node loses more.
	sheddingPeriod = 3 * time.Second
	// The periods of a cell are longer, because its nodes first try to relieve each other, and its shards take time to move.
	cellConfirmationPeriod = 10 * time.Second
	cellSheddingPeriod     = 45 * time.Second
	// recoveryPeriod is how long a node or cell must not have been slow before each step by which it gets load back.
	recoveryPeriod = 10 * time.Second
	// A narrow link or disk looks healthy without load, so load returns only after a hold-down period. That period
	// grows with each relapse.
	minHoldDown     = time.Minute
	minCellHoldDown = 16 * time.Minute
	maxHoldDown     = 64 * time.Minute
	holdDownFactor  = 4
	// A node or cell that is slow again within relapsePeriod after its load has returned has relapsed.
	relapsePeriod = 3 * time.Minute
	// A node that becomes slow within inheritedLoadPeriod after another one shed load has inherited the cause.
	inheritedLoadPeriod = 30 * time.Second
	// A hold-down that began above minSaturatingWriteRate bytes per second ends when the cell's rate has halved, as after an import.
	minSaturatingWriteRate = 32 << 20
	writeRateTimeConstant  = 20 * time.Second

	// minDownSilence distinguishes a node that is down from one whose first heartbeat has yet to reach a new leader.
	minDownSilence = 5 * time.Second
	// maxInheritedShare bounds the shards that relief leaves to one node, relative to an even share. It is that of a cell of three.
	maxInheritedShare = 1.5

	maxBackoffLevel     = 4
	maxCellBackoffLevel = 2
)

// Backoff is the stored record of a log node or a cell that is or was slow.
type Backoff struct {
	// Level is the number of quarters of its load that it has given up.
	Level      int
	ChangeTime statemachine.Time
	HoldDown   time.Duration
	// IsRecovering is set if the last change lowered Level.
	IsRecovering bool
	// WriteRate is the cell's bytes per second when Level last rose.
	WriteRate float64 `cbor:",omitempty"`
}

// GetLoadShare returns the share of load, relative to that of a healthy node or cell.
func (b Backoff) GetLoadShare() float64 { return 1 - float64(b.Level)/maxBackoffLevel }

func (b Backoff) getAge(now statemachine.Time) time.Duration {
	return time.Duration(now - b.ChangeTime)
}

// isOnTrial reports whether load has returned so recently that a relapse would be due to that.
func (b Backoff) isOnTrial(now statemachine.Time) bool {
	return b.IsRecovering && b.getAge(now) < minHoldDown
}

func (b Backoff) raiseLevel(stepCount int, writeRate float64, now statemachine.Time) Backoff {
	if b.IsRecovering {
		b.HoldDown *= holdDownFactor
	}
	return Backoff{
		Level: min(b.Level+stepCount, maxBackoffLevel), ChangeTime: now, HoldDown: min(max(b.HoldDown, minHoldDown), maxHoldDown), WriteRate: writeRate,
	}
}

func (b Backoff) restoreLoad(now statemachine.Time) Backoff {
	b.Level, b.ChangeTime, b.IsRecovering = 0, now, true
	return b
}

// applyWriteRate ends the hold-down if the writes that caused it have ended.
func (b Backoff) applyWriteRate(writeRate float64) Backoff {
	if b.WriteRate > max(minSaturatingWriteRate, 2*writeRate) {
		b.HoldDown = 0
	}
	return b
}

// advanceRecovery returns the successor of b for a node or cell that has not been slow for healthyDuration.
func (b Backoff) advanceRecovery(healthyDuration time.Duration, now statemachine.Time) Backoff {
	switch age := b.getAge(now); {
	case b.Level > 0 && healthyDuration >= recoveryPeriod && age >= recoveryPeriod && (age >= b.HoldDown || b.IsRecovering):
		b.Level, b.ChangeTime, b.IsRecovering = b.Level-1, now, true
	case b.Level == 0 && (age >= relapsePeriod || b.HoldDown == 0 && !b.isOnTrial(now)):
		return Backoff{}
	}
	return b
}

// delayHistory says since when a node or cell has been slow, or not slow.
type delayHistory struct {
	isKnown, isSlow bool
	startTime       statemachine.Time
	// episodeStartTime is when it last became slow after it had not been for recoveryPeriod.
	episodeStartTime statemachine.Time
	// smoothedLateShare starts again when a node has shed load.
	smoothedLateShare float64
}

func (h delayHistory) addObservation(isSlow bool, now statemachine.Time) delayHistory {
	if !h.isKnown || isSlow != h.isSlow {
		if !h.isSlow && time.Duration(now-h.startTime) >= recoveryPeriod {
			h.episodeStartTime = now
		}
		h.isKnown, h.isSlow, h.startTime = true, isSlow, now
	}
	return h
}

// computeDelayLimit returns the delay above which a node or cell is slower than others. It sorts delays, which must not be empty.
func computeDelayLimit(delays []time.Duration) time.Duration {
	slices.Sort(delays)
	return slowFactor*delays[(len(delays)-1)/2] + SlowMargin
}

func (n *draftNode) isFullyLoaded() bool { return n.IsLive && n.backoff.Level == 0 }

func (c *draftCell) exceedsDelayLimit(node *draftNode, factor time.Duration) bool {
	if !node.IsLive || node.Delay <= SlowMargin {
		return false
	}
	var delays []time.Duration
	for _, other := range c.nodes {
		if other != node && other.isFullyLoaded() {
			delays = append(delays, other.Delay)
		}
	}
	return len(delays) > 0 && node.Delay > factor*computeDelayLimit(delays)
}

func (c *draftCell) isOftenLate(node *draftNode) bool {
	return slices.ContainsFunc(c.nodes, func(other *draftNode) bool {
		return other.isFullyLoaded() && node.smoothedLateShare > slowFactor*other.smoothedLateShare+lateShareMargin
	})
}

func (n *draftNode) isCongested() bool {
	return n.Delay > SlowMargin || n.smoothedLateShare > lateShareMargin
}

// isCongested reports whether some requests are slow on a node that has its full load.
func (c *draftCell) isCongested() bool {
	return slices.ContainsFunc(c.nodes, func(node *draftNode) bool { return node.isFullyLoaded() && node.isCongested() })
}

// isSaturated reports whether many are.
func (c *draftCell) isSaturated() bool {
	return slices.ContainsFunc(c.nodes, func(node *draftNode) bool { return node.isFullyLoaded() && node.isSaturated() })
}

func (n *draftNode) isSaturated() bool {
	return n.Delay > SlowMargin || n.smoothedLateShare > maxLateShare/2
}

// canRelieve reports whether another node would answer faster with the load of the slow node. Saturated ones would do so
// only if that is severely slow.
func (c *draftCell) canRelieve(slow *draftNode) bool {
	return c.exceedsDelayLimit(slow, severeFactor) ||
		slices.ContainsFunc(c.nodes, func(node *draftNode) bool { return node != slow && node.isFullyLoaded() && !node.isSaturated() })
}

// getDelay returns the highest delay of the nodes that still have load.
func (c *draftCell) getDelay() (delay time.Duration) {
	for _, node := range c.nodes {
		if node.IsLive && node.backoff.Level < maxBackoffLevel {
			delay = max(delay, node.Delay)
		}
	}
	return delay
}

func (d *draft) updateBackoffs(elapsed time.Duration) {
	newWeight := float64(min(elapsed, time.Second)) / float64(lateShareTimeConstant)
	var cellDelays []time.Duration
	for _, cell := range d.cells {
		d.updateWriteRate(cell, elapsed)
		for _, node := range cell.nodes {
			if node.IsLive {
				previousShare := d.previous.nodeDelays[node.Name].smoothedLateShare
				node.smoothedLateShare = previousShare + newWeight*(min(node.LateShare, maxLateShare)-previousShare)
			}
		}
		for _, node := range cell.nodes {
			d.next.nodeDelays[node.Name] = d.previous.nodeDelays[node.Name].addObservation(cell.exceedsDelayLimit(node, 1) || cell.isOftenLate(node), d.now)
		}
		d.endExcessBackoffs(cell)
		for _, node := range cell.nodes {
			history, previousLevel := d.next.nodeDelays[node.Name], node.backoff.Level
			if d.updateNodeBackoff(cell, node); node.backoff.Level <= previousLevel {
				history.smoothedLateShare = node.smoothedLateShare
			} else {
				history.smoothedLateShare = 0
			}
			d.next.nodeDelays[node.Name] = history
		}
		cellDelays = append(cellDelays, cell.getDelay())
	}
	limit := computeDelayLimit(cellDelays)
	for _, cell := range d.cells {
		d.updateCellBackoff(cell, cell.getDelay() > limit)
	}
}

// updateWriteRate follows an increase at once, and a decrease within writeRateTimeConstant.
func (d *draft) updateWriteRate(cell *draftCell, elapsed time.Duration) {
	for _, node := range cell.nodes {
		if node.IsLive {
			cell.writeRate += node.WriteRate
		}
	}
	previousRate, isKnown := d.previous.writeRates[cell.id]
	if !isKnown { // A new Planner has not heard from every node.
		previousRate = cell.backoff.WriteRate
		for _, node := range cell.nodes {
			previousRate = max(previousRate, node.backoff.WriteRate)
		}
	}
	cell.writeRate = max(cell.writeRate, previousRate*(1-float64(min(elapsed, time.Second))/float64(writeRateTimeConstant)))
	d.next.writeRates[cell.id], cell.backoff = cell.writeRate, cell.backoff.applyWriteRate(cell.writeRate)
	for _, node := range cell.nodes {
		node.backoff = node.backoff.applyWriteRate(cell.writeRate)
	}
}

func (d *draft) updateNodeBackoff(cell *draftCell, node *draftNode) {
	history, backoff := d.next.nodeDelays[node.Name], node.backoff
	switch duration := d.getAge(history.startTime); {
	case !history.isSlow:
		node.backoff = backoff.advanceRecovery(duration, d.now)
	case duration < slowConfirmationPeriod || backoff.Level == maxBackoffLevel || !cell.canRelieve(node):
	case backoff.Level > 0 && backoff.getAge(d.now) < sheddingPeriod:
	case backoff.Level == 0 && !d.reserveSpareCapacity(cell, node, history.episodeStartTime):
		if cell.exceedsDelayLimit(node, severeFactor) {
			d.startEarlyRecoveries(cell)
		}
	case !d.canShedAllLoad(node):
		if stepCount := maxBackoffLevel/2 - backoff.Level; stepCount > 0 {
			node.backoff = backoff.raiseLevel(stepCount, cell.writeRate, d.now)
		}
	case backoff.isOnTrial(d.now):
		node.backoff = backoff.raiseLevel(1, cell.writeRate, d.now)
	case cell.exceedsDelayLimit(node, severeFactor):
		node.backoff = backoff.raiseLevel(maxBackoffLevel, cell.writeRate, d.now)
	default:
		node.backoff = backoff.raiseLevel(2-backoff.Level%2, cell.writeRate, d.now) // to half of its load, or to none
	}
}

// mayBeLive differs from IsLive only after a change of the system shard's leader.
func (n *draftNode) mayBeLive() bool { return n.IsLive || n.Silence < minDownSilence }

func (n *draftNode) mayBeFullyLoaded() bool { return n.mayBeLive() && n.backoff.Level == 0 }

// canSpareNode reports whether the other nodes for which isLoaded is true are a majority of the cell.
func (c *draftCell) canSpareNode(relieved *draftNode, isLoaded func(*draftNode) bool) bool {
	return 2*countMatches(c.nodes, func(node *draftNode) bool { return node != relieved && isLoaded(node) }) > len(c.nodes)
}

// canShardsSpareNode reports whether every shard of relieved has a majority of fully loaded replicas.
func (d *draft) canShardsSpareNode(relieved *draftNode) bool {
	for _, shard := range d.shards {
		if slices.Contains(shard.target, relieved) && 2*countMatches(shard.target, (*draftNode).mayBeFullyLoaded) <= len(shard.target) {
			return false
		}
	}
	return true
}

// canShedAllLoad reports whether the shards of relieved would overload no other node. After two cells have merged, many
// shards have the same three nodes, so a fully loaded majority of the cell does not imply that.
func (d *draft) canShedAllLoad(relieved *draftNode) bool {
	isReceiver := func(node *draftNode) bool {
		return node != relieved && node.mayBeLive() && node.backoff.Level < maxBackoffLevel
	}
	maxShardCount := int(math.Ceil(maxInheritedShare * float64(len(d.shards)-1) / float64(countMatches(d.nodes, func(node *draftNode) bool { return node.cellID != NoCell }))))
	inheritedCounts, otherLeaderCounts := map[*draftNode]int{}, map[*draftNode]int{}
	for _, shard := range d.shards {
		if slices.Contains(shard.target, relieved) && countMatches(shard.target, isReceiver) == 1 {
			inheritedCounts[shard.target[slices.IndexFunc(shard.target, isReceiver)]] += shard.getWeight()
		} else {
			otherLeaderCounts[shard.target[0]] += shard.getWeight()
		}
	}
	for receiver, inheritedCount := range inheritedCounts {
		if inheritedCount > 0 && inheritedCount+otherLeaderCounts[receiver] > maxShardCount {
			return false
		}
	}
	return true
}

// endExcessBackoffs returns their load to the relieved nodes that the cell cannot spare any more, after a node failed or
// changed its cell. The node with the lowest delay is first. A failure counts only if a shard of the relieved node needs that node.
func (d *draft) endExcessBackoffs(cell *draftCell) {
	relieved := slices.DeleteFunc(slices.Clone(cell.nodes), func(node *draftNode) bool { return !node.IsLive || node.backoff.Level == 0 })
	slices.SortStableFunc(relieved, func(left, right *draftNode) int { return cmp.Compare(left.Delay, right.Delay) })
	for _, node := range relieved {
		isLoadedOrDown := func(other *draftNode) bool { return other.backoff.Level == 0 || !other.mayBeLive() }
		canSpareNode := cell.canSpareNode(node, (*draftNode).mayBeFullyLoaded) || cell.canSpareNode(node, isLoadedOrDown) && d.canShardsSpareNode(node)
		if !canSpareNode {
			node.backoff = node.backoff.restoreLoad(d.now)
		} else if node.backoff.Level == maxBackoffLevel && !d.canShedAllLoad(node) {
			node.backoff.Level = maxBackoffLevel / 2
		}
	}
}

// reserveSpareCapacity reports whether a node that has been slow since slowStartTime may shed load. A majority of the
// cell keeps its full share, if necessary by ending the hold-down of a node that has recovered. A node that has relapsed
// is known to look healthy only without load, and keeps its hold-down. So do all if slow has relapsed: the nodes would take turns.
func (d *draft) reserveSpareCapacity(cell *draftCell, slow *draftNode, slowStartTime statemachine.Time) bool {
	if cell.canSpareNode(slow, (*draftNode).isFullyLoaded) {
		return true
	}
	if slow.backoff.HoldDown > 0 {
		return false
	}
	for _, node := range cell.nodes {
		history, backoff := d.next.nodeDelays[node.Name], node.backoff
		hasRelapsed := backoff.HoldDown > minHoldDown && backoff.getAge(d.now) < backoff.HoldDown
		if node.IsLive && backoff.Level > 0 && !hasRelapsed && !history.isSlow && d.getAge(history.startTime) >= recoveryPeriod &&
			backoff.getAge(slowStartTime) >= inheritedLoadPeriod {
			node.backoff = backoff.restoreLoad(d.now)
			return true
		}
	}
	return false
}

// startEarlyRecoveries shortens the hold-downs of a cell to minHoldDown, so that no node idles beside one that has collapsed.
func (d *draft) startEarlyRecoveries(cell *draftCell) {
	for _, node := range cell.nodes {
		backoff := &node.backoff
		if node.IsLive && !d.next.nodeDelays[node.Name].isSlow && backoff.Level > 0 && backoff.getAge(d.now) >= minHoldDown {
			backoff.Level, backoff.ChangeTime, backoff.IsRecovering = backoff.Level-1, d.now, true
		}
	}
}

// updateCellBackoff lowers the capacity of a cell whose nodes cannot relieve each other. Half of the cells keep theirs.
func (d *draft) updateCellBackoff(cell *draftCell, isSlow bool) {
	history := d.previous.cellDelays[cell.id].addObservation(isSlow, d.now)
	d.next.cellDelays[cell.id] = history
	isReduced := func(other *draftCell) bool { return other == cell || other.backoff.Level > 0 }
	switch duration := d.getAge(history.startTime); {
	case !history.isSlow:
		cell.backoff = cell.backoff.advanceRecovery(duration, d.now)
	case duration < cellConfirmationPeriod || cell.backoff.Level == maxCellBackoffLevel:
	case cell.backoff.Level > 0 && cell.backoff.getAge(d.now) < cellSheddingPeriod:
	case 2*countMatches(d.cells, isReduced) <= len(d.cells):
		cell.backoff = cell.backoff.raiseLevel(1, cell.writeRate, d.now)
		cell.backoff.HoldDown = max(cell.backoff.HoldDown, minCellHoldDown)
	}
}
