package shardproto

import "github.com/nerola/logvec/internal/statemachine"

// CommitRecordBody is the body of a CommandNoOperation that waits for a commit record.
const CommitRecordBody = "record"

// NeedsCommitRecord is statemachine.Service.NeedsCommitRecord.
func NeedsCommitRecord(kind statemachine.Kind, body []byte) bool {
	return kind == CommandNoOperation && string(body) == CommitRecordBody
}
