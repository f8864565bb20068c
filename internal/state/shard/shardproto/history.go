package shardproto

import (
	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/statemachine"
)

// CommandStartHistory takes a statemachine.HistoryNumber.
const CommandStartHistory statemachine.Kind = 50

// CommandStartSaltedHistory replaces CommandStartHistory from version.StateValidation, and takes a SaltedHistory.
const CommandStartSaltedHistory statemachine.Kind = 51

// SaltedHistory distinguishes the histories that get one number, because the bucket has returned to a copy between them.
type SaltedHistory struct {
	Number statemachine.HistoryNumber
	Salt   uint64
}

// CommandFinishReconciliation takes a statemachine.HistoryNumber. It ends the delay of permanent deletions that follows
// the start of that history.
const CommandFinishReconciliation statemachine.Kind = 59

// ComputeHistoryID returns Description.HistoryID.
func ComputeHistoryID(clusterID string, history statemachine.HistoryNumber) uint64 {
	return xxhash.Sum64String(clusterID) + uint64(history)
}

// HoldIDsPerHistory divides the IDs of holds, and so of backups, between the histories.
const HoldIDsPerHistory = 1_000_000_000

// GetHistoryHoldID returns the first ID of history. That hold keeps the blobs of all earlier histories.
func GetHistoryHoldID(history statemachine.HistoryNumber) HoldID {
	return HoldID(history) * HoldIDsPerHistory
}
