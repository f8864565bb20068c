package multiraft

import (
	"context"
	"slices"

	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// This file passes a replica's events to its rollback.Checker and to the node's rollback.Detector, and executes
// their decisions.

func (r *Replica) describeLog() rollback.Log {
	return rollback.Log{
		FirstIndex: r.log.GetFirstIndex(), CommitIndex: r.commitIndex, LastEntry: r.getLastEntry(),
		TermChanges: *r.termChanges.Load(), GetTerm: r.log.GetTerm,
	}
}

func (r *Replica) describeRound(answers map[string]replicaSummary) rollback.Round {
	s := r.session
	round := rollback.Round{NodeName: s.config.Node.Name, Log: r.describeLog(), Answers: map[string]rollback.Answer{}}
	round.Own = rollback.Answer{
		ReplicaID: r.id, Term: r.term, LastEntry: r.getLastEntry(), Config: r.getCommittedConfig(),
		SkipRecords: s.poller.skipRecords[r.group],
	}
	for name, answer := range answers {
		round.Answers[name] = rollback.Answer{
			ReplicaID: answer.ReplicaID, Term: answer.Term, LastEntry: answer.LastEntry, Config: answer.Config,
			Gap: answer.Gap, SkipRecords: answer.SkipRecords,
		}
	}
	return round
}

func (r *Replica) getRecordedEntries() rollback.RecordedEntries {
	return r.session.getDetector().GetRecordedEntries(r.group)
}

// lacksKnownHolder reports whether only a member that has not answered this unconfirmed replica can have the
// recorded entries.
func (r *Replica) lacksKnownHolder() bool {
	return r.restart.IsUnconfirmed() && !r.restart.checker.HasSeenHolder(r.getLastEntry(), r.getRecordedEntries())
}

// observeAnswer returns true if the replica must start a new round, to pass on a new skip record.
func (r *Replica) observeAnswer(answer replicaSummary) (needsNewRound bool) {
	if !r.restart.IsUnconfirmed() {
		return false
	}
	checker := &r.restart.checker
	checker.ObserveReceipt(answer.Receipt)
	checker.ObserveLastEntry(answer.LastEntry)
	needsNewRound = checker.ObserveGap(r.describeRound(nil).Own, rollback.Answer{Gap: answer.Gap, SkipRecords: answer.SkipRecords})
	if needsNewRound {
		r.session.poller.addSkipRecords(r.group, checker.GetOwnSkips())
	}
	return needsNewRound
}

// addSkipRecords starts a checkpoint if a record is new.
func (poller *poller) addSkipRecords(group statemachine.ShardID, added rollback.SkipRecords) {
	if records, isChanged := poller.skipRecords[group].AppendRecords(added); isChanged {
		poller.skipRecords[group] = records
		poller.session.checkpointer.wakeSignal.send()
	}
}

// hasStoredSkipRecords reports whether the checkpoint has each of records that follows the restart of a majority.
func (poller *poller) hasStoredSkipRecords(group statemachine.ShardID, records rollback.SkipRecords) bool {
	return !slices.ContainsFunc(records.SelectRestarts(), func(record rollback.SkipRecord) bool {
		return !slices.Contains(poller.storedSkipRecords[group], record)
	})
}

// awaitsSkipRecords reports whether the replica may hold lost entries, and some member has not answered its round.
func (r *Replica) awaitsSkipRecords() bool {
	round := r.restart.GetRound()
	return r.restart.IsUnconfirmed() && r.restart.checker.MayHoldLostEntries() && (round == nil || !round.IsComplete())
}

// checkStartGate takes the answers of a complete round, which lack this replica. A voter below its vote floor counts
// as restarted, because its log may lack entries that it has acknowledged.
func (r *Replica) checkStartGate(config groupConfig, answers map[string]replicaSummary) rollback.GateDecision {
	isEmptyVoter := func(m member) bool {
		answer, hasAnswered := answers[m.Name]
		return hasAnswered && !m.IsLearner && answer.GetNewestConfig().GetVersion() == 0
	}
	return r.session.getDetector().CheckRestart(rollback.Restart{
		Config: config, IsMajority: restart.IsMajorityRecovering(config, answers),
		HasEmptyVoter: slices.ContainsFunc(config.Members, isEmptyVoter), UncheckedRestartCount: len(r.session.poller.uncheckedRestarts[r.group]),
	})
}

// rollbackGate implements restart.Gate.
type rollbackGate struct{ replica *Replica }

func (g rollbackGate) BlocksConfirmation(isMajorityRecovering bool) bool {
	r := g.replica
	return r.session.isBlockedByRollback(isMajorityRecovering) || isMajorityRecovering && !r.storeUncheckedRestart()
}

func (g rollbackGate) CheckRound(config groupConfig, answers map[string]replicaSummary) bool {
	r := g.replica
	if r.checkStartGate(config, answers) != rollback.GateOpen {
		return false
	}
	checker, round := &r.restart.checker, r.describeRound(answers)
	checker.CheckRecordedEntries(round, r.getRecordedEntries())
	if !r.restart.IsUnconfirmed() {
		return true
	}
	if r.session.getDetector().IsMajorityRolledBack(r.group, config, round) {
		checker.ObserveRolledBackMajority()
	}
	nodesToEmpty, isNew := checker.CheckMajorityHistory(round)
	if isNew {
		r.session.logger.Error(
			"a replica has followed rolled-back disks, and would erase entries that a majority of the voters has",
			"group", r.group, "nodes_to_empty", nodesToEmpty, "last_entry", r.getLastEntry(),
			"remedy", "see docs/operations/rollback.md, Returning to the latest disks")
	}
	if checker.IsDiverged() && len(nodesToEmpty) == 0 {
		r.checkCommittedHistory(answers)
	}
	return !checker.LacksRecordedEntry() && len(nodesToEmpty) == 0
}

// checkCommittedHistory excludes a replica that returns to its latest disk alone, if another log has replaced
// its entries.
func (r *Replica) checkCommittedHistory(answers map[string]replicaSummary) {
	if name, isFound := r.describeRound(answers).FindReplacingNode(); isFound {
		r.markDiverged(name)
	}
}

// needsAnswersBeforeReplacement reports whether this removed replica may hold lost entries that its poll has not detected
// yet, so that a snapshot from senderName for a later replica ID must wait. The answer of senderName is required, because
// it has the gap. Unless that is the restart of a majority, other members get only electionTicks to answer, because
// the replacement of a failed voter may depend on the snapshot.
func (r *Replica) needsAnswersBeforeReplacement(senderName string) bool {
	if !r.restart.IsUnconfirmed() {
		return false
	}
	round := r.restart.GetRound()
	if round == nil || !round.Answers[senderName].Config.IsRemoved(r.id) || r.awaitsSkipRecords() {
		return true
	}
	return !round.IsComplete() && r.session.tickCount-round.StartTick < electionTicks
}

// RetainsRemovedLog needs no complete round, because a snapshot for a later replica of this node may precede one.
func (g rollbackGate) RetainsRemovedLog(answers map[string]replicaSummary) bool {
	r := g.replica
	r.checkCommittedHistory(answers)
	return r.restart.checker.HoldsLostEntries() || r.awaitsSkipRecords() || r.describeRound(answers).IsContradictedByOtherNode()
}

// markDiverged excludes a replica whose committed entries the node otherName has replaced.
func (r *Replica) markDiverged(otherName string) {
	if r.restart.checker.ObserveReplacedEntries() {
		r.session.logger.Error(
			"replica has committed entries that its leader lacks, because a majority of the disks has lost data",
			"group", r.group, "commit_index", r.commitIndex, "other_node", otherName,
			"remedy", "save a copy of this node's data directory, which may be the only one with those entries; "+
				"then see docs/operations/rollback.md")
	}
}

func (r *Replica) stopIfRecordedEntryIsLost() {
	switch lostEntry, isLost := r.describeLog().FindLostEntry(r.getRecordedEntries()); {
	case !isLost:
	case r.restart.isExcludedFromRaft():
		r.restart.checker.ObserveLostEntry(lostEntry, r.GetRecordID())
	default: // The replica was confirmed before the node knew of the entry. The next start excludes it.
		if s := r.session; s.finalNoticesSent.Load() == nil {
			s.finalNoticesSent.Store(new(s.startRollbackNotices(context.WithoutCancel(s.ctx))))
		}
		r.session.fail(errcode.Errorf(errcode.Internal, "group=%d has last_entry=%+v without the committed entry=%+v: %s",
			r.group, r.getLastEntry(), lostEntry, rollbackRemedy))
	}
}

// applyRecordedEntries also gives a confirmed replica the term and the vote floor that its poll would have taken from
// the records.
func (r *Replica) applyRecordedEntries() {
	r.stopIfRecordedEntryIsLost()
	if r.restart.NeedsRounds() {
		// An answer that is older than the records would look like a rolled-back disk, even if another one has reached them.
		r.restart.CancelRound()
	}
	recorded := r.getRecordedEntries().GetLast()
	if r.restart.isExcludedFromRaft() || r.getLastEntry().Term >= recorded.Term {
		return
	}
	r.restart.RaiseVoteFloor(recorded)
	if r.term < recorded.Term {
		r.becomeFollower(recorded.Term)
	}
	if r.getNewestConfig().IsOnlyMember(r.id) {
		rollbackGate{r}.CheckRound(r.config, nil)
	}
}

// recordTermChange precedes the application of the first entry of nextTerm.
func (r *Replica) recordTermChange(nextTerm uint64) {
	change := rollback.TermChange{LastEntry: logPosition{Term: r.appliedTerm, Index: r.appliedIndex}, NextTerm: nextTerm}
	keepsRestarts := len(r.session.poller.uncheckedRestarts[r.group]) > 0
	r.termChanges.Store(new(r.termChanges.Load().AppendChange(change, keepsRestarts)))
	r.stopIfRecordedEntryIsLost()
	r.checkPolledReceipts()
}

func (r *Replica) checkPolledReceipts() {
	for _, receipt := range r.restart.checker.ListReceipts() {
		r.CheckReceipt(receipt)
	}
}

func (r *Replica) hasSkippedEntry(entry logPosition) bool {
	return r.termChanges.Load().SkipsEntry(entry)
}

// GetRecordID returns the rollback.Receipt.RecordID for an entry that this replica has applied.
func (r *Replica) GetRecordID() uint64 { return r.session.guard.Load().recorder.GetReceiptRecordID() }

// WaitUntilRecorded returns true once a commit record in the object store covers the entry of a receipt. It returns
// false after statemachine.RequestTimeout, and when the session or its history ends.
func (r *Replica) WaitUntilRecorded(entry raftgroup.Position) bool {
	guard := r.session.guard.Load()
	ctx, cancel := context.WithTimeout(guard.ctx, statemachine.RequestTimeout)
	defer cancel()
	return guard.recorder.WaitUntilRecorded(ctx, r.group, entry)
}

// recordSyncedEntry is rollback.Recorder.WaitUntilRecorded after the sync of an applied entry, as captureSyncedEntry requires.
func (r *Replica) recordSyncedEntry(ctx context.Context, guard *rollbackGuard, entry raftgroup.Position) bool {
	_, err := r.session.wal.Sync(ctx)
	return err == nil && guard.recorder.WaitUntilRecorded(ctx, r.group, entry)
}

// captureSyncedEntry returns the last applied and synced entry if that has the current term, and otherwise zero. A record
// that its node's log does not reach then proves a rollback of that disk.
func (r *Replica) captureSyncedEntry() raftgroup.Position {
	entry := r.captureReceipt().GetEntry()
	for entry.Term != 0 && entry.Index >= r.log.GetFirstIndex() && !r.session.wal.IsSynced(r.log.GetSlots(entry.Index)[0].Location) {
		if entry.Index--; r.log.GetTerm(entry.Index) != entry.Term {
			return raftgroup.Position{}
		}
	}
	return entry
}

// captureReceipt returns the last applied entry if that has the current term, and otherwise zero.
func (r *Replica) captureReceipt() rollback.Receipt {
	if r.appliedTerm != r.term || r.restart.isExcludedFromRaft() {
		return rollback.Receipt{}
	}
	return rollback.Receipt{Term: r.appliedTerm, Index: r.appliedIndex, RecordID: r.GetRecordID()}
}

// CheckReceipt returns false if the replica must not serve the holder of receipt, because it has skipped the entry or
// leads an earlier term. The node then verifies the receipt in the background, and stops if the entry is lost.
func (r *Replica) CheckReceipt(receipt rollback.Receipt) bool {
	status := r.GetStatus()
	lacksEntry := r.hasSkippedEntry(receipt.GetEntry()) || status.IsLeader && status.Term < receipt.Term
	return !lacksEntry || r.session.guard.Load().recorder.ReportRefusedReceipt(r.group, receipt, r.hasSkippedEntry)
}
