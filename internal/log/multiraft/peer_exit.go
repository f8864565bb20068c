package multiraft

import (
	"time"

	"go.etcd.io/raft/v3"

	"github.com/nerola/logvec/internal/platform/clock"
)

// exitCampaignDelay lets the other followers notice an exit too, because they ignore pre-votes until then.
const exitCampaignDelay = 5 * time.Millisecond

// handlePeerLoss is rpc.ClientOptions.OnPeerLoss.
func (h *Host) handlePeerLoss(target string) {
	if s := h.session.Load(); s != nil && s.isRunning.Load() {
		s.startTask(func() error {
			s.electSuccessors(target)
			return nil
		})
	}
}

// electSuccessors starts the elections of the groups that target has led, without waiting for a tick. If the node still
// runs, only a majority that cannot answer it either grants the pre-votes.
func (s *session) electSuccessors(target string) {
	var firstSuccessors []*Replica
	s.runLocked(func() {
		for _, r := range s.replicas {
			if leader := r.remotes[r.leaderID]; leader != nil && leader.peer.getTarget() == target {
				if r.getSuccessionRank() == 0 && !s.getFaults().IsSeverelySlow {
					firstSuccessors = append(firstSuccessors, r)
				}
				r.election.ObserveLeaderExit()
				r.tickElection()
				r.markDirty()
			}
		}
		s.runIteration()
	})
	if len(firstSuccessors) == 0 || !clock.SleepFor(s.ctx, exitCampaignDelay) {
		return
	}
	s.runLocked(func() {
		for _, r := range firstSuccessors {
			if r.isActive && !r.hasLiveLeader() && r.getRawNode().BasicStatus().RaftState == raft.StateFollower && r.canCampaign() {
				_ = r.getRawNode().Campaign() // a learner ignores it
				r.markDirty()
			}
		}
		s.runIteration()
	})
}
