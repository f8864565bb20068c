package leadership

import (
	"math/rand/v2"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const (
	// preVoteRetryTicks is short, because a pre-vote changes no state and waits for no sync.
	preVoteRetryTicks = 2 * raftgroup.HeartbeatTicks
	// maxVoterSyncTicks bounds what a slow or full disk adds to the timeout of an election.
	maxVoterSyncTicks = 4 * raftgroup.ElectionTicks
	// A silent leader is lost if its connection is closed, refused or stopped at minDisconnectedTickCount consecutive
	// ticks. The first one starts a new connection, which succeeds after a mere reset.
	minDisconnectedTickCount = 2
	// slowSuccessionRank follows the ranks of all other followers in a group of five.
	slowSuccessionRank = 4
)

// Election replaces Raft's random timeout for one replica. The groups of a failed node get their next desired node as
// the leader, all at the shortest timeout and in the first round (journal/decisions/raft-failover.md).
type Election struct {
	lastLeaderTick, leaderLossTick    int64
	nextCampaignTick, lastPreVoteTick int64
	disconnectedTickCount             int
}

// Candidate describes a replica that hears no leader.
type Candidate struct {
	Tick int64
	// HasLostLeader is set at the first such tick.
	HasLostLeader bool
	// SuccessionRank is the number of desired nodes, other than the lost leader, that precede this one.
	SuccessionRank int64
	// IsSlow is Faults.IsSeverelySlow. Such a node campaigns after all others. A moderately slow one keeps its turn: a quorum
	// without the lost leader usually needs it anyway, and its peer would otherwise get all groups.
	IsSlow bool
	// IsVoteUnsynced is set until the WAL has synced the vote that it received at VoteTick.
	IsVoteUnsynced bool
	VoteTick       int64
	CanCampaign    bool
	// SkipsTimeout is set for an only replica, and for the first one of a new group.
	SkipsTimeout bool
}

// ObserveLeaderMessage takes each append or heartbeat of a current leader.
func (e *Election) ObserveLeaderMessage(tick int64) { e.lastLeaderTick = tick }

// ObserveLeaderExit takes the loss of the connection to a leader that also refuses a new one.
func (e *Election) ObserveLeaderExit() { e.lastLeaderTick = 0 }

// ObserveSentPreVote takes each pre-vote request of the replica.
func (e *Election) ObserveSentPreVote(tick int64) { e.lastPreVoteTick = tick }

// ObserveVote takes the start of the replica, and each change of its term or vote.
func (e *Election) ObserveVote(tick int64) { e.postponeCampaign(tick, raftgroup.ElectionTicks) }

// ObserveConnection must be called at each tick of a follower. It calls isDisconnected only if a heartbeat is overdue.
func (e *Election) ObserveConnection(tick int64, isDisconnected func() bool) {
	if tick-e.lastLeaderTick >= raftgroup.HeartbeatTicks && isDisconnected() {
		e.disconnectedTickCount++
	} else {
		e.disconnectedTickCount = 0
	}
}

// IsLeaderLive reports whether a follower's leader has neither timed out nor exited.
func (e *Election) IsLeaderLive(tick int64) bool {
	hasExited := e.disconnectedTickCount >= minDisconnectedTickCount &&
		tick-e.lastLeaderTick >= raftgroup.HeartbeatTicks
	return raftgroup.IsRecent(e.lastLeaderTick, tick) && !hasExited
}

// ScheduleCampaign must be called at each tick without a live leader. It returns true to start a pre-vote.
func (e *Election) ScheduleCampaign(c Candidate) bool {
	if c.HasLostLeader {
		if c.IsSlow {
			c.SuccessionRank += slowSuccessionRank
		}
		// The other followers forget the leader within about one tick, and ignore pre-votes until then.
		e.leaderLossTick, e.nextCampaignTick = c.Tick, c.Tick+1+c.SuccessionRank*raftgroup.HeartbeatTicks
	}
	// The timeout of an election starts when its vote is synced, and allows for voters with equally slow disks.
	if c.IsVoteUnsynced {
		e.postponeCampaign(c.Tick, raftgroup.ElectionTicks)
		e.nextCampaignTick += min(2*(c.Tick-c.VoteTick), maxVoterSyncTicks)
	}
	if !c.CanCampaign || !c.SkipsTimeout && c.Tick < e.nextCampaignTick {
		return false
	}
	e.postponeCampaign(c.Tick, preVoteRetryTicks)
	if c.Tick == e.leaderLossTick+1 {
		e.nextCampaignTick = c.Tick + 1 // The first successor repeats an ignored pre-vote before the second one starts.
	}
	return true
}

// postponeCampaign waits for minTicks to twice that, so that two candidates do not collide again.
func (e *Election) postponeCampaign(tick, minTicks int64) {
	e.nextCampaignTick = tick + minTicks + rand.Int64N(minTicks)
}

// ContestPreVote takes a pre-vote request to a replica without a leader. logOrder compares its log with the
// requester's. A longer log campaigns, because it refuses the request anyway. Of two equal replicas whose requests
// cross, the one with the lower ID drops the other's, because otherwise each would vote for itself.
func (e *Election) ContestPreVote(tick int64, logOrder int, hasLowerID bool) (startsCampaign, dropsRequest bool) {
	isCampaigning := e.lastPreVoteTick != 0 && tick-e.lastPreVoteTick < raftgroup.HeartbeatTicks
	return logOrder > 0 && !isCampaigning, logOrder == 0 && isCampaigning && hasLowerID
}
