package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/platform/wire"
)

// maxCaughtUpLag is how many entries a replica may have left to apply when it becomes a voter or the
// leader. Its reports are up to a heartbeat old, so under load the lag is never zero.
const maxCaughtUpLag = 2048

func (r *Replica) proposeConfigChange(changeType raftpb.ConfChangeType, id uint64, config groupConfig) {
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: wire.Marshal(config)}
	if r.getRawNode().ProposeConfChange(change) == nil { // refused during a leadership transfer
		r.session.logger.Info("changing configuration", "group", r.group, "change", changeType.String(), "replica_id", id)
		r.configChangeIndex = r.log.GetLastIndex() + 1
		r.processReady() // buildProposal expects every entry to be in the log
	}
}

func (r *Replica) applyConfigChange(entry *raftpb.Entry) {
	change, config := r.decodeConfigChange(entry)
	r.config, r.configChangeIndex = config, entry.GetIndex()
	r.updateMembers()
	r.getRawNode().ApplyConfChange(change)
	r.session.checkpointer.wakeSignal.send() // a removed replica waits until every voter has stored its removal
}

// isChangingConfig reports whether this leader has proposed a configuration change that it has not applied.
func (r *Replica) isChangingConfig() bool { return r.appliedIndex < r.configChangeIndex }

// reconcileMembers takes the next step from the group's configuration toward its desired nodes.
func (r *Replica) reconcileMembers() {
	desired := r.session.host.getDesiredNodes(r.group)
	observation := r.observeGroup(desired)
	r.publishLaggingVoters(observation)
	r.hasSuccessor.Store(observation.HasSuccessor())
	r.mayHaveSuccessor.Store(observation.MayHaveSuccessor())
	if !r.isChangingConfig() && (r.addMissingReplica(desired) || r.changeExistingReplica(desired)) {
		return
	}
	r.executeDecision(r.policy.SelectAction(observation))
}

// isDesired reports whether the group should have a replica on the named node.
func isDesired(desired []Node, name string) bool {
	return len(desired) == 0 || containsNode(desired, name)
}

func containsNode(nodes []Node, name string) bool {
	return slices.ContainsFunc(nodes, func(node Node) bool { return node.Name == name })
}

// isLost reports whether m must be replaced: its node has a later disk, or has restarted and cannot have m as a voter.
func (r *Replica) isLost(m member) bool {
	if m.ReplicaID == r.id {
		return false
	}
	remote := r.remotes[m.ReplicaID]
	hasRestarted := r.session.isRecent(remote.peer.lastHeardTick) && remote.peer.bootID != m.BootID
	hasLaterDisk := remote.peer.Incarnation > m.Incarnation && !remote.peer.Incarnation.IsSameDisk(m.Incarnation)
	return hasLaterDisk || remote.isMissing || (m.IsLearner && hasRestarted) ||
		r.config.HasSuccessor(m.Name, m.ReplicaID)
}

func (r *Replica) findIntactMember(name string) *member {
	for i, m := range r.config.Members {
		if m.Name == name && !r.isLost(m) {
			return &r.config.Members[i]
		}
	}
	return nil
}

// addMissingReplica adds a learner on a desired node that has no replica, or has lost it.
func (r *Replica) addMissingReplica(desired []Node) bool {
	s := r.session
	addLearner := func(node Node) bool {
		if node.Name == s.config.Node.Name || r.findIntactMember(node.Name) != nil {
			return false
		}
		p := s.transport.getPeer(node)
		if !s.isRecent(p.lastHeardTick) {
			s.transport.queuePeer(p, flagReplyRequested) // the reply has its incarnation
			return false
		}
		r.proposeConfigChange(raftpb.ConfChangeAddLearnerNode, r.config.NextReplicaID,
			r.config.AddMember(member{Node: p.getNode(), Incarnation: p.Incarnation, BootID: p.bootID, IsLearner: true}))
		return true
	}
	if len(desired) == 0 {
		return slices.ContainsFunc(r.members, func(m Member) bool { return addLearner(m.Node) })
	}
	s.transport.updateSilentAddresses(desired)
	return slices.ContainsFunc(desired, addLearner)
}

func (r *Replica) changeExistingReplica(desired []Node) bool {
	for _, m := range r.config.Members {
		isKept := isDesired(desired, m.Name)
		var isRemovable bool
		switch {
		case m.ReplicaID == r.id:
		case r.isLost(m):
			// Its successor goes first, because without a desired placement only a member records the node.
			isRemovable = !isKept || r.findIntactMember(m.Name) != nil
		case m.IsLearner && isKept && !r.config.HasPredecessor(m.Name, m.ReplicaID) && r.checkPromotion(m.ReplicaID):
			r.proposeConfigChange(raftpb.ConfChangeAddNode, m.ReplicaID, r.config.PromoteMember(m.ReplicaID))
			return true
		case !isKept:
			isRemovable = m.IsLearner || r.hasAllVoters(desired)
		}
		if isRemovable && r.hasLiveQuorumWithout(m.ReplicaID) {
			r.proposeConfigChange(raftpb.ConfChangeRemoveNode, m.ReplicaID, r.config.RemoveMember(m.ReplicaID))
			return true
		}
	}
	return false
}

func (r *Replica) hasAllVoters(nodes []Node) bool {
	return !slices.ContainsFunc(nodes, func(node Node) bool {
		m := r.findIntactMember(node.Name)
		return m == nil || m.IsLearner
	})
}

func (r *Replica) hasLiveQuorumWithout(id uint64) bool {
	voterCount, liveCount := r.countVotersWithout(id)
	return liveCount > voterCount/2
}

func (r *Replica) countVotersWithout(id uint64) (voterCount, liveCount int) {
	for _, m := range r.config.Members {
		if m.ReplicaID != id && !m.IsLearner {
			voterCount++
			if m.ReplicaID == r.id || r.session.isRecent(r.remotes[m.ReplicaID].lastHeardTick) {
				liveCount++
			}
		}
	}
	return voterCount, liveCount
}

// getProgress does not end the steady state, in which only the match and next indexes change.
func (r *Replica) getProgress(id uint64) (found tracker.Progress) {
	r.rawNode.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			found = progress
		}
	})
	if steady := r.steady.findMember(id); steady != nil {
		found.Match, found.Next = steady.matchIndex, r.log.GetLastIndex()+1
	}
	return found
}

// isReplicating reports whether a replica is live, accepts appends and has applied the current configuration.
func (r *Replica) isReplicating(id uint64) bool {
	remote := r.remotes[id]
	return r.session.isRecent(remote.lastHeardTick) && remote.report.appliedIndex >= r.configChangeIndex &&
		r.getProgress(id).State == tracker.StateReplicate
}
