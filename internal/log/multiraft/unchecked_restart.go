package multiraft

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/restart"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/statemachine"
)

// uncheckedRestarts has each group's restarts of a majority that still await commit records, or that those have shown
// to be rollbacks. It outlasts a replica and a history. Its slices are immutable.
type uncheckedRestarts map[statemachine.ShardID][]rollback.UncheckedRestart

// keepUncheckedRestart takes the round that has confirmed the replica.
func (r *Replica) keepUncheckedRestart(round *restart.Round) {
	s := r.session
	if !restart.IsMajorityRecovering(round.Config, round.Answers) || s.getDetector().HasReadRecords(round.Config) {
		return
	}
	kept := s.poller.uncheckedRestarts[r.group]
	kept = slices.Clip(kept[max(0, len(kept)+1-rollback.MaxUncheckedRestartCount):])
	s.poller.uncheckedRestarts[r.group] = append(kept, round.DescribeRestart(r.getLastEntry()))
	s.checkpointer.wakeSignal.send()
}

// checkUncheckedRestarts follows each listing. The caller holds the loopLock.
func (g *rollbackGuard) checkUncheckedRestarts() {
	s := g.session
	g.scheduleForwarding(s.poller.uncheckedRestarts)
	for group, restarts := range s.poller.uncheckedRestarts {
		var kept []rollback.UncheckedRestart
		for _, unchecked := range restarts {
			lostEntry, isLost := g.detector.FindLostEntry(group, unchecked)
			if isLost {
				g.reportRolledBackMajority(group, lostEntry)
			}
			if isLost || !g.detector.HasReadRecords(unchecked.Config) {
				kept = append(kept, unchecked)
			}
		}
		s.poller.uncheckedRestarts[group] = kept
	}
	maps.DeleteFunc(s.poller.uncheckedRestarts, func(_ statemachine.ShardID, kept []rollback.UncheckedRestart) bool { return kept == nil })
}

// reportRolledBackMajority stops the node only after its record has lostEntry, as a refused receipt does.
func (g *rollbackGuard) reportRolledBackMajority(group statemachine.ShardID, lostEntry logPosition) {
	if !g.recorder.ReportLostEntry(group, lostEntry) {
		return
	}
	g.session.logger.Error("the commit records show that the group has resumed on a majority of rolled-back disks",
		"group", group, "lost_term", lostEntry.Term, "remedy", rollbackRemedy)
	g.detector.ObserveNotice(time.Now()) // No deletion may precede the upload.
	if r := g.session.replicas[group]; r != nil && r.restart.isExcludedFromRaft() {
		g.detector.ObserveCommittedEntry(group, lostEntry)
		r.applyRecordedEntries()
	}
}

// captureUncheckedRestarts reports whether it has changed c.state. The caller holds the loopLock.
func (c *checkpointer) captureUncheckedRestarts(mayAdd bool) (isChanged bool) {
	current := c.session.poller.uncheckedRestarts
	isSame := func(a, b []rollback.UncheckedRestart) bool {
		return slices.EqualFunc(a, b, func(a, b rollback.UncheckedRestart) bool { return maps.Equal(a.Logs, b.Logs) })
	}
	if !mayAdd && len(c.state.UncheckedRestarts) == 0 || maps.EqualFunc(current, c.state.UncheckedRestarts, isSame) {
		return false
	}
	c.state.UncheckedRestarts = maps.Clone(current)
	return true
}
