package shardproto

import "github.com/nerola/logvec/internal/statemachine"

// CommandStartHistory takes a statemachine.HistoryNumber.
const CommandStartHistory statemachine.Kind = 50

// HoldIDsPerHistory divides the IDs of holds, and so of backups, between the histories.
const HoldIDsPerHistory = 1_000_000_000

// GetHistoryHoldID returns the first ID of history. That hold keeps the blobs of all earlier histories.
func GetHistoryHoldID(history statemachine.HistoryNumber) HoldID {
	return HoldID(history) * HoldIDsPerHistory
}
