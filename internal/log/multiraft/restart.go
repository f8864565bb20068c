package multiraft

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
)

// A rollback to some instant cannot be told from a crash at that instant, so every start assumes that the disk
// has lost acknowledgements and votes. This file is the rule that makes such a replica safe
// (journal/decisions/restart-rule.md). It holds while at most a minority of each configuration has damaged disks.
//
//  1. A replica that is loaded from disk is unconfirmed: it neither sends nor handles Raft messages.
//  2. It polls every other member, learners too, of the newest committed configuration that it hears of.
//  3. Every running node answers, and then refuses votes to replicas that this configuration has removed (poll.go).
//  4. Two consecutive complete rounds confirm it. A round in which every answer is empty does not count.
//  5. It takes the highest term plus one, as already voted. That deposes the leader, whose match index is stale.
//  6. It votes and campaigns only for a log that reaches the highest last position of a voter in those rounds.
//  7. Only the process that a learner's entry names may create that replica (checkSnapshot, isLost).
//  8. A leader proposes nothing during a configuration change (buildProposal), and promotes no learner beside an
//     older member (changeExistingReplica). A removed replica keeps its log until every voter has stored the removal.
//  9. The commit records in the object store count as one more answer, for faults beyond a minority (package rollback).
//     A majority that has restarted waits for them.
//  10. If a majority restarts, the term is at least the time in milliseconds. A history that continues after a rollback of that
//     majority then repeats no lost term, so a record or a receipt that arrives later still shows the loss.
//  11. It stays unconfirmed while another log has skipped the last entries of a majority (rollback.Checker).
//     If the others of that majority have discarded theirs already, it keeps its log and takes no part in Raft (rollback.SkipRecord).
//
// A leader that commits with a lost acknowledgement either covers the entry in its answer to round 1, or has
// committed before round 2, in which an intact voter of its quorum reports it. The same holds for a lost vote.

const (
	// pollRetryTicks separates the requests of a replica that is unconfirmed or below its vote floor.
	pollRetryTicks = heartbeatTicks
	// removalPollTicks separates the requests of any other replica that hears no leader. A leader stops
	// replicating to a replica before that has learned of its removal.
	removalPollTicks = electionTicks
)

// restartState belongs to a replica ID, so it outlasts a snapshot. It is guarded by the loopLock, and is not stored.
type restartState struct {
	isUnconfirmed bool
	// lacksKeys marks a replica that waits for a snapshot (checkpoint_fetch.go). hasFetchFailed lets a leader replace it.
	lacksKeys, hasFetchFailed bool
	checker                   rollback.Checker
	// confirmationTerm is the term that the replica took when it was confirmed, or 0.
	confirmationTerm uint64
	// voteFloor is zero once the replica's own log has reached it.
	voteFloor logPosition
	// round is nil while the replica does not poll.
	round *pollRound
}

// pollRound collects the answers to requests that were sent after its creation.
type pollRound struct {
	config    groupConfig
	startTick int64
	answers   map[string]replicaSummary // by node name
	// previous is the result of the preceding complete round of config, or nil.
	previous *roundResult
}

// roundResult holds the highest term of a round's members, and the highest last position of its voters.
type roundResult struct {
	term      uint64
	lastEntry logPosition
}

func (r *restartState) isExcludedFromRaft() bool {
	return r.isUnconfirmed || r.checker.IsDiverged() || r.lacksKeys
}

func (r *restartState) needsRounds() bool { return r.isUnconfirmed || r.voteFloor != logPosition{} }

func (r *Replica) isOnlyMember() bool {
	return len(r.getNewestConfig().Members) == 1 && r.getNewestConfig().IsVoter(r.id)
}

// generateUniqueTerm returns at least minTerm. The result is random if an earlier clock error has put minTerm ahead of the clock.
func generateUniqueTerm(minTerm uint64) uint64 {
	const maxSkewMilliseconds, randomTermCount = 1000, 1 << 16
	clockTerm := uint64(max(0, time.Now().UnixMilli()))
	if minTerm > clockTerm+maxSkewMilliseconds {
		return minTerm + rand.Uint64N(randomTermCount)
	}
	return max(minTerm, clockTerm)
}

// tickRestart repeats the requests to all nodes, because one that has answered may have a newer configuration by now.
func (r *Replica) tickRestart() {
	state := &r.restart
	if r.getLastEntry().CompareTo(state.voteFloor) >= 0 {
		state.voteFloor = logPosition{}
	}
	if !state.needsRounds() {
		state.checker.ObserveCatchUp()
	}
	if r.session.tickCount%electionTicks == 0 && !state.isExcludedFromRaft() {
		r.checkPolledReceipts() // A receipt or a snapshot may arrive after the change of the term.
	}
	switch tickCount := r.session.tickCount; {
	case !state.needsRounds() && r.hasLiveLeader() && !r.needsReleasePoint():
		state.round = nil
	case !state.needsRounds() && tickCount%removalPollTicks != 0:
	case state.isUnconfirmed && r.isOnlyMember():
		if r.checkRound(r.getNewestConfig(), nil) && !r.session.isBlockedByRollback(true) {
			recorded := r.getRecordedEntries().GetLast()
			r.confirmRestart(generateUniqueTerm(max(r.term, recorded.Term))+1, recorded)
		}
	case state.round == nil:
		r.startRound(nil)
		r.queuePolls()
	case tickCount%pollRetryTicks == 0:
		r.queuePolls()
	}
}

