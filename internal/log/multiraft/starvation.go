package multiraft

import "time"

const (
	// One stall adds at most maxStallCharge, so that starvation takes two.
	maxStallCharge  = electionTicks / 2 * tickInterval
	starvedLostTime = maxStallCharge + tickInterval
	maxLostTime     = 2 * starvedLostTime
)

// starvationDetector finds a node that loses most of its time in stalls that are too short for an election. Each round
// trip to it takes a stall, so it hands over its groups before the planner has confirmed its delay. The loopLock guards it.
type starvationDetector struct {
	lastTickTime time.Time
	// lostTime grows while the Raft loop loses more than half of its ticks, and otherwise falls.
	lostTime time.Duration
	// isStarved is set when lostTime reaches starvedLostTime, and cleared when it reaches 0.
	isStarved bool
}

func (d *starvationDetector) recordTick(now time.Time) {
	if !d.lastTickTime.IsZero() {
		gap := now.Sub(d.lastTickTime)
		charge := min(gap-2*min(gap, tickInterval), maxStallCharge)
		d.lostTime = min(max(d.lostTime+charge, 0), maxLostTime)
	}
	d.lastTickTime, d.isStarved = now, d.lostTime >= starvedLostTime || d.isStarved && d.lostTime > 0
}

// shouldYieldForStarvation is false if every quorum includes a starved node, whichever leads. A handover would then
// only put the load of both survivors of a cell on one of them.
func (r *Replica) shouldYieldForStarvation() bool {
	return r.session.latency.isStarved && r.config.HasMajority(r.acceptsLeadership)
}
