package multiraft

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/statemachine"
)

const (
	maxMessageBytes = 512 << 10
	// maxInflightBytes bounds what a leader reads and queues per group for a follower that catches up. It
	// holds three batches of a bulk load, so that the follower receives one while it syncs another.
	maxInflightBytes    = 6 << 20
	maxInflightMessages = 1024
	// maxApplyBytes bounds one Ready, so that replaying a long log does not delay other groups.
	maxApplyBytes = 1 << 20
	// maxReadyCount per iteration lets a single voter propose, commit and apply without yielding.
	maxReadyCount = 3
	// maxUncommittedBytes postpones proposals, so that commands wait where they can still be rejected.
	maxUncommittedBytes  = 16 << 20
	minCommitWindowBytes = 1 << 20
	// uncommittedOverheadBytes is charged per uncommitted entry, which also bounds their number.
	uncommittedOverheadBytes = maxUncommittedBytes / maxInflightMessages
)

// createRawNode makes the replica a follower with its current term, vote and log.
func (r *Replica) createRawNode() {
	r.loadRawNode()
	r.election.ObserveVote(r.session.tickCount)
}

func (r *Replica) loadRawNode() {
	node, err := raft.NewRawNode(&raft.Config{
		ID: r.id, ElectionTick: electionTicks / heartbeatTicks, HeartbeatTick: 1,
		Storage: raftStorage{r}, Applied: r.appliedIndex, AsyncStorageWrites: true,
		MaxSizePerMsg: maxMessageBytes, MaxCommittedSizePerReady: maxApplyBytes,
		MaxInflightMsgs: maxInflightMessages, MaxInflightBytes: maxInflightBytes,
		CheckQuorum: true, PreVote: true, StepDownOnRemoval: true, DisableProposalForwarding: true,
		Logger: libraryLogger{r.session.logger.With("group", r.group)},
	})
	if err != nil {
		panic(fmt.Sprintf("start group=%d: %v", r.group, err))
	}
	r.rawNode, r.steady.role = node, steadyNone
}

func (r *Replica) start() {
	r.createRawNode()
	r.isActive = true
	r.updateMembers()
	r.publishLogStatus()
	r.publishStatus()
	r.application.Start()
	r.markDirty()
}

func (r *Replica) stop() {
	if !r.isActive {
		return
	}
	r.isActive = false
	if r.leadership.IsLeader {
		r.setLeadership(Leadership{Term: r.term})
	}
	r.application.Stop()
}

func (r *Replica) markDirty() {
	if !r.isDirty {
		r.isDirty = true
		r.session.dirtyReplicas = append(r.session.dirtyReplicas, r)
	}
}

func isFromLeader(messageType raftpb.MessageType) bool {
	return messageType == raftpb.MsgApp || messageType == raftpb.MsgHeartbeat
}

func (r *Replica) stepMessage(m *raftpb.Message) {
	if isFromLeader(m.GetType()) && m.GetTerm() >= r.term {
		r.election.ObserveLeaderMessage(r.session.tickCount)
	}
	_ = r.getRawNode().Step(m) // fails only for a response from a replica that was removed
	r.markDirty()
}

func (r *Replica) tickRaft() {
	r.policy.ObserveLog(r.session.tickCount, r.log.GetLastIndex(), r.session.isWALStalled())
	r.recentCommittedBytes[r.session.tickCount%maxSuccessorLagTicks] = 0
	r.lacksQuorumContact = r.leaderID == r.id && !r.hasHeardQuorum()
	r.tickRestart()
	r.repeatLostReadRound()
	if r.leaderID != r.id {
		r.tickElection()
	} else if r.session.tickCount%heartbeatTicks == 0 {
		r.getRawNode().Tick() // The heartbeats of all groups share frames.
	}
	r.markDirty()
	if r.leadership.IsLeader {
		r.reconcileMembers()
	}
	r.publishLogStatus()
	r.publishStatus()
}

// advanceRaft runs one loop iteration for the replica.
func (r *Replica) advanceRaft() {
	if r.isActive && r.steady.role != steadyNone {
		r.applySteadyEntries()
	} else if r.isActive {
		for i := 0; i < maxReadyCount && r.getRawNode().HasReady(); i++ {
			r.processReady()
			if i == maxReadyCount-1 {
				r.isDirty = false
				r.markDirty()
				return
			}
		}
	}
	r.isDirty = false
}

// getCommitWindowBytes limits uncommittedBytes to what has committed within maxSuccessorLagTicks. Behind a saturated
// link, commands then wait where the next leader can take them over, and not for seconds in the send queues.
func (r *Replica) getCommitWindowBytes() int {
	return min(max(r.sumRecentCommittedBytes(), minCommitWindowBytes), maxUncommittedBytes)
}

func (r *Replica) sumRecentCommittedBytes() (committedBytes int) {
	for _, byteCount := range r.recentCommittedBytes {
		committedBytes += byteCount
	}
	return committedBytes
}

