package multiraft

import (
	"go.etcd.io/raft/v3"
)

// The rules in this file only drop messages or start pre-votes, so they cannot violate Raft's safety.
// They make an election succeed in its first round (journal/raft-failover.md).

// canVoteFor is false while the replica cannot store a vote or takes no part in Raft, and for a candidate whose
// last entry is below the vote floor.
func (r *Replica) canVoteFor(lastEntry logPosition) bool {
	return !r.session.wal.IsFull() && !r.restart.isExcludedFromRaft() && lastEntry.compareTo(r.restart.voteFloor) >= 0
}

func (r *Replica) canCampaign() bool { return r.canVoteFor(r.getLastEntry()) }

func (r *Replica) getLastEntry() logPosition {
	lastIndex := r.log.getLastIndex()
	return logPosition{r.log.getTerm(lastIndex), lastIndex}
}

func (r *Replica) hasLiveLeader() bool {
	leader := r.remotes[r.leaderID]
	return r.leaderID == r.id || (leader != nil && r.session.isRecent(leader.lastHeardTick))
}

// hasHeardQuorum reports whether a majority of the voters has answered within the election timeout. The
// library's own check takes up to two timeouts, during which the leader's messages would delay the election.
func (r *Replica) hasHeardQuorum() bool {
	return r.hasQuorum(func(remote *remoteReplica) bool { return r.session.isRecent(remote.lastHeardTick) })
}

// hasQuorum reports whether this replica and those that satisfy isCounted are a majority of the voters.
func (r *Replica) hasQuorum(isCounted func(*remoteReplica) bool) bool {
	margin := 0
	for _, m := range r.config.Members {
		switch remote := r.remotes[m.ReplicaID]; {
		case m.IsLearner:
		case m.ReplicaID == r.id || remote != nil && isCounted(remote):
			margin++
		default:
			margin--
		}
	}
	return margin > 0
}

// campaignEarly skips the election timeout in a new group, and for an only replica.
func (r *Replica) campaignEarly() {
	isFounder := r.term == 1 && r.id == r.config.Members[0].ReplicaID
	if r.leaderID == raft.None && r.deferredCount == 0 && (isFounder || len(r.config.Members) == 1) {
		_ = r.node.Campaign() // a replica that cannot campaign ignores it
	}
}

// contestPreVote campaigns if this replica has a longer log than the requester, which it would refuse
// anyway. It returns true if the request must be dropped: of two equal replicas whose requests cross, only
// the one with the lower ID proceeds, because otherwise each would vote for itself.
func (r *Replica) contestPreVote(m *receivedMessage) (isDropped bool) {
	if r.hasLiveLeader() || r.node.BasicStatus().RaftState == raft.StateCandidate {
		return false
	}
	isCampaigning := r.lastPreVoteTick != 0 && r.session.tickCount-r.lastPreVoteTick < heartbeatTicks
	logOrder := r.getLastEntry().compareTo(logPosition{m.logTerm, m.index})
	if logOrder > 0 && !isCampaigning {
		_ = r.node.Campaign() // a learner ignores it
	}
	return logOrder == 0 && isCampaigning && r.id < m.from
}
