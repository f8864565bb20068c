package multiraft

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// maxCaughtUpLag is how many entries a replica may have left to apply when it becomes a voter or the
	// leader. Its reports are up to a heartbeat old, so under load the lag is never zero.
	maxCaughtUpLag = 2048
	// transferBackoffTicks separates leadership transfers, each of which pauses proposals.
	transferBackoffTicks = 3 * electionTicks
	// maxSuccessorLagTicks bounds the age of the entries that a successor lacks, and so the pause of proposals.
	// A count of entries does not, because an entry may have megabytes.
	maxSuccessorLagTicks                      = electionTicks / 3
	maxHandoverPauseTicks, handoverRetryTicks = 8 * electionTicks, 50 * electionTicks
	// campaignPauseTicks lets the other voters hold a second election after a forced handover, if the successor's log is too short.
	campaignPauseTicks = 3 * electionTicks
	// Admission control refuses the writes of a leader whose WAL budget is nearly used. From handoverDiskUsage it
	// therefore yields to a follower at successorDiskUsage or less, and gets leadership back at returnDiskUsage.
	handoverDiskUsage, returnDiskUsage, successorDiskUsage = 0.8, 0.7, 0.6
	// preferenceDelayTicks is how long the preferred leader must be healthy before it gets leadership back.
	preferenceDelayTicks = 40
	// fullDiskDelayTicks delays the handover from a full disk, so that followers whose disks fill at the same time have reported that.
	fullDiskDelayTicks = 3 * heartbeatTicks
)

func (r *Replica) proposeConfigChange(changeType raftpb.ConfChangeType, id uint64, config groupConfig) {
	change := &raftpb.ConfChange{Type: &changeType, NodeId: &id, Context: wire.Marshal(config)}
	if r.node.ProposeConfChange(change) == nil { // refused during a leadership transfer
		r.session.logger.Info("changing configuration", "group", r.group, "change", changeType.String(), "replica_id", id)
		r.configChangeIndex = r.log.getLastIndex() + 1
		r.processReady() // buildProposal expects every entry to be in the log
	}
}

func (r *Replica) applyConfigChange(entry *raftpb.Entry) {
	change, config := r.decodeConfigChange(entry)
	r.config, r.configChangeIndex = config, entry.GetIndex()
	r.updateMembers()
	r.node.ApplyConfChange(change)
	r.session.checkpointer.wakeSignal.send() // a removed replica waits until every voter has stored its removal
}

// isChangingConfig reports whether this leader has proposed a configuration change that it has not applied.
func (r *Replica) isChangingConfig() bool { return r.appliedIndex < r.configChangeIndex }

