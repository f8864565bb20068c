package multiraft

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/rollback"
)

// This file passes the events of a replica to its restart.Rule, and executes the actions.

// restartState belongs to a replica ID, so it outlasts a snapshot. It is guarded by the loopLock, and is not stored.
type restartState struct {
	restart.Rule
	checker rollback.Checker
	// lacksKeys marks a replica that waits for a snapshot (checkpoint_fetch.go). hasFetchFailed lets a leader replace it.
	lacksKeys, hasFetchFailed bool
	// uncheckedRestart is the last one that this replica's poll has described. needsNewRound is set until a round carries it.
	uncheckedRestart rollback.UncheckedRestart
	needsNewRound    bool
}

func (r *restartState) isExcludedFromRaft() bool {
	return r.IsUnconfirmed() || r.checker.IsDiverged() || r.lacksKeys
}

func (r *Replica) observeRestart() restart.Observation {
	return restart.Observation{
		Tick: r.session.tickCount, Time: time.Now(), NodeName: r.session.config.Node.Name, ReplicaID: r.id, Term: r.term,
		Config: r.getNewestConfig(), RecordedEntry: r.getRecordedEntries().GetLast(),
	}
}

func (r *Replica) tickRestart() {
	state := &r.restart
	r.updateRecordingVoter()
	state.ObserveLastEntry(r.getLastEntry())
	if !state.NeedsRounds() {
		state.checker.ObserveCatchUp()
	}
	if r.session.tickCount%electionTicks == 0 && !state.isExcludedFromRaft() {
		r.checkPolledReceipts() // A receipt or a snapshot may arrive after the change of the term.
	}
	needsAnswers := !r.hasLiveLeader() || r.needsReleasePoint()
	r.executeRestartActions(state.ObserveTick(r.observeRestart(), needsAnswers, rollbackGate{r}))
}

// recordAnswer adds the named node's answer to the current round.
func (r *Replica) recordAnswer(name string, answer replicaSummary) {
	round := r.restart.GetRound()
	r.recordReleasePoint(answer.Release)
	needsNewRound := r.observeAnswer(answer)
	r.session.poller.learnConfig(r.group, answer.GetNewestConfig())
	r.acceptReturnedDisk(name, answer)
	if needsNewRound {
		r.executeRestartActions(r.restart.StartFirstRound(r.observeRestart()))
		return
	}
	actions := r.restart.ObserveAnswer(r.observeRestart(), name, answer, rollbackGate{r})
	r.executeRestartActions(actions)
	if actions.ConfirmationTerm != 0 {
		r.checkCommittedHistory(round.Answers)
	}
	if r.restart.needsNewRound {
		r.restart.needsNewRound = false
		r.executeRestartActions(r.restart.StartFirstRound(r.observeRestart()))
	}
}

func (r *Replica) executeRestartActions(actions restart.Actions) {
	s := r.session
	if actions.SendsPolls {
		s.poller.queuePolls(r)
	}
	if actions.MinTerm > r.term && !r.restart.isExcludedFromRaft() {
		r.becomeFollower(actions.MinTerm)
	}
	if actions.DestroysReplica {
		r.isRemoved = true
		s.checkpointer.wakeSignal.send()
	}
	if term := actions.ConfirmationTerm; term != 0 {
		s.logger.Info("confirmed restart",
			"group", r.group, "term", term, "vote_floor", r.restart.GetVoteFloor(), "last_entry", r.getLastEntry())
		r.writeVote(term, r.id)
		r.createRawNode()
	}
}

// admitMessage reports whether the replica may step m.
func (r *Replica) admitMessage(m *receivedMessage) bool {
	switch {
	case r.restart.isExcludedFromRaft():
		return false
	case m.messageType == raftpb.MsgPreVote || m.messageType == raftpb.MsgVote:
		return r.canVoteFor(logPosition{Term: m.logTerm, Index: m.index}) && !r.getNewestConfig().IsRemoved(m.from)
	case m.messageType == raftpb.MsgTimeoutNow:
		return r.canCampaign()
	case isFromLeader(m.messageType) && m.term < r.term && r.term == r.restart.GetConfirmationTerm() && r.leaderID == raft.None:
		// Any response would depose this leader. This one also makes it campaign without an election timeout.
		r.sendMessage(&raftpb.Message{Type: raftpb.MsgTimeoutNow.Enum(), From: &r.id, To: &m.from, Term: &r.term})
		return false
	case m.messageType == raftpb.MsgApp && m.term >= r.term && r.conflictsWithCommittedEntries(m):
		r.markDiverged(r.getNode(m.from).Name)
		return false
	}
	return true
}

// conflictsWithCommittedEntries compares terms, which the library omits below the commit index.
func (r *Replica) conflictsWithCommittedEntries(m *receivedMessage) bool {
	isConflict := func(term, index uint64) bool {
		return index <= r.commitIndex && r.log.GetTerm(index) != 0 && r.log.GetTerm(index) != term
	}
	return isConflict(m.logTerm, m.index) ||
		slices.ContainsFunc(m.message.Entries, func(entry *raftpb.Entry) bool { return isConflict(entry.GetTerm(), entry.GetIndex()) })
}
