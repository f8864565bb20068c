// Package restart decides when a replica that was loaded from disk may take part in Raft. It does no I/O and reads
// no clock.
//
// A rollback to some instant cannot be told from a crash at that instant, so every start assumes that the disk has lost
// acknowledgements and votes. This rule makes such a replica safe (journal/decisions/restart-rule.md). It holds while
// at most a minority of each configuration has damaged disks. Package multiraft implements clauses 3 and 7, and the
// leader's part of 8. A Gate implements the waits of 9 and 11.
//
//  1. A replica that is loaded from disk is unconfirmed: it neither sends nor handles Raft messages.
//  2. It polls every other member, learners too, of the newest committed configuration that it hears of.
//  3. Every running node answers, and then refuses votes to replicas that this configuration has removed.
//  4. Two consecutive complete rounds confirm it. A round in which every answer is empty does not count.
//  5. It takes the highest term plus one, as already voted. That deposes the leader, whose match index is stale.
//  6. It votes and campaigns only for a log that reaches the highest last position of a voter in those rounds.
//  7. Only the process that a learner's entry names may create that replica.
//  8. A leader proposes nothing during a configuration change, and promotes no learner beside an older member.
//     A removed replica keeps its log until every voter has stored the removal.
//  9. The commit records in the object store count as one more answer, for faults beyond a minority.
//     A majority that has restarted waits for them.
//  10. If a majority restarts, the term is at least the time in milliseconds. A history that continues after a rollback
//     of that majority then repeats no lost term, so a record or a receipt that arrives later still shows the loss.
//  11. It stays unconfirmed while another log has skipped the last entries of a majority. If the others of that
//     majority have discarded theirs already, it keeps its log and takes no part in Raft.
//
// A leader that commits with a lost acknowledgement either covers the entry in its answer to round 1, or has
// committed before round 2, in which an intact voter of its quorum reports it. The same holds for a lost vote.
package restart

import (
	"time"

	"github.com/nerola/logvec/internal/log/raftgroup"
)

const (
	// pollRetryTicks separates the requests of a replica that is unconfirmed or below its vote floor.
	pollRetryTicks = raftgroup.HeartbeatTicks
	// removalPollTicks separates the requests of any other replica.
	removalPollTicks = raftgroup.ElectionTicks
)

// Observation describes the local replica at an event.
type Observation struct {
	Tick            int64
	Time            time.Time
	NodeName        string
	ReplicaID, Term uint64
	// Config is the newest committed configuration that the node knows, including those of all answers.
	Config raftgroup.Config
	// RecordedEntry is the last entry in the commit records.
	RecordedEntry raftgroup.Position
}

// Gate lets the detection of a rollback overrule a round. answers is keyed by node name, and lacks the local replica.
type Gate interface {
	// CheckRound reports whether a complete round counts.
	CheckRound(config raftgroup.Config, answers map[string]Answer) bool
	// BlocksConfirmation reports whether the replica must wait although its last round counts.
	BlocksConfirmation(isMajorityRecovering bool) bool
	// RetainsRemovedLog reports whether a removed replica may be the last one with some committed entries.
	RetainsRemovedLog(answers map[string]Answer) bool
}

// Actions is what the replica must do after an event. The zero value does nothing.
type Actions struct {
	// SendsPolls repeats the requests of GetRound to all nodes, because one that has answered may have a newer
	// configuration by now.
	SendsPolls bool
	// ConfirmationTerm, if not 0, confirms the replica. It must store this term with a vote for itself.
	ConfirmationTerm uint64
	// MinTerm, if not 0, is a term that the confirmed replica must reach before its next vote.
	MinTerm         uint64
	DestroysReplica bool
}

// Rule is the state of one replica ID, so it outlasts a snapshot. It is not stored, and not safe for concurrent use.
// The zero value belongs to a replica that this process has created.
type Rule struct {
	isUnconfirmed    bool
	confirmationTerm uint64
	// voteFloor is zero once the replica's own log has reached it.
	voteFloor raftgroup.Position
	round     *Round
}

// NewUnconfirmedRule returns the state of a replica that was loaded from disk.
func NewUnconfirmedRule() Rule { return Rule{isUnconfirmed: true} }

// IsUnconfirmed reports whether the replica must neither send nor handle Raft messages.
func (r *Rule) IsUnconfirmed() bool { return r.isUnconfirmed }

// NeedsRounds reports whether the replica is unconfirmed or below its vote floor.
func (r *Rule) NeedsRounds() bool { return r.isUnconfirmed || r.voteFloor != raftgroup.Position{} }

// CanVoteFor reports whether the replica may vote for a log that ends at lastEntry, including its own.
func (r *Rule) CanVoteFor(lastEntry raftgroup.Position) bool {
	return !r.isUnconfirmed && lastEntry.CompareTo(r.voteFloor) >= 0
}

