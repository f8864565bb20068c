package shardproto

import "github.com/nerola/logvec/internal/statemachine"

// CommandStartHistory takes a statemachine.HistoryNumber.
const CommandStartHistory statemachine.Kind = 50

// CommandFinishReconciliation takes a statemachine.HistoryNumber. It ends the delay of permanent deletions that follows
// the start of that history.
const CommandFinishReconciliation statemachine.Kind = 59

// HoldIDsPerHistory divides the IDs of holds, and so of backups, between the histories.
const HoldIDsPerHistory = 1_000_000_000

// GetHistoryHoldID returns the first ID of history. That hold keeps the blobs of all earlier histories.
func GetHistoryHoldID(history statemachine.HistoryNumber) HoldID {
	return HoldID(history) * HoldIDsPerHistory
}
