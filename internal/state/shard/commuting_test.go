package shard

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestDeleteConflictsOnlyWithAppendsThatCanChangeItsMatches(t *testing.T) {
	encodeBatch := func(operation record.Operation, id, key string, value int64) []byte {
		builder := record.StartBatch(nil, operation, nil)
		builder.AddRecord(&record.Record{ID: []byte(id), Metadata: record.AppendMetadata(nil, []record.Field{{Key: []byte(key), Value: record.AppendIntValue(nil, value)}})})
		return builder.FinishBatch()
	}
	encodedFilter := filter.AppendFilter(nil, filter.NewEquals([]byte("user"), record.AppendIntValue(nil, 1)))
	for name, test := range map[string]struct {
		batch       []byte
		isCommuting bool
	}{
		"add of another user":    {encodeBatch(record.OperationAdd, "other", "user", 2), true},
		"add without the key":    {encodeBatch(record.OperationAdd, "other", "topic", 1), true},
		"upsert of another user": {encodeBatch(record.OperationUpsert, "other", "user", 2), true},
		"delete of another ID":   {encodeBatch(record.OperationDelete, "other", "user", 1), true},
		"matching add":           {encodeBatch(record.OperationAdd, "other", "user", 1), false},
		"update without the key": {encodeBatch(record.OperationUpdate, "other", "topic", 1), false},
		"update of a match":      {encodeBatch(record.OperationUpdate, "match", "user", 2), false},
		"delete of a match":      {encodeBatch(record.OperationDelete, "match", "user", 2), false},
		"batch without a copy":   {makeBatch(record.OperationDelete, admission.MaxWatchedRecordCount+1, 0), false},
	} {
		for _, order := range []string{"applied", "in flight", "later", "before the watch"} {
			driver, reference := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}, makeSpec(1, "a").Reference
			driver.createCollection(1, "a")
			isAdmitted := func(command *statemachine.Command) bool {
				admission, err := driver.admitter.Admit(command, statemachine.LogStatus{})
				return err == nil && !admission.Retry
			}
			other := &statemachine.Command{Kind: shardproto.CommandAppend, Body: shardproto.AppendReference(test.batch, reference)}
			deletion := &statemachine.Command{Kind: shardproto.CommandAppendConditional, Body: slices.Concat(
				shardproto.AppendReference(encodeBatch(record.OperationDeleteWhere, "match", "user", 1), reference),
				encodedFilter, wire.AppendUint32(nil, uint32(len(encodedFilter))), make([]byte, 16),
			)}
			if order == "before the watch" {
				isAdmitted(other)
			}
			areConcurrent := isAdmitted(&statemachine.Command{Kind: shardproto.CommandPrepareAppend, Body: wire.Marshal(shardproto.PrepareRequest{Reference: reference})})
			switch order {
			case "applied":
				requireResult(driver.Apply(other))
			case "in flight":
				isAdmitted(other)
			}
			areConcurrent = areConcurrent && isAdmitted(deletion) && (order != "later" || isAdmitted(other))
			if expected := test.isCommuting && order != "before the watch"; areConcurrent != expected {
				t.Errorf("%s, %s: both admitted=%t, expected %t", name, order, areConcurrent, expected)
			}
		}
	}
}