// reconcileMembers takes the next step from the group's configuration toward its desired nodes.
func (r *Replica) reconcileMembers() {
	desired := r.session.host.getDesiredNodes(r.group)
	r.hasSuccessor.Store(slices.ContainsFunc(r.config.Members, r.acceptsLeadership) && r.canElectSuccessor())
	if !r.isChangingConfig() && (r.addMissingReplica(desired) || r.changeExistingReplica(desired)) {
		return
	}
	r.transferLeadership(desired)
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
	return remote.peer.Incarnation > m.Incarnation || remote.isMissing || (m.IsLearner && hasRestarted) ||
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

func (r *Replica) getProgress(id uint64) (found tracker.Progress) {
	r.node.WithProgress(func(progressID uint64, _ raft.ProgressType, progress tracker.Progress) {
		if progressID == id {
			found = progress
		}
	})
	return found
}

// isCaughtUp reports whether a replica isReplicating and is near the commit index.
func (r *Replica) isCaughtUp(id uint64) bool {
	return r.remotes[id].report.appliedIndex+maxCaughtUpLag >= r.commitIndex && r.isReplicating(id)
}

// isReplicating reports whether a replica is live, accepts appends and has applied the current configuration.
func (r *Replica) isReplicating(id uint64) bool {
	remote := r.remotes[id]
	return r.session.isRecent(remote.lastHeardTick) && remote.report.appliedIndex >= r.configChangeIndex &&
		r.getProgress(id).State == tracker.StateReplicate
}

// isNearCommitIndex is isCaughtUp, also while the leader probes for the replica's last entry.
func (r *Replica) isNearCommitIndex(id uint64) bool {
	remote := r.remotes[id]
	return r.session.isRecent(remote.lastHeardTick) && remote.report.appliedIndex >= r.configChangeIndex &&
		remote.report.appliedIndex+maxCaughtUpLag >= r.commitIndex
}

// hasRecentEntries reports whether a follower has the entries that this leader had maxSuccessorLagTicks ago.
func (r *Replica) hasRecentEntries(id uint64) bool {
	return r.getProgress(id).Match >= slices.Min(r.recentLastIndexes[:])
}

// acceptsLeadership reports whether m is another live voter whose node has not refused leadership lately.
func (r *Replica) acceptsLeadership(m member) bool {
	if m.ReplicaID == r.id || m.IsLearner || r.isLost(m) {
		return false
	}
	remote := r.remotes[m.ReplicaID]
	return r.session.isRecent(remote.lastHeardTick) && r.session.tickCount-remote.peer.lastRefusalTick > 2*heartbeatTicks
}

// canElectSuccessor reports whether a majority can store a vote. Otherwise a transfer would only depose a leader that still serves reads.
func (r *Replica) canElectSuccessor() bool {
	s := r.session
	if s.isDiskFull() && s.tickCount-s.lastFreeSpaceTick < fullDiskDelayTicks {
		return false
	}
	return r.config.HasMajority(func(m member) bool {
		if m.ReplicaID == r.id {
			return !s.isRecent(s.lastVoteRefusalTick)
		}
		remote := r.remotes[m.ReplicaID]
		return s.isRecent(remote.lastHeardTick) && !s.isRecent(remote.peer.lastVoteRefusalTick)
	})
}

// pauseForHandover lets a slow node send its queued entries to the preferred leader, which would otherwise never catch up.
func (r *Replica) pauseForHandover(preferredID uint64) {
	s := r.session
	isDue := r.handoverPauseEndTick == 0 || s.tickCount >= r.handoverPauseEndTick+handoverRetryTicks
	if isDue && s.host.isSlow.Load() && r.isCaughtUp(preferredID) {
		r.handoverPauseEndTick, r.handoverID = s.tickCount+maxHandoverPauseTicks, preferredID
	}
	// A node that was elected again after a forced handover may be the only one that reaches a majority.
	mayForce := r.campaignPauseEndTick == 0 || s.tickCount >= r.campaignPauseEndTick+handoverRetryTicks
	if mayForce && r.forcedHandoverTick == 0 && s.host.isSlow.Load() && r.isNearCommitIndex(preferredID) {
		r.forcedHandoverTick, r.handoverID = s.tickCount+maxHandoverPauseTicks, preferredID
	}
}

// forceHandover ends the leadership of a slow node that has completed no transfer within maxHandoverPauseTicks, because its links
// delay its entries or their responses. The other voters elect a leader without its uncommitted entries, as after a crash.
func (r *Replica) forceHandover(desired []Node) bool {
	s := r.session
	if !s.host.isSlow.Load() || len(desired) == 0 || desired[0].Name == s.config.Node.Name {
		r.forcedHandoverTick = 0
	}
	if r.forcedHandoverTick == 0 || s.tickCount < r.forcedHandoverTick || !r.config.HasMajority(r.acceptsLeadership) {
		return false
	}
	s.logger.Info("ending the leadership of a slow node", "group", r.group, "successor", r.getNode(r.handoverID).Name)
	r.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &r.id, To: &r.handoverID, Term: &r.term})
	r.becomeFollower(r.term + 1)
	r.campaignPauseEndTick = s.tickCount + campaignPauseTicks
	return true
}

