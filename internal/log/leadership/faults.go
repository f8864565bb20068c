package leadership

import (
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

// Faults is what a node knows about its own ability to lead. It is equal for all its groups.
type Faults struct {
	// IsDraining is set during a shutdown.
	IsDraining bool
	IsDiskFull bool
	// IsWALStalled is set while no sync finishes, and IsWALBlocked while the WAL accepts no entry.
	IsWALStalled, IsWALBlocked bool
	// IsCheckpointDamaged is set while snapshots and reads can fail.
	IsCheckpointDamaged bool
	// IsStarved comes from a StarvationDetector, and IsUnstable from a QuorumLossDetector.
	IsStarved, IsUnstable bool
	// IsSlow is the planner's conclusion from the delays of all nodes.
	IsSlow bool
}

// CanStoreVote reports whether the node can take part in an election.
func (f Faults) CanStoreVote() bool { return !f.IsDiskFull && !f.IsWALStalled }

// RefusesLeadership reports whether other leaders must not transfer to the node.
func (f Faults) RefusesLeadership() bool {
	return !f.CanStoreVote() || f.IsDraining || f.IsStarved || f.IsUnstable || f.IsCheckpointDamaged
}

const (
	// One stall adds at most maxStallCharge, so that starvation takes two.
	maxStallCharge  = raftgroup.ElectionTicks / 2 * raftgroup.TickInterval
	starvedLostTime = maxStallCharge + raftgroup.TickInterval
	maxLostTime     = 2 * starvedLostTime
)

// StarvationDetector finds a node that loses most of its time in stalls that are too short for an election. Each round
// trip to it takes a stall, so it hands over its groups before the planner has confirmed its delay.
type StarvationDetector struct {
	lastTickTime time.Time
	// lostTime grows while the Raft loop loses more than half of its ticks, and otherwise falls.
	lostTime  time.Duration
	isStarved bool
}

// ObserveTick takes the time of each tick.
func (d *StarvationDetector) ObserveTick(now time.Time) {
	if !d.lastTickTime.IsZero() {
		gap := now.Sub(d.lastTickTime)
		charge := min(gap-2*min(gap, raftgroup.TickInterval), maxStallCharge)
		d.lostTime = min(max(d.lostTime+charge, 0), maxLostTime)
	}
	d.lastTickTime, d.isStarved = now, d.lostTime >= starvedLostTime || d.isStarved && d.lostTime > 0
}

// IsStarved is true from when the lost time reaches starvedLostTime until it reaches 0.
func (d *StarvationDetector) IsStarved() bool { return d.isStarved }

const (
	repeatedLossTicks = int64(15 * time.Second / raftgroup.TickInterval)
	// UnstableTicks is the duration of Faults.IsUnstable.
	UnstableTicks = int64(8 * time.Second / raftgroup.TickInterval)
)

// QuorumLossDetector finds a replica that election timeouts depose twice within repeatedLossTicks.
//
// A saturated link can delay a leader's heartbeats until its followers elect another. Without that load its round
// trips are short again, so the leadership returns before the planner has confirmed a delay.
type QuorumLossDetector struct {
	lastTimeoutTick, lastLossTick int64 // 0 means never
}

// ObserveTimeout takes an election timeout that a leader has seen: its own or a follower's.
func (d *QuorumLossDetector) ObserveTimeout(tick int64) { d.lastTimeoutTick = tick }

// ObserveLeadershipEnd ignores an end without a timeout, as in a transfer or after a follower's restart.
func (d *QuorumLossDetector) ObserveLeadershipEnd(tick int64) (isUnstable bool) {
	if !raftgroup.IsRecent(d.lastTimeoutTick, tick) {
		return false
	}
	isUnstable = d.lastLossTick != 0 && tick-d.lastLossTick < repeatedLossTicks
	*d = QuorumLossDetector{lastLossTick: tick}
	return isUnstable
}
