package multiraft

import "time"

// A steady stream of heartbeats keeps a leadership at any round trip, but calls fail from rpc.DefaultSilenceTimeout. The planner
// can then neither learn of the node's delay nor send it a map, so the node steps down on its own measurements.

const (
	distantRoundTrip = electionTicks * tickInterval
	// distantProbeCount exceeds the lifetime of a latency sample, so that one stall does not count. It also lets the
	// refusals of equally distant followers arrive, which could elect no successor.
	distantProbeCount = int(4 * time.Second / probeInterval)
)

// recordDistance runs once per probeInterval. Probes in peer.largeFrame do not count, because that queue would move with the leadership.
func (l *latencyMonitor) recordDistance(now time.Time, quorumRoundTrip time.Duration, usesLargeFrame bool) {
	isDistant := quorumRoundTrip >= distantRoundTrip && !usesLargeFrame
	for _, p := range l.session.transport.peers {
		isDistant = isDistant && p.latency.roundTrips.getMedian(now) >= distantRoundTrip
	}
	if l.consecutiveDistantCount++; !isDistant {
		l.consecutiveDistantCount = 0
	}
}

// isDistant reports whether no peer is within distantRoundTrip. The node then refuses leadership.
func (s *session) isDistant() bool { return s.latency.consecutiveDistantCount > 0 }

// stepDownIfDistant lets the other voters elect a leader, if a majority accepts leadership. A transfer would time out within one round trip.
func (r *Replica) stepDownIfDistant() bool {
	s := r.session
	if s.latency.consecutiveDistantCount < distantProbeCount || !r.mayForceHandover() || !r.config.hasMajority(r.acceptsLeadership) {
		return false
	}
	s.logger.Warn("ending the leadership of a node whose round trips exceed the election timeout", "group", r.group)
	r.stepDown()
	return true
}
