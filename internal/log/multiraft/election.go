package multiraft

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// The rules in this file only drop messages or start pre-votes, so they cannot violate Raft's safety.
// They make an election succeed in its first round (journal/decisions/raft-failover.md).

// preVoteRetryTicks is short, because a pre-vote changes no state and waits for no sync.
const preVoteRetryTicks = 2 * heartbeatTicks

// maxVoterSyncTicks bounds what a slow or full disk adds to the timeout of an election.
const maxVoterSyncTicks = 4 * electionTicks

// A silent leader has exited if the connection to it is closed or refused at minDisconnectedTickCount consecutive ticks. The
// first one starts a new connection, which succeeds after a mere reset.
const minDisconnectedTickCount = 2

// canVoteFor is false while the replica cannot store a vote or takes no part in Raft, and for a candidate whose
// last entry is below the vote floor.
func (r *Replica) canVoteFor(lastEntry logPosition) bool {
	return !r.session.wal.IsFull() && !r.restart.isExcludedFromRaft() && lastEntry.CompareTo(r.restart.voteFloor) >= 0
}

func (r *Replica) canCampaign() bool {
	return r.canVoteFor(r.getLastEntry()) && !r.isCampaignPaused()
}

func (r *Replica) isCampaignPaused() bool { return r.session.tickCount < r.campaignPauseEndTick }

// becomeFollower takes a later term, as any response with that term would make the library do.
func (r *Replica) becomeFollower(term uint64) {
	r.stepMessage(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &r.id, To: &r.id, Term: &term})
}

func (r *Replica) getLastEntry() logPosition {
	lastIndex := r.log.getLastIndex()
	return logPosition{Term: r.log.getTerm(lastIndex), Index: lastIndex}
}

func (r *Replica) hasLiveLeader() bool {
	isDisconnected := r.disconnectedTickCount >= minDisconnectedTickCount && r.session.tickCount-r.lastLeaderTick >= heartbeatTicks
	return r.leaderID == r.id || (r.leaderID != raft.None && r.session.isRecent(r.lastLeaderTick) && !isDisconnected)
}

func (r *Replica) checkLeaderConnection() {
	s, leader := r.session, r.remotes[r.leaderID]
	if leader != nil && s.tickCount-r.lastLeaderTick >= heartbeatTicks && !s.host.client.IsReachable(leader.peer.getTarget()) {
		r.disconnectedTickCount++
	} else {
		r.disconnectedTickCount = 0
	}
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

// tickElection replaces the library's random timeout. The groups of a failed node then get their next desired node as
// the leader, and all at the shortest timeout.
func (r *Replica) tickElection() {
	s := r.session
	if r.checkLeaderConnection(); r.hasLiveLeader() {
		return
	}
	if r.leaderID != raft.None {
		// The other followers forget the leader within about one tick, and ignore pre-votes until then.
		r.leaderLossTick, r.nextCampaignTick = s.tickCount, s.tickCount+1+r.getSuccessionRank()*heartbeatTicks
		_ = r.node.ForgetLeader() // never fails
	}
	// The timeout of an election starts when its vote is synced, and allows for voters with equally slow disks.
	if r.voteSequence > s.wal.GetSyncedSequence() {
		r.postponeCampaign(electionTicks)
		r.nextCampaignTick += min(2*(s.tickCount-r.voteTick), maxVoterSyncTicks)
	}
	// A new group and an only replica need no timeout.
	isFirst := r.deferredCount == 0 && (len(r.config.Members) == 1 || r.term == 1 && r.id == r.config.Members[0].ReplicaID)
	if r.config.IsVoter(r.id) && r.canCampaign() && (isFirst || s.tickCount >= r.nextCampaignTick) {
		if r.postponeCampaign(preVoteRetryTicks); s.tickCount == r.leaderLossTick+1 {
			r.nextCampaignTick = s.tickCount + 1 // The first successor repeats an ignored pre-vote before the second one starts.
		}
		_ = r.node.Campaign() // never fails
	}
}

// postponeCampaign waits for minTicks to twice that, so that two candidates do not collide again.
func (r *Replica) postponeCampaign(minTicks int64) {
	r.nextCampaignTick = r.session.tickCount + minTicks + rand.Int64N(minTicks)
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

// contestPreVote campaigns if this replica has a longer log than the requester, which it would refuse
// anyway. It returns true if the request must be dropped: of two equal replicas whose requests cross, only
// the one with the lower ID proceeds, because otherwise each would vote for itself.
func (r *Replica) contestPreVote(m *receivedMessage) (isDropped bool) {
	if r.hasLiveLeader() || r.node.BasicStatus().RaftState == raft.StateCandidate {
		return false
	}
	isCampaigning := r.lastPreVoteTick != 0 && r.session.tickCount-r.lastPreVoteTick < heartbeatTicks
	logOrder := r.getLastEntry().CompareTo(logPosition{Term: m.logTerm, Index: m.index})
	if logOrder > 0 && !isCampaigning && !r.isCampaignPaused() {
		_ = r.node.Campaign() // a learner ignores it
	}
	return logOrder == 0 && isCampaigning && r.id < m.from
}
