package multiraft

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// finalUploadTimeout bounds what an unreachable object store adds to a shutdown.
const finalUploadTimeout = 500 * time.Millisecond

// rollbackGuard connects a session to package rollback, for one history. It implements rollback.Host.
type rollbackGuard struct {
	session  *session
	history  statemachine.HistoryNumber
	recorder *rollback.Recorder
	// ctx ends with the session, or when a later history replaces the guard.
	ctx    context.Context
	cancel context.CancelFunc
	// restartSignal wakes runRestartChecks.
	restartSignal signal
	// The loopLock guards the fields below.
	detector rollback.Detector
	// checkedRestarts have their verdict in history, so the node does not take them again from a peer that has none.
	checkedRestarts uncheckedRestarts
}

// setHistory replaces the session's guard. recordID is that of the node's record in history, or 0.
func (s *session) setHistory(history statemachine.HistoryNumber, recordID uint64) {
	name := s.config.Node.Name
	g := &rollbackGuard{session: s, history: history, restartSignal: make(signal, 1), checkedRestarts: uncheckedRestarts{}}
	g.detector = rollback.Detector{
		NodeName: name, ExpectsOwnRecord: recordID != 0, NeedsEveryVoter: s.config.SyncsCommitRecords,
	}
	g.recorder = rollback.NewRecorder(rollback.RecorderConfig{
		NodeName: name, History: history, RecordID: recordID, Store: s.config.Store, Host: g, Logger: s.logger,
	})
	g.ctx, g.cancel = context.WithCancel(s.ctx)
	s.allowsDeletions.Store(false)
	previous := s.guard.Swap(g)
	if previous != nil {
		previous.cancel()
	}
}

func (g *rollbackGuard) runRecorder() error {
	var tasks sync.WaitGroup
	tasks.Go(g.runRestartChecks)
	g.recorder.Run(g.ctx)
	tasks.Wait()
	return nil
}

// adoptHistory discards the evidence of the session's history if history is a later one. The caller holds the loopLock.
func (s *session) adoptHistory(history statemachine.HistoryNumber) {
	if history <= s.guard.Load().history {
		return
	}
	s.logger.Warn("the operator has accepted a loss; earlier commit records and receipts are void", "history", history)
	s.setHistory(history, 0)
	s.startTask(s.guard.Load().runRecorder)
	s.checkpointer.wakeSignal.send()
	for group, r := range s.replicas {
		isWaiting := r.restart.IsUnconfirmed() || r.restart.checker.LacksRecordedEntry()
		r.restart.checker.ObserveHistory()
		if !isWaiting {
			continue
		}
		// The learned configuration and the vote floor may come from void records. The next rounds replace both.
		delete(s.poller.learnedConfigs, group)
		r.restart.CancelRound()
		if r.getNewestConfig().IsOnlyMember(r.id) {
			r.restart.ClearVoteFloor()
		}
	}
}

// runLocked ignores the events of a guard that has been replaced.
func (g *rollbackGuard) runLocked(function func()) {
	g.session.runLocked(func() {
		if g.ctx.Err() == nil {
			function()
		}
	})
}

func (g *rollbackGuard) CapturePoints() rollback.Points {
	points := rollback.Points{}
	g.runLocked(func() {
		for group, r := range g.session.replicas {
			if entry := r.captureSyncedEntry(); entry.Term != 0 {
				point := rollback.Point{Entry: entry, Config: r.config}
				if !g.isOwnRecordEvidence(group) {
					point.SyncedEntry = entry
				}
				points[group] = point
			}
		}
	})
	return points
}

func (g *rollbackGuard) ObserveListing(listing *rollback.Listing) {
	g.runLocked(func() {
		for group, point := range g.detector.ObserveListing(listing) {
			if r := g.session.replicas[group]; r != nil {
				g.session.poller.learnConfig(group, point.Config)
				r.applyRecordedEntries()
			}
		}
		g.reportStoredRollbacks()
	})
}

func (g *rollbackGuard) ObserveReadFailure() { g.runLocked(g.detector.ObserveReadFailure) }

