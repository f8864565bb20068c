package placement

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
)

const (
	// A node is slow while its delay exceeds slowFactor times the median of its cell's fully loaded nodes, plus SlowMargin.
	slowFactor = 2
	// SlowMargin is the highest delay at which no node is slow.
	SlowMargin = 20 * time.Millisecond
	// A node whose delay exceeds that limit severeFactor times loses all of its load at once.
	severeFactor = 3
	// slowConfirmationPeriod keeps a single stall from moving any load.
	slowConfirmationPeriod = 2 * time.Second
	// sheddingPeriod lets the delay show the effect of halving a node's load, before the node loses the rest.
	sheddingPeriod = 3 * time.Second
	// recoveryPeriod is how long a node must not have been slow before it gets load back.
	recoveryPeriod = 10 * time.Second
	// halfLoadPeriod is how long a recovering node has half of its share.
	halfLoadPeriod = 30 * time.Second
	// A narrow link or disk looks healthy without load, so load returns only after a hold-down period. That period
	// grows each time that the node is slow again.
	minHoldDown    = time.Minute
	maxHoldDown    = 64 * time.Minute
	holdDownFactor = 4
	// A node that becomes slow within inheritedLoadPeriod after another one shed load has inherited the cause.
	inheritedLoadPeriod = 30 * time.Second

	maxBackoffLevel = 2
)

// Backoff is the stored record of a log node that is or was slow.
type Backoff struct {
	// Level is 0 for a full share of its cell's load, 1 for half of that, and 2 for none.
	Level      int
	ChangeTime statemachine.Time
	HoldDown   time.Duration
	// IsRecovering is set if the last change lowered Level.
	IsRecovering bool
}

// GetLoadShare returns the node's share of leader load, relative to that of a healthy node.
func (b Backoff) GetLoadShare() float64 { return 1 - float64(b.Level)/maxBackoffLevel }

// delayHistory says since when a node has been slow, or not slow.
type delayHistory struct {
	isSlow    bool
	startTime statemachine.Time
	// episodeStartTime is when the node last became slow after it had not been for recoveryPeriod.
	episodeStartTime statemachine.Time
}

// updateBackoffs returns the histories that succeed previous.
func (d *draft) updateBackoffs(previous map[string]delayHistory) map[string]delayHistory {
	histories := make(map[string]delayHistory, len(d.nodes))
	for _, cell := range d.cells {
		for _, node := range cell.nodes {
			history, exists := previous[node.Name]
			if isSlow := cell.exceedsDelayLimit(node, 1); !exists || isSlow != history.isSlow {
				if !history.isSlow && d.getAge(history.startTime) >= recoveryPeriod {
					history.episodeStartTime = d.now
				}
				history.isSlow, history.startTime = isSlow, d.now
			}
			histories[node.Name] = history
		}
		for _, node := range cell.nodes {
			d.updateBackoff(cell, node, histories)
		}
	}
	return histories
}

func (c *draftCell) exceedsDelayLimit(node *draftNode, factor time.Duration) bool {
	if !node.IsLive || node.Delay <= SlowMargin {
		return false
	}
	var delays []time.Duration
	for _, other := range c.nodes {
		if other != node && other.IsLive && other.backoff.Level == 0 {
			delays = append(delays, other.Delay)
		}
	}
	slices.Sort(delays)
	return len(delays) > 0 && node.Delay > factor*(slowFactor*delays[(len(delays)-1)/2]+SlowMargin)
}

func (d *draft) updateBackoff(cell *draftCell, node *draftNode, histories map[string]delayHistory) {
	history, backoff := histories[node.Name], &node.backoff
	duration, backoffAge := d.getAge(history.startTime), d.getAge(backoff.ChangeTime)
	switch {
	case history.isSlow:
		isDue := duration >= slowConfirmationPeriod && backoff.Level < maxBackoffLevel && (backoff.Level == 0 || backoffAge >= sheddingPeriod)
		if isDue && (backoff.Level > 0 || d.reserveSpareCapacity(cell, history.episodeStartTime, histories)) {
			if backoff.IsRecovering {
				backoff.HoldDown *= holdDownFactor
			}
			*backoff = Backoff{Level: backoff.Level + 1, ChangeTime: d.now, HoldDown: min(max(backoff.HoldDown, minHoldDown), maxHoldDown)}
			if cell.exceedsDelayLimit(node, severeFactor) {
				backoff.Level = maxBackoffLevel
			}
		}
	case backoff.Level > 0 && duration >= recoveryPeriod && (backoffAge >= backoff.HoldDown || backoff.IsRecovering && backoffAge >= halfLoadPeriod):
		backoff.Level, backoff.ChangeTime, backoff.IsRecovering = backoff.Level-1, d.now, true
	case backoff.Level == 0 && backoffAge >= maxHoldDown:
		*backoff = Backoff{}
	}
}

// reserveSpareCapacity reports whether a node that has been slow since slowStartTime may shed load. A majority of the
// cell keeps its full share, if necessary by ending the hold-down of a node that has recovered.
func (d *draft) reserveSpareCapacity(cell *draftCell, slowStartTime statemachine.Time, histories map[string]delayHistory) bool {
	healthyCount := countMatches(cell.nodes, func(node *draftNode) bool { return node.IsLive && node.backoff.Level == 0 })
	if 2*(healthyCount-1) > len(cell.nodes) {
		return true
	}
	for _, node := range cell.nodes {
		history, backoff := histories[node.Name], &node.backoff
		if node.IsLive && backoff.Level > 0 && !history.isSlow && d.getAge(history.startTime) >= recoveryPeriod &&
			time.Duration(slowStartTime-backoff.ChangeTime) >= inheritedLoadPeriod {
			backoff.Level, backoff.ChangeTime, backoff.IsRecovering = 0, d.now, true
			return true
		}
	}
	return false
}