func (r *Replica) buildProposal() (isProposed bool) {
	if !r.leadership.IsLeader || !r.hasProposal.Load() || r.uncommittedBytes >= r.getCommitWindowBytes() ||
		r.policy.GetAwaitedSuccessor(r.session.tickCount) != 0 || r.isChangingConfig() || r.session.isWALBlocked() {
		return false
	}
	// A message of this iteration may have deposed the leader, which ends the steady state.
	if r.steady.role != steadyLeader {
		if status := r.getRawNode().BasicStatus(); status.RaftState != raft.StateLeader || status.LeadTransferee != raft.None {
			return false
		}
	}
	r.hasProposal.Store(false)
	data := r.application.BuildProposal(r.term, statemachine.RaftIndex(r.log.GetLastIndex()+1))
	if len(data) == 0 {
		return false
	}
	if len(data) > MaxEntryBytes {
		panic(fmt.Sprintf("propose in group=%d: length=%d exceeds MaxEntryBytes=%d", r.group, len(data), MaxEntryBytes))
	}
	if !r.proposeSteadyEntry(data) {
		if err := r.getRawNode().Propose(data); err != nil {
			panic(fmt.Sprintf("propose in group=%d as its leader: %v", r.group, err))
		}
	}
	r.uncommittedBytes += len(data) + uncommittedOverheadBytes
	r.isBulkLoading = len(data) >= bulkEntryBytes
	r.session.catchUp.addWriteCredit(r, len(data))
	if r.isBulkLoading {
		r.session.loopSignal.send() // for its next entry
	}
	return true
}

func (r *Replica) processReady() {
	ready := r.getRawNode().Ready()
	if ready.SoftState != nil {
		r.leaderID = ready.Lead
	}
	r.appendRecords(&ready)
	r.updateLeadership()
	for _, m := range ready.Messages {
		switch m.GetType() {
		case raftpb.MsgStorageAppend:
			for _, response := range m.Responses {
				if response.GetType() == raftpb.MsgStorageAppendResp {
					// The entries are readable from the log now. Confirming that before the sync lets a leader
					// apply what its followers have committed, however slow its own disk is.
					r.stepMessage(response)
				} else {
					r.sendAfterSync(response)
				}
			}
		case raftpb.MsgStorageApply:
			for _, entry := range m.Entries {
				r.applyEntry(entry)
			}
			r.stepMessage(m.Responses[0])
			r.updateLeadership()
		case raftpb.MsgVote:
			// A candidate that won on the votes of others and then lost its term in a crash could lead
			// that term twice.
			r.sendAfterSync(m)
		default:
			r.sendMessage(m)
		}
	}
	r.markDirty() // for its reads
}

func (r *Replica) appendRecords(ready *raft.Ready) {
	s := r.session
	if state := ready.HardState; !raft.IsEmptyHardState(state) {
		r.commitIndex = state.GetCommit()
		if state.GetTerm() != r.term || state.GetVote() != r.vote {
			r.writeVote(state.GetTerm(), state.GetVote())
			r.election.ObserveVote(s.tickCount)
		}
	}
	for _, entry := range ready.Entries {
		r.appendEntry(entry)
	}
}

func (r *Replica) appendEntry(entry *raftpb.Entry) {
	r.log.AppendEntry(entry, r.writeEntry(entry))
	r.session.hasAppendedRecords = true
}

func (r *Replica) applyEntry(entry *raftpb.Entry) {
	if entry.GetIndex() != r.appliedIndex+1 {
		panic(fmt.Sprintf("apply in group=%d: index=%d does not follow applied_index=%d", r.group, entry.GetIndex(), r.appliedIndex))
	}
	if entry.GetTerm() != r.appliedTerm {
		r.recordTermChange(entry.GetTerm())
	}
	r.appliedIndex, r.appliedTerm = entry.GetIndex(), entry.GetTerm()
	data := entry.Data
	if entry.GetType() != raftpb.EntryNormal {
		r.applyConfigChange(entry)
		data = nil
	}
	if len(data) > 0 && r.leadership.IsLeader {
		r.uncommittedBytes -= len(data) + uncommittedOverheadBytes
		r.recentCommittedBytes[r.session.tickCount%maxSuccessorLagTicks] += len(data) + uncommittedOverheadBytes
	}
	r.application.Apply(Entry{Index: statemachine.RaftIndex(r.appliedIndex), Term: r.appliedTerm, Data: data})
	r.session.host.metrics.appliedEntries.Inc()
}

func (r *Replica) updateLeadership() {
	leadership := Leadership{Term: r.term, IsLeader: r.leaderID == r.id && r.appliedTerm == r.term, Leader: r.getNode(r.leaderID)}
	if leadership != r.leadership {
		r.setLeadership(leadership)
	}
}

func (r *Replica) setLeadership(leadership Leadership) {
	if leadership.IsLeader {
		r.session.logger.Info("became leader", "group", r.group, "term", r.term)
		r.session.host.metrics.electionsWon.Inc()
		r.configChangeIndex = r.appliedIndex
	} else if r.leadership.IsLeader {
		r.session.latency.recordLeadershipLoss(r)
	}
	r.leadership, r.uncommittedBytes = leadership, 0
	r.policy.ObserveLeaderChange()
	r.publishStatus()
	failedReads := r.reads.reset(leadership.IsLeader)
	r.application.SetLeadership(leadership)
	for _, read := range failedReads {
		read.FinishRound(ErrNotLeader)
	}
}
