package shard

import (
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// epochsPerHistory exceeds the number of jobs that a rollback can discard.
const epochsPerHistory = 1 << 32

// getPendingHistory returns the history that the shard must start, or 0.
func (m *Machine) getPendingHistory(query *statemachine.Query) statemachine.HistoryNumber {
	if query.Log.History > m.blobs.GetHistory() {
		return query.Log.History
	}
	return 0
}

// getUnsaltedHistory returns the started history if it has no salt, or 0.
func (m *Machine) getUnsaltedHistory() statemachine.HistoryNumber {
	if m.blobs.GetHistorySalt() == 0 {
		return m.blobs.GetHistory()
	}
	return 0
}

// isHistoryPending reports whether the shard may have forgotten a move, so that another shard serves some of its slots.
func (m *Machine) isHistoryPending(log statemachine.LogStatus) bool {
	return log.History > m.blobs.GetHistory() && m.config.PrepareHistory != nil
}

// historyPollInterval is the interval at which a command that waits for a history asks for admission again.
const historyPollInterval = 20 * time.Millisecond

// mayPrecedeHistory is true for the commands that change no collection for a client, and release no blob.
func mayPrecedeHistory(kind statemachine.Kind) bool {
	switch kind {
	case shardproto.CommandStartHistory, shardproto.CommandStartSaltedHistory, shardproto.CommandRestoreGrants, shardproto.CommandMaintain,
		shardproto.CommandDecideMove, shardproto.CommandAssignSlots, shardproto.CommandFinishMove:
		return true
	}
	return false
}

// requiresHistory is true for the reads whose answer to a client the start of a history can invalidate.
func requiresHistory(kind statemachine.Kind) bool {
	switch kind {
	case shardproto.ReadTail, shardproto.ReadDescriptions, shardproto.ReadKeyStatus, shardproto.ReadCursorHold:
		return true
	}
	return false
}

func (m *Machine) startUnsaltedHistory(history statemachine.HistoryNumber, command *statemachine.Command) (shardproto.Empty, error) {
	return m.startHistory(shardproto.SaltedHistory{Number: history}, command)
}

// startHistory follows an accepted loss. The lost entries may have committed the running jobs, issued further epochs
// and opened holds, and a stored backup may depend on all of that. The planner starts no job before this command.
func (m *Machine) startHistory(salted shardproto.SaltedHistory, command *statemachine.Command) (shardproto.Empty, error) {
	if history, current, now := salted.Number, m.blobs.GetHistory(), command.Time; history > current {
		m.revokeAllJobs(now)
		m.jobs.SkipToEpoch(m.jobs.GetNextEpoch() + collection.FencingEpoch(history-current)*epochsPerHistory)
		m.blobs.StartHistory(history, salted.Salt, now)
		m.blobs.SetNeedsReconciliation(m.registry.GetCollectionCount() > 0)
		m.changeFeeds.RemoveAllFeeds()
		if getRules(command).renewsKeyGenerations() {
			m.writeKeys.RenewGenerations(m.writeKeys.ListCollectionIDs(), m.shardID, history)
		}
	} else if history == current && salted.Salt != 0 && m.blobs.GetHistorySalt() == 0 {
		m.blobs.SetHistorySalt(salted.Salt)
	}
	return shardproto.Empty{}, nil
}

func (m *Machine) needsReconciliation(log statemachine.LogStatus) bool {
	return m.config.PrepareHistory != nil && (m.isHistoryPending(log) || m.blobs.NeedsReconciliation())
}

// admitCommand delays permanent deletions until the reconciliation has read the shard. The purge of an undelete's
// source would otherwise remove the only copy of a collection whose fork is lost.
func (m *Machine) admitCommand(command *statemachine.Command, log statemachine.LogStatus) (statemachine.Admission, error) {
	isDeletion := command.Kind == shardproto.CommandExecuteDeleteIntent || command.Kind == shardproto.CommandDeleteDatabase
	if isDeletion && m.needsReconciliation(log) {
		return statemachine.Admission{Retry: true, Delay: historyPollInterval}, nil
	}
	return m.admitter.Admit(command, log)
}

func (m *Machine) finishReconciliation(history statemachine.HistoryNumber, _ statemachine.Time) (shardproto.Empty, error) {
	if history == m.blobs.GetHistory() {
		m.blobs.SetNeedsReconciliation(false)
	}
	return shardproto.Empty{}, nil
}

func (m *Machine) revokeAllJobs(now statemachine.Time) {
	for _, epoch := range slices.Sorted(maps.Keys(maps.Collect(m.jobs.IterateJobs()))) {
		_, _ = m.revokeJob(epoch, now) // It cannot fail.
	}
}