// GetVoteFloor returns the position that CanVoteFor requires.
func (r *Rule) GetVoteFloor() raftgroup.Position { return r.voteFloor }

// GetConfirmationTerm returns the term that the replica took when it was confirmed, or 0.
func (r *Rule) GetConfirmationTerm() uint64 { return r.confirmationTerm }

// GetRound returns nil while the replica does not poll. An answer counts only for the round of its request.
func (r *Rule) GetRound() *Round { return r.round }

// CancelRound discards all answers. ObserveTick starts again with a first round.
func (r *Rule) CancelRound() {
	if r.round != nil {
		r.round.Config = raftgroup.Config{} // It may belong to a lost history, and a queued request must not spread it.
	}
	r.round = nil
}

// StartFirstRound discards all answers, and polls again at once.
func (r *Rule) StartFirstRound(o Observation) Actions {
	r.round = newRound(o, nil)
	return Actions{SendsPolls: true}
}

// RaiseVoteFloor takes a recorded entry that the polls of a confirmed replica have missed.
func (r *Rule) RaiseVoteFloor(entry raftgroup.Position) {
	r.voteFloor, r.round = raftgroup.SelectLaterPosition(r.voteFloor, entry), nil
}

// ClearVoteFloor is for an only member whose recorded entries have become void. No round could lower its floor.
func (r *Rule) ClearVoteFloor() { r.voteFloor = raftgroup.Position{} }

// ObserveLastEntry takes the end of the replica's own log, before each ObserveTick.
func (r *Rule) ObserveLastEntry(lastEntry raftgroup.Position) {
	if lastEntry.CompareTo(r.voteFloor) >= 0 {
		r.ClearVoteFloor()
	}
}

// ObserveTick must be called at every tick. needsAnswers makes a replica poll although it has recovered, as one without
// a leader must: a leader stops replicating to a replica before that has learned of its removal.
func (r *Rule) ObserveTick(o Observation, needsAnswers bool, gate Gate) Actions {
	switch {
	case !r.NeedsRounds() && !needsAnswers:
		r.round = nil
	case !r.NeedsRounds() && o.Tick%removalPollTicks != 0:
	case r.isUnconfirmed && o.Config.IsOnlyMember(o.ReplicaID):
		if gate.CheckRound(o.Config, nil) && !gate.BlocksConfirmation(true) {
			return r.confirmReplica(generateUniqueTerm(max(o.Term, o.RecordedEntry.Term), o.Time)+1, o.RecordedEntry)
		}
	case r.round == nil:
		return r.StartFirstRound(o)
	default:
		return Actions{SendsPolls: o.Tick%pollRetryTicks == 0}
	}
	return Actions{}
}

// ObserveAnswer adds the named node's answer to the current round.
func (r *Rule) ObserveAnswer(o Observation, name string, answer Answer, gate Gate) Actions {
	round := r.round
	round.Answers[name] = answer
	if o.Config.GetVersion() > round.Config.GetVersion() {
		return r.StartFirstRound(o)
	}
	isRemoved := round.Config.IsRemoved(o.ReplicaID) && !gate.RetainsRemovedLog(round.Answers)
	actions := r.finishRound(o, gate)
	actions.DestroysReplica = isRemoved && round.isStoredByAllVoters()
	return actions
}

// finishRound does nothing unless the round is needed and complete, and gate accepts it.
func (r *Rule) finishRound(o Observation, gate Gate) Actions {
	round := r.round
	if !r.NeedsRounds() || !round.IsComplete() || !gate.CheckRound(round.Config, round.Answers) {
		return Actions{}
	}
	isLastRound := r.isUnconfirmed && round.previous != nil
	if isLastRound && gate.BlocksConfirmation(IsMajorityRecovering(round.Config, round.Answers)) {
		return Actions{}
	}
	result := round.computeResult(o)
	r.round = newRound(o, &result)
	if round.previous == nil {
		return Actions{SendsPolls: true}
	}
	floor := raftgroup.SelectLaterPosition(round.previous.lastEntry, result.lastEntry)
	if r.isUnconfirmed {
		return r.confirmReplica(max(round.previous.term, result.term, o.Term)+1, floor)
	}
	if floor.CompareTo(r.voteFloor) < 0 {
		r.voteFloor = floor // The former one was an entry that its only holder has lost.
		// That entry may have been committed, so clause 10 applies.
		return Actions{MinTerm: generateUniqueTerm(max(result.term, o.Term), o.Time)}
	}
	return Actions{}
}

func (r *Rule) confirmReplica(term uint64, floor raftgroup.Position) Actions {
	r.isUnconfirmed, r.confirmationTerm, r.voteFloor = false, term, floor
	return Actions{ConfirmationTerm: term}
}
