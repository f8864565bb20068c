package multiraft

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/leadership"
)

// This file passes the events of a replica to its leadership.Election, and executes the decisions.

// canVoteFor is false while the replica cannot store a vote or takes no part in Raft, and for a candidate whose
// last entry is below the vote floor.
func (r *Replica) canVoteFor(lastEntry logPosition) bool {
	return !r.session.wal.IsFull() && !r.restart.isExcludedFromRaft() && r.restart.CanVoteFor(lastEntry)
}

func (r *Replica) canCampaign() bool {
	return r.canVoteFor(r.getLastEntry()) && !r.policy.IsCampaignPaused(r.session.tickCount)
}

// becomeFollower takes a later term, as any response with that term would make the library do.
func (r *Replica) becomeFollower(term uint64) {
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &r.id, To: &r.id, Term: &term})
}

func (r *Replica) getLastEntry() logPosition {
	lastIndex := r.log.GetLastIndex()
	return logPosition{Term: r.log.GetTerm(lastIndex), Index: lastIndex}
}

func (r *Replica) hasLiveLeader() bool {
	return r.leaderID == r.id || r.leaderID != raft.None && r.election.IsLeaderLive(r.session.tickCount)
}

// hasHeardQuorum reports whether a majority of the voters has answered within the election timeout. The
// library's own check takes up to two timeouts, during which the leader's messages would delay the election.
func (r *Replica) hasHeardQuorum() bool {
	return r.hasQuorum(func(remote *remoteReplica) bool { return r.session.isRecent(remote.lastHeardTick) })
}

// hasQuorum reports whether this replica and those that satisfy isCounted are a majority of the voters.
func (r *Replica) hasQuorum(isCounted func(*remoteReplica) bool) bool {
	return r.config.HasMajority(func(m member) bool {
		remote := r.remotes[m.ReplicaID]
		return m.ReplicaID == r.id || remote != nil && isCounted(remote)
	})
}

func (r *Replica) tickElection() {
	s, leader := r.session, r.remotes[r.leaderID]
	r.election.ObserveConnection(s.tickCount, func() bool {
		return leader != nil &&
			(leader.peer.silence.HasPeerStopped(s.tickCount) || !s.host.client.IsReachable(leader.peer.getTarget()))
	})
	if r.hasLiveLeader() {
		return
	}
	isFirstOfNewGroup := r.term == 1 && r.id == r.config.Members[0].ReplicaID
	candidate := leadership.Candidate{
		Tick: s.tickCount, HasLostLeader: r.leaderID != raft.None, SuccessionRank: r.getSuccessionRank(),
		IsVoteUnsynced: r.voteSequence > s.wal.GetSyncedSequence(), VoteTick: r.voteTick,
		IsSlow:       s.getFaults().IsSeverelySlow,
		CanCampaign:  r.config.IsVoter(r.id) && r.canCampaign(),
		SkipsTimeout: r.deferredCount == 0 && (len(r.config.Members) == 1 || isFirstOfNewGroup),
	}
	if candidate.HasLostLeader {
		_ = r.getRawNode().ForgetLeader() // never fails
	}
	if r.election.ScheduleCampaign(candidate) {
		_ = r.getRawNode().Campaign() // never fails
	}
}

// getSuccessionRank returns how many desired nodes other than the leader precede this one.
func (r *Replica) getSuccessionRank() (rank int64) {
	for _, node := range r.session.host.getDesiredNodes(r.group) {
		if node.Name == r.session.config.Node.Name {
			break
		}
		if node.Name != r.getNode(r.leaderID).Name {
			rank++
		}
	}
	return rank
}

func (r *Replica) contestPreVote(m *receivedMessage) (isDropped bool) {
	if r.hasLiveLeader() || r.getRawNode().BasicStatus().RaftState == raft.StateCandidate {
		return false
	}
	tick, logOrder := r.session.tickCount, r.getLastEntry().CompareTo(logPosition{Term: m.logTerm, Index: m.index})
	startsCampaign, isDropped := r.election.ContestPreVote(tick, logOrder, r.id < m.from)
	if startsCampaign && !r.policy.IsCampaignPaused(tick) {
		_ = r.getRawNode().Campaign() // a learner ignores it
	}
	return isDropped
}
