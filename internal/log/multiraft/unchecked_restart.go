package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// A rollback.UncheckedRestart belongs to its group, as skip records do. Before the polling replica is confirmed, every
// member has it in memory, and a majority of the voters has stored it. A member that loses it polls all others at its start,
// and their replies return it. So any leader has it, and its snapshots pass it on. Each node keeps it until it has compared
// it with commit records that it read after the restart.

// uncheckedRestarts has each group's restarts of a majority that still await commit records, or that those have shown
// to be rollbacks. It outlasts a replica and a history. Its slices are immutable.
type uncheckedRestarts map[statemachine.ShardID][]rollback.UncheckedRestart

func (u uncheckedRestarts) hasRestart(group statemachine.ShardID, unchecked rollback.UncheckedRestart) bool {
	return slices.ContainsFunc(u[group], unchecked.IsEqual)
}

// addRestart ignores a duplicate.
func (u uncheckedRestarts) addRestart(group statemachine.ShardID, unchecked rollback.UncheckedRestart) (isNew bool) {
	if isNew = !u.hasRestart(group, unchecked); isNew {
		u[group] = append(slices.Clip(u[group]), unchecked)
	}
	return isNew
}

func (u uncheckedRestarts) removeRestart(group statemachine.ShardID, unchecked rollback.UncheckedRestart) {
	if u[group] = slices.DeleteFunc(slices.Clone(u[group]), unchecked.IsEqual); len(u[group]) == 0 {
		delete(u, group)
	}
}

// addUncheckedRestarts keeps those of restarts that the node has not checked, and starts a checkpoint if one is new.
func (poller *poller) addUncheckedRestarts(group statemachine.ShardID, restarts ...rollback.UncheckedRestart) {
	s := poller.session
	guard := s.guard.Load()
	for _, unchecked := range restarts {
		if !guard.checkedRestarts.hasRestart(group, unchecked) && poller.uncheckedRestarts.addRestart(group, unchecked) {
			s.checkpointer.wakeSignal.send()
			guard.restartSignal.send()
		}
	}
}

// hasStoredRestarts reports whether a checkpoint has captured each of restarts that the node has not checked.
func (poller *poller) hasStoredRestarts(group statemachine.ShardID, restarts ...rollback.UncheckedRestart) bool {
	checked := poller.session.guard.Load().checkedRestarts
	return !slices.ContainsFunc(restarts, func(unchecked rollback.UncheckedRestart) bool {
		return !checked.hasRestart(group, unchecked) && !poller.capturedRestarts.hasRestart(group, unchecked)
	})
}

// storeUncheckedRestart takes the restart of a majority whose current round would confirm the replica. It returns true if the
// node has read the commit records, or once enough members have stored that restart.
func (r *Replica) storeUncheckedRestart() (mayConfirm bool) {
	s, state, config, lastEntry := r.session, &r.restart, r.getNewestConfig(), r.getLastEntry()
	if s.getDetector().HasReadRecords(config) {
		return true
	}
	if config.IsOnlyMember(r.id) {
		// Its term changes show the rollback beside its record. The restart only makes a later member read that record,
		// and each start without the records adds another, so the confirmation needs no checkpoint.
		s.poller.addUncheckedRestarts(r.group, rollback.UncheckedRestart{Config: config, Logs: map[string]rollback.PolledLog{
			s.config.Node.Name: {ReplicaID: r.id, LastEntry: lastEntry, RecordLimit: lastEntry},
		}})
		return true
	}
	if current := state.GetRound().DescribeRestart(lastEntry); !state.uncheckedRestart.IsContinuedBy(current) {
		state.uncheckedRestart, state.needsNewRound = current, true
	}
	s.poller.addUncheckedRestarts(r.group, state.uncheckedRestart)
	return !state.needsNewRound && len(r.listAwaitedDisks()) == 0
}

// listAwaitedDisks returns the voters that have not stored the restart which the replica has described, unless a majority
// has. The current round must be complete. A node without its replica counts for neither, because it may not know the
// cluster version.
func (r *Replica) listAwaitedDisks() (nodes []Node) {
	s, round := r.session, r.restart.GetRound()
	if !r.restart.IsUnconfirmed() || r.restart.uncheckedRestart.Logs == nil {
		return nil
	}
	answers := maps.Clone(round.Answers)
	answers[s.config.Node.Name] = replicaSummary{
		ReplicaID: r.id, HasUnstoredRestarts: !s.poller.hasStoredRestarts(r.group, r.restart.uncheckedRestart),
	}
	hasReplica := func(m member) bool { return answers[m.Name].ReplicaID == m.ReplicaID }
	if round.Config.HasMajority(func(m member) bool { return hasReplica(m) && !answers[m.Name].HasUnstoredRestarts }) {
		return nil
	}
	for _, m := range round.Config.Members {
		if !m.IsLearner && hasReplica(m) && answers[m.Name].HasUnstoredRestarts {
			nodes = append(nodes, m.Node)
		}
	}
	return nodes
}