func (g *rollbackGuard) ObserveHistory(history statemachine.HistoryNumber) {
	g.runLocked(func() { g.session.adoptHistory(history) })
}

func (g *rollbackGuard) ObserveVerifiedEntry(group statemachine.ShardID, entry logPosition) {
	g.runLocked(func() { g.observeCommittedEntry(group, entry) })
}

// observeCommittedEntry must follow the first listing. The caller holds the loopLock.
func (g *rollbackGuard) observeCommittedEntry(group statemachine.ShardID, entry logPosition) {
	g.detector.ObserveCommittedEntry(group, entry)
	if r := g.session.replicas[group]; r != nil {
		r.applyRecordedEntries()
	}
}

func (g *rollbackGuard) ObserveRecordID() { g.session.checkpointer.wakeSignal.send() }

func (g *rollbackGuard) NeedsStoredNotice() (isNeeded bool) {
	if s := g.session; s.host.isRollbackReported() {
		// The published list may precede the current history.
		g.runLocked(func() { isNeeded = containsRollback(s.poller.listWaitingReplicas()) })
	}
	return isNeeded
}

// storeFinalNotice is for a session that a rollback has ended.
func (s *session) storeFinalNotice() {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), finalUploadTimeout)
	defer cancel()
	if err := rollback.StoreNotice(ctx, s.config.Store, s.guard.Load().history); err != nil {
		s.logger.Warn("storing the notice of a rollback failed", "error", err)
	}
}

func (s *session) getDetector() *rollback.Detector { return &s.guard.Load().detector }

func (h *Host) isRollbackReported() bool { return containsRollback(*h.waitingReplicas.Load()) }

func containsRollback(replicas []WaitingReplica) bool {
	return slices.ContainsFunc(replicas, func(w WaitingReplica) bool { return w.Reason == WaitForLostEntries })
}

// mayHaveRollback computes statemachine.LogStatus.HasRollback.
func (s *session) mayHaveRollback() bool {
	detector, now := s.getDetector(), time.Now()
	for _, r := range s.replicas {
		if detector.MayHaveRollback(r.config, now) || r.lacksKnownHolder() {
			return true
		}
	}
	return s.host.isRollbackReported()
}

// holderSearchTicks bounds how long a replica whose members are silent delays the other replicas of its node.
const holderSearchTicks = int64(rollback.ReadTimeout / tickInterval)

// isBlockedByRollback is the start gate of the node. If one shard has lost entries, the same disk may hold earlier
// states of the others. Without a leader those neither merge nor delete, so the latest disks stay usable.
// The restart of a majority also waits for the replicas that have not found the holder of a recorded entry yet.
func (s *session) isBlockedByRollback(isMajorityRestart bool) bool {
	for _, r := range s.replicas {
		isPolling := r.restart.GetRound() == nil || s.tickCount-r.restart.GetRound().StartTick < holderSearchTicks
		if r.restart.checker.HasLoss() || isMajorityRestart && isPolling && r.lacksKnownHolder() {
			return true
		}
	}
	return false
}

// waitUntilDiscardIsSafe lets the replicas of a superseded disk finish their polls, for up to rollback.ReadTimeout.
// It also waits while one reports a loss, because the disk may be the last one with acknowledged entries.
func (s *session) waitUntilDiscardIsSafe() {
	for deadline := time.Now().Add(rollback.ReadTimeout); !s.isDiscardSafe(deadline) && clock.SleepFor(s.ctx, tickInterval); {
	}
}

// isDiscardSafe ignores an unfinished poll after pollDeadline, unless it awaits skip records.
func (s *session) isDiscardSafe(pollDeadline time.Time) bool {
	isWaiting := false
	s.runLocked(func() {
		for _, r := range s.replicas {
			isPolling := r.restart.IsUnconfirmed() && !r.isRemoved && (time.Now().Before(pollDeadline) || r.awaitsSkipRecords())
			isWaiting = isWaiting || isPolling || r.restart.checker.HasLoss()
		}
	})
	return !isWaiting
}
