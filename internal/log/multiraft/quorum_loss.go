package multiraft

import "time"

// A saturated link can delay a leader's heartbeats until its followers elect another. Without that load its round trips are
// short again, so the leadership returns before the planner has confirmed a delay. Such a node detects the repetition instead.

const (
	// A node is unstable for unstableTicks after election timeouts have deposed it twice in one group within repeatedLossTicks.
	// It then refuses transfers, and adds unstableDelay to its delay, so that the planner holds it down.
	repeatedLossTicks = int64(15 * time.Second / tickInterval)
	unstableTicks     = int64(8 * time.Second / tickInterval)
	unstableDelay     = time.Second
)

// quorumLossHistory holds when a leader last saw an election timeout, its own or a follower's, and when one last deposed it. Zero means never.
type quorumLossHistory struct {
	lastTimeoutTick, lastLossTick int64
}

func (s *session) isUnstable() bool { return s.tickCount < s.latency.unstableEndTick }

// recordLeadershipEnd ignores an end without a timeout, as in a transfer or after a follower's restart.
func (r *Replica) recordLeadershipEnd() {
	s, history := r.session, &r.quorumLosses
	if !s.isRecent(history.lastTimeoutTick) {
		return
	}
	if history.lastLossTick != 0 && s.tickCount-history.lastLossTick < repeatedLossTicks {
		s.logger.Warn("lost the quorum repeatedly as the leader", "group", r.group)
		s.latency.unstableEndTick = s.tickCount + unstableTicks
	}
	*history = quorumLossHistory{lastLossTick: s.tickCount}
}