// runRestartChecks reads the commit records again for each new restart, because the node's first listing may precede that.
func (g *rollbackGuard) runRestartChecks() {
	for {
		pending := uncheckedRestarts{}
		g.runLocked(func() { pending = g.selectPendingRestarts() })
		if len(pending) == 0 {
			select {
			case <-g.restartSignal:
				continue
			case <-g.ctx.Done():
				return
			}
		}
		if listing := g.recorder.ReadListing(g.ctx); listing != nil {
			g.runLocked(func() { g.checkRestarts(pending, listing) })
		}
		if !clock.SleepFor(g.ctx, rollback.UploadInterval) {
			return
		}
	}
}

// selectPendingRestarts returns nothing before the first listing. The caller holds the loopLock.
func (g *rollbackGuard) selectPendingRestarts() uncheckedRestarts {
	pending := uncheckedRestarts{}
	for group, restarts := range g.session.poller.uncheckedRestarts {
		for _, unchecked := range restarts {
			if g.detector.HasListing() && !g.checkedRestarts.hasRestart(group, unchecked) {
				pending.addRestart(group, unchecked)
			}
		}
	}
	return pending
}

// checkRestarts takes a listing that was requested after the node had pending. It uses a separate Detector, because
// the answers of the current rounds may be older than these records. The caller holds the loopLock.
func (g *rollbackGuard) checkRestarts(pending uncheckedRestarts, listing *rollback.Listing) {
	s := g.session
	if listing.History > g.history {
		s.adoptHistory(listing.History)
		return
	}
	detector := rollback.Detector{NeedsEveryVoter: g.detector.NeedsEveryVoter}
	detector.ObserveListing(listing)
	for group, restarts := range pending {
		for _, unchecked := range restarts {
			entries := detector.GetRecordedEntries(group)
			switch {
			case g.reportRolledBackMajority(&detector, group, unchecked):
				g.checkedRestarts.addRestart(group, unchecked)
			case detector.HasReadRecords(unchecked.Config):
				g.checkedRestarts.addRestart(group, unchecked)
				s.poller.uncheckedRestarts.removeRestart(group, unchecked)
				s.checkpointer.wakeSignal.send() // A crash would restore it, and the polls would pass it to all members.
			default: // The read repeats, and must not add the latest entries each time.
				entries = unchecked.SelectPossiblyLostEntries(slices.Concat(entries, g.detector.GetRecordedEntries(group)))
			}
			for _, entry := range entries {
				if !slices.Contains(g.detector.GetRecordedEntries(group), entry) {
					g.observeCommittedEntry(group, entry)
				}
			}
		}
	}
}

// reportStoredRollbacks follows each listing of the Recorder, so that a stored restart stops its replica before the
// confirmation. The caller holds the loopLock.
func (g *rollbackGuard) reportStoredRollbacks() {
	for group, restarts := range g.session.poller.uncheckedRestarts {
		for _, unchecked := range restarts {
			g.reportRolledBackMajority(&g.detector, group, unchecked)
		}
		g.restartSignal.send()
	}
}

// reportRolledBackMajority does nothing unless the records in detector show that unchecked was the rollback of a majority.
// A confirmed replica stops the node only after its record has the lost entry, as a refused receipt does. An unconfirmed one
// stops it when it catches up, even if the upload fails. Each member then finds the loss from its own copy of unchecked.
func (g *rollbackGuard) reportRolledBackMajority(
	detector *rollback.Detector, group statemachine.ShardID, unchecked rollback.UncheckedRestart,
) (isLost bool) {
	lostEntry, isLost := detector.FindLostEntry(group, unchecked)
	if !isLost || !g.recorder.ReportLostEntry(group, lostEntry) {
		return isLost
	}
	g.session.logger.Error("the commit records show that the group has resumed on a majority of rolled-back disks",
		"group", group, "lost_term", lostEntry.Term, "remedy", rollbackRemedy)
	g.detector.ObserveNotice(time.Now()) // No deletion may precede the upload.
	if r := g.session.replicas[group]; r != nil && r.restart.isExcludedFromRaft() {
		g.observeCommittedEntry(group, lostEntry)
	}
	return true
}

// isOwnRecordEvidence reports whether the node's recorded SyncedEntry shows the rollback of its disk at an unchecked
// restart of group. That entry must stay in the record for the other nodes. The caller holds the loopLock.
func (g *rollbackGuard) isOwnRecordEvidence(group statemachine.ShardID) bool {
	return slices.ContainsFunc(g.session.poller.uncheckedRestarts[group], func(unchecked rollback.UncheckedRestart) bool {
		return g.detector.IsOwnDiskRolledBack(group, unchecked)
	})
}

// captureUncheckedRestarts reports whether it has changed c.state. captured is an immutable copy of the current restarts,
// also without mayAdd. The caller holds the loopLock.
func (c *checkpointer) captureUncheckedRestarts() (captured uncheckedRestarts, isChanged bool) {
	captured = maps.Clone(c.session.poller.uncheckedRestarts)
	isSame := func(a, b []rollback.UncheckedRestart) bool {
		return slices.EqualFunc(a, b, rollback.UncheckedRestart.IsEqual)
	}
	if maps.EqualFunc(captured, c.state.UncheckedRestarts, isSame) {
		return captured, false
	}
	c.state.UncheckedRestarts = captured
	return captured, true
}
