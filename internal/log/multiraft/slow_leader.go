package multiraft

import (
	"slices"
	"time"
)

// The rules in this file only choose when to transfer leadership, so they cannot affect safety
// (journal/slow-leaders.md).

const (
	// A latency is much higher than another if it exceeds slowFactor times that, plus a margin. The margin
	// of syncs is wider, because an entry commits without the leader's disk until its WAL queue is full.
	slowFactor      = 4
	roundTripMargin = 20 * time.Millisecond
	syncMargin      = 100 * time.Millisecond
	// slowLeaderDelay is how long a leader must be much slower than a follower before it yields.
	slowLeaderDelay = 2 * time.Second
	// inheritedLoadPeriod after another voter has yielded, a leader that becomes slow has inherited its load.
	inheritedLoadPeriod = 30 * time.Second

	// A node that has yielded takes no part in leader balancing for a hold-down period, because a narrow
	// link or disk looks healthy without the load. The period grows each time that the node is slow again.
	minHoldDown    = 2 * time.Minute
	maxHoldDown    = 128 * time.Minute
	holdDownFactor = 4
)

// holdDown is the current or last hold-down period of this node.
type holdDown struct {
	duration time.Duration
	endTime  time.Time
	isActive bool // as of the last tick
}

func (h *holdDown) startPeriod(now time.Time) {
	switch {
	case now.Before(h.endTime):
	case now.Sub(h.endTime) > maxHoldDown:
		h.duration = minHoldDown
	default:
		h.duration = min(h.duration*holdDownFactor, maxHoldDown)
	}
	h.endTime, h.isActive = now.Add(h.duration), true
}

func (l leaderLatency) isKnown() bool {
	return l.quorumRoundTrip != unknownLatency && l.syncDuration != unknownLatency
}

// isMuchSlower reports whether either latency of l is much higher than that of other.
func (l leaderLatency) isMuchSlower(other leaderLatency) bool {
	return l.isKnown() && other.isKnown() && (l.quorumRoundTrip > slowFactor*other.quorumRoundTrip+roundTripMargin ||
		l.syncDuration > slowFactor*other.syncDuration+syncMargin)
}

// isSlower is isMuchSlower at half the threshold. The difference is the hysteresis between leaving a
// node and returning to it.
func (l leaderLatency) isSlower(other leaderLatency) bool {
	return l.isKnown() && leaderLatency{2 * l.quorumRoundTrip, 2 * l.syncDuration}.isMuchSlower(other)
}

func (remote *remoteReplica) getLatency() leaderLatency {
	if time.Since(remote.latencyReportTime) > maxLatencyAge {
		return leaderLatency{unknownLatency, unknownLatency}
	}
	return remote.latency
}

// isSlowFollower reports whether m must not get leadership unless this node has to give it up.
func (r *Replica) isSlowFollower(m member) bool {
	remote := r.remotes[m.ReplicaID]
	return r.session.isRecent(remote.peer.lastHeldDownTick) || remote.getLatency().isSlower(r.latency)
}

// isFasterFollower reports whether m would be a much faster leader than this replica.
func (r *Replica) isFasterFollower(m member) bool {
	remote := r.remotes[m.ReplicaID]
	return remote != nil && !m.IsLearner && !r.session.isRecent(remote.peer.lastRefusalTick) &&
		!r.isSlowFollower(m) && r.latency.isMuchSlower(remote.getLatency())
}

// hasInheritedLoad reports whether this leader became slow soon after another voter yielded. The cause is
// then the load, which would follow the leadership again.
func (r *Replica) hasInheritedLoad() bool {
	for _, remote := range r.remotes {
		if r.slowStartTime.Sub(remote.peer.holdDownStartTime) < inheritedLoadPeriod {
			return true
		}
	}
	return false
}

// detectSlowLeader sets isYielding once a follower has been much faster for slowLeaderDelay.
func (r *Replica) detectSlowLeader(now time.Time) {
	switch {
	case !r.leadership.IsLeader && !r.slowStartTime.IsZero():
		// Congestion may cause an election before the leader yields. Balancing must not undo that either.
		r.session.holdDown.startPeriod(now)
		fallthrough
	case !r.leadership.IsLeader || !slices.ContainsFunc(r.config.Members, r.isFasterFollower):
		r.slowStartTime, r.isYielding = time.Time{}, false
	case r.slowStartTime.IsZero():
		r.slowStartTime = now
	case !r.isYielding && now.Sub(r.slowStartTime) >= slowLeaderDelay && !r.hasInheritedLoad():
		r.isYielding = true
		s := r.session
		s.holdDown.startPeriod(now)
		s.host.metrics.slowLeaderships.Inc()
		s.logger.Warn("yielding leadership to a faster replica", "group", r.group, "quorum_round_trip", r.latency.quorumRoundTrip,
			"sync_duration", r.latency.syncDuration, "hold_down", s.holdDown.duration)
	}
}