func (r *Replica) startRound(previous *roundResult) {
	r.restart.round = &pollRound{config: r.getNewestConfig(), startTick: r.session.tickCount, answers: map[string]replicaSummary{}, previous: previous}
}

// queuePolls also asks the desired nodes and every replica that has sent a message. Their answers only supply a
// newer configuration, because the members of an old one may be gone.
func (r *Replica) queuePolls() {
	s, desired := r.session, r.session.host.getDesiredNodes(r.group)
	s.transport.updateSilentAddresses(desired)
	for _, node := range desired {
		s.poller.queuePoll(s.transport.getPeer(node), r)
	}
	for _, m := range r.restart.round.config.Members {
		s.poller.queuePoll(s.transport.getPeer(m.Node), r)
	}
	for _, remote := range r.remotes {
		s.poller.queuePoll(remote.peer, r)
	}
}

// recordAnswer adds the named node's answer to the current round.
func (r *Replica) recordAnswer(name string, answer replicaSummary) {
	s, state, round := r.session, &r.restart, r.restart.round
	round.answers[name] = answer
	r.recordReleasePoint(answer.Release)
	needsNewRound := r.observeAnswer(answer)
	s.poller.learnConfig(r.group, answer.getNewestConfig())
	if needsNewRound || r.getNewestConfig().GetVersion() > round.config.GetVersion() {
		r.startRound(nil)
		r.queuePolls()
		return
	}
	if round.config.IsRemoved(r.id) && !r.checkRemovedHistory(round.answers) && round.isStoredByAllVoters() {
		r.isRemoved = true
		s.checkpointer.wakeSignal.send()
	}
	if !state.needsRounds() {
		return
	}
	result, silentNodes, hasData := r.evaluateRound()
	if len(silentNodes) > 0 || !hasData {
		return
	}
	if !r.checkRound(round.config, round.answers) {
		return
	}
	isLastRound := state.isUnconfirmed && round.previous != nil
	if isLastRound && s.isBlockedByRollback(isMajorityRecovering(round.config, round.answers)) {
		return
	}
	if r.startRound(&result); round.previous == nil {
		r.queuePolls()
		return
	}
	floor := raftgroup.SelectLaterPosition(round.previous.lastEntry, result.lastEntry)
	if state.isUnconfirmed {
		r.confirmRestart(max(round.previous.term, result.term, r.term)+1, floor)
		r.checkCommittedHistory(round.answers)
	} else if floor.CompareTo(state.voteFloor) < 0 {
		state.voteFloor = floor // the former one was an entry that its only holder has lost
	}
}

func (round *pollRound) isStoredByAllVoters() bool {
	return !slices.ContainsFunc(round.config.Members, func(m member) bool {
		return !m.IsLearner && round.answers[m.Name].StoredConfigVersion < round.config.GetVersion()
	})
}

// evaluateRound combines the answers so far. The round is complete if it has data and no silent node.
func (r *Replica) evaluateRound() (result roundResult, silentNodes []Node, hasData bool) {
	s, round := r.session, r.restart.round
	recorded := r.getRecordedEntries().GetLast()
	result = roundResult{term: recorded.Term, lastEntry: recorded}
	// An only voter is not a minority, and its learners may have no replica yet.
	hasData = slices.Equal(round.config.GetConfState().Voters, []uint64{r.id})
	for _, m := range round.config.Members {
		answer, hasAnswered := round.answers[m.Name]
		if !hasAnswered && m.Name != s.config.Node.Name && !containsNode(silentNodes, m.Name) {
			silentNodes = append(silentNodes, s.transport.getPeer(m.Node).getNode())
		}
		hasData = hasData || answer.getNewestConfig().GetVersion() > 0
		result.term = max(result.term, answer.Term)
		// A replica that does not know that it is a voter cannot campaign, so nobody could reach its floor.
		if answer.ReplicaID == m.ReplicaID && !m.IsLearner && answer.Config.IsVoter(m.ReplicaID) {
			result.lastEntry = raftgroup.SelectLaterPosition(result.lastEntry, answer.LastEntry)
		}
	}
	hasRestarted := func(m member) bool {
		answer := round.answers[m.Name] // This replica has none.
		return answer.IsUnconfirmed || answer.ReplicaID != m.ReplicaID
	}
	if round.config.HasMajority(hasRestarted) {
		result.term = generateUniqueTerm(max(result.term, r.term))
	}
	return result, silentNodes, hasData
}

func (r *Replica) confirmRestart(term uint64, floor logPosition) {
	r.session.logger.Info("confirmed restart", "group", r.group, "term", term, "vote_floor", floor, "last_entry", r.getLastEntry())
	r.restart.isUnconfirmed, r.restart.confirmationTerm, r.restart.voteFloor = false, term, floor
	r.writeVote(term, r.id)
	r.createRawNode()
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
	case isFromLeader(m.messageType) && m.term < r.term && r.term == r.restart.confirmationTerm && r.leaderID == raft.None:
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
		return index <= r.commitIndex && r.log.getTerm(index) != 0 && r.log.getTerm(index) != term
	}
	return isConflict(m.logTerm, m.index) ||
		slices.ContainsFunc(m.message.Entries, func(entry *raftpb.Entry) bool { return isConflict(entry.GetTerm(), entry.GetIndex()) })
}