// probeFollowerDisk reports whether the follower has synced an entry after lastIndexBeforeStall. An earlier entry does not
// show that its disk still works, so an idle leader proposes an empty one once the follower is ahead of it.
func (r *Replica) probeFollowerDisk(followerID uint64) (hasSynced bool) {
	matchIndex := r.getProgress(followerID).Match
	needsEntry := matchIndex > r.getProgress(r.id).Match && r.log.getLastIndex() == r.lastIndexBeforeStall
	if needsEntry && !r.isChangingConfig() && r.node.Propose(nil) == nil {
		r.processReady() // buildProposal expects every entry to be in the log
	}
	return matchIndex > r.lastIndexBeforeStall
}

// transferLeadership leaves a node that should not lead, or moves to the preferred one.
func (r *Replica) transferLeadership(desired []Node) {
	s := r.session
	if successor := r.config.FindMember(r.handoverID); successor == nil || !r.acceptsLeadership(*successor) {
		r.handoverPauseEndTick = min(r.handoverPauseEndTick, s.tickCount)
	}
	if r.forceHandover(desired) || s.tickCount < r.nextTransferTick || !r.canElectSuccessor() {
		return
	}
	isLeaving := !isDesired(desired, s.config.Node.Name) && r.hasAllVoters(desired)
	mustTransfer := isLeaving || s.host.isDraining.Load() || s.isDiskFull() || s.checkpointer.hasRebuildFailed.Load() ||
		r.shouldYieldForStarvation() || r.config.HasSuccessor(s.config.Node.Name, r.id)
	// A transfer aborts the snapshot. That also retains the WAL, so a handover for disk usage would repeat on each successor.
	if !mustTransfer && !s.host.isSlow.Load() && !s.isWALStalled() && r.isSendingSnapshot() {
		return
	}
	var targetID, targetMatch uint64
	var isTargetFast bool
	for i := range r.config.Members {
		// The start depends on the group, which spreads a node's groups over followers of equal rank.
		m := r.config.Members[(i+int(r.group))%len(r.config.Members)]
		if !r.acceptsLeadership(m) || !isDesired(desired, m.Name) {
			continue
		}
		p := r.remotes[m.ReplicaID].peer
		healthyTicks := s.tickCount - p.lastRefusalTick
		isFast := r.hasRecentEntries(m.ReplicaID)
		isPreferred := len(desired) > 0 && desired[0].Name == m.Name && p.diskUsage <= max(returnDiskUsage, s.retention.diskUsage) && !r.isTooDistantToLead(p)
		if isPreferred && !isFast {
			if isPreferred = false; healthyTicks >= preferenceDelayTicks {
				r.pauseForHandover(m.ReplicaID)
			}
		}
		// A stalled leader yields only to a follower that has synced an entry from during the stall, because they may share the cause.
		// But a leader that has stopped proposing has no such entry.
		isUseful := mustTransfer || (isPreferred && healthyTicks >= preferenceDelayTicks) ||
			(isFast && s.retention.diskUsage >= handoverDiskUsage && p.diskUsage <= successorDiskUsage) ||
			(s.isWALStalled() && (s.isWALBlocked() || r.probeFollowerDisk(m.ReplicaID)))
		if !isUseful || !r.isCaughtUp(m.ReplicaID) {
			continue
		}
		// The standby has the busy views of the group.
		if isPreferred || (isFast && len(desired) > 1 && desired[0].Name == s.config.Node.Name && desired[1].Name == m.Name) {
			targetID = m.ReplicaID
			break
		}
		match := r.getProgress(m.ReplicaID).Match
		if targetID == raft.None || (isFast && !isTargetFast) || (isFast == isTargetFast && match > targetMatch) {
			targetID, targetMatch, isTargetFast = m.ReplicaID, match, isFast
		}
	}
	if targetID != raft.None {
		r.nextTransferTick = s.tickCount + transferBackoffTicks
		// The library ends a transfer after electionTicks. A slow node then keeps the pause, and tries again at once.
		if r.pauseForHandover(targetID); s.tickCount < r.handoverPauseEndTick {
			r.nextTransferTick = s.tickCount + electionTicks
		}
		s.logger.Info("transferring leadership", "group", r.group, "successor", r.getNode(targetID).Name)
		r.node.TransferLeader(targetID)
	}
}
