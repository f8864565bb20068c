package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/log/leadership"
)

// This file describes a group to its leadership.Policy, and executes the decisions.

func (s *session) getFaults() leadership.Faults {
	return leadership.Faults{
		IsStopping: s.host.isStopping.Load(), IsDraining: s.host.isDraining.Load(),
		IsDiskFull: s.isDiskFull(), IsWALStalled: s.isWALStalled(), IsWALBlocked: s.isWALBlocked(),
		IsCheckpointDamaged: s.checkpointer.hasRebuildFailed.Load(),
		IsSlow:              s.latency.health.GetSlowCause() != "", IsSeverelySlow: s.latency.health.IsSeverelySlow(),
	}
}

func getRank(desired []Node, name string) int {
	if len(desired) == 0 {
		return leadership.DefaultRank
	}
	return slices.IndexFunc(desired, func(node Node) bool { return node.Name == name })
}

// observeGroup returns a value that is valid until its next call on any replica.
func (r *Replica) observeGroup(desired []Node) *leadership.Observation {
	s, name, o := r.session, r.session.config.Node.Name, &r.session.observation
	o.Tick, o.HasPlacement, o.Followers = s.tickCount, len(desired) > 0, o.Followers[:0]
	o.Leader = leadership.Leader{
		Voter: leadership.Voter{
			Rank: getRank(desired, name), MatchIndex: r.getProgress(r.id).Match,
			DiskUsage: s.retention.diskUsage, LastVoteRefusalTick: s.lastVoteRefusalTick,
		},
		Faults: s.getFaults(), LastFreeSpaceTick: s.lastFreeSpaceTick,
		LastIndex: r.log.GetLastIndex(), IsSendingSnapshot: r.isSendingSnapshot(),
		IsReplaced: !isDesired(desired, name) && r.hasAllVoters(desired) || r.config.HasSuccessor(name, r.id),
	}
	for i := range r.config.Members {
		// The start depends on the group, which spreads a node's groups over followers of equal rank.
		m := r.config.Members[(i+int(r.group))%len(r.config.Members)]
		if m.ReplicaID == r.id || m.IsLearner {
			continue
		}
		remote, progress := r.remotes[m.ReplicaID], r.getProgress(m.ReplicaID)
		appliedIndex := remote.report.appliedIndex
		follower := leadership.Follower{
			Voter: leadership.Voter{
				Rank: getRank(desired, m.Name), MatchIndex: progress.Match,
				DiskUsage: remote.peer.diskUsage, LastVoteRefusalTick: remote.peer.lastVoteRefusalTick,
			},
			ReplicaID: m.ReplicaID, IsLive: s.isRecent(remote.lastHeardTick), IsLost: r.isLost(m),
			IsSlow: remote.peer.latency.isSlow, IsResponsive: remote.peer.latency.isResponsive,
			LastRefusalTick: remote.peer.lastRefusalTick, AcceptsAppends: progress.State == tracker.StateReplicate,
			IsNearCommitIndex: appliedIndex >= r.configChangeIndex && appliedIndex+maxCaughtUpLag >= r.commitIndex,
		}
		o.Followers = append(o.Followers, follower)
	}
	return o
}

// publishLaggingVoters takes the result of observeGroup at each tick of a leader.
func (r *Replica) publishLaggingVoters(o *leadership.Observation) {
	r.policy.ObserveCommitIndex(o.Tick, r.commitIndex)
	var names []string
	for _, follower := range o.Followers {
		if r.policy.IsLagging(o.Tick, follower) {
			names = append(names, r.getNode(follower.ReplicaID).Name)
		}
	}
	if !slices.Equal(names, r.GetLaggingVoters()) {
		r.laggingVoters.Store(new(names))
	}
}

// GetLaggingVoters returns the names of a leader's voters that have not caught up. The result is immutable.
func (r *Replica) GetLaggingVoters() []string {
	if names := r.laggingVoters.Load(); names != nil {
		return *names
	}
	return nil
}

func (r *Replica) executeDecision(decision leadership.Decision) {
	if decision.ProposesEmptyEntry && !r.isChangingConfig() && r.getRawNode().Propose(nil) == nil {
		r.processReady() // buildProposal expects every entry to be in the log
	}
	switch logger, id := r.session.logger, decision.SuccessorID; {
	case decision.IsForced:
		logger.Info("ending the leadership of a slow node", "group", r.group, "successor", r.getNode(id).Name)
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &r.id, To: new(id), Term: &r.term})
		r.becomeFollower(r.term + 1)
	case id != 0:
		logger.Info("transferring leadership", "group", r.group, "successor", r.getNode(id).Name, "reason", r.session.observation.GetTransferReason())
		r.getRawNode().TransferLeader(id)
	}
}
