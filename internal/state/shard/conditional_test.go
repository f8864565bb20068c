package shard

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/shard/tracking"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestConditionalAppendRequiresItsHeadOffset(t *testing.T) {
	for _, batch := range [][]byte{makeBatch(record.OperationDeleteWhere, 3, 0), makeBatch(record.OperationDeleteWhere, shardproto.MaxChunkBytes/8, 0)} {
		runWithFixture(t, Config{}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			headOffset := f.appendRecords(reference, 5).End
			f.expectCode(f.appendIf(reference, batch, shardproto.AppendCondition{ReadOffset: headOffset - 1}), errcode.Conflict)
			f.expectCode(f.appendIf(reference, batch, shardproto.AppendCondition{ReadOffset: headOffset}), errcode.OK)
			if tail := f.readTail(shardproto.TailRequest{Reference: reference, Cursor: headOffset}); tail.HeadOffset != headOffset+1 || string(tail.Batches) != string(batch) {
				f.Fatalf("head_offset=%d with %d bytes, expected one batch of %d", tail.HeadOffset, len(tail.Batches), len(batch))
			}
		})
	}
}

func TestAbandonedReservationDelaysOnlyItsCollectionUntilItExpires(t *testing.T) {
	runWithFixture(t, Config{}, func(f *fixture) {
		reserved, other := f.createCollection(1, "tenant"), f.createCollection(2, "tenant")
		foreign := other
		foreign.Tenant = "another"
		_, err := f.client.ReserveAppend(f.Context(), foreign, 1, time.Hour)
		f.expectCode(err, errcode.NotFound)
		_, err = f.client.ReserveAppend(f.Context(), reserved, 1, time.Hour)
		f.expectCode(err, errcode.OK)
		startTime := time.Now()
		if f.appendRecords(other, 1); time.Since(startTime) > 0 {
			f.Errorf("another collection waited %v", time.Since(startTime))
		}
		f.appendRecords(reserved, 1)
		if elapsed := time.Since(startTime); elapsed < admission.MaxReservation || elapsed > admission.MaxReservation+admission.WaitPollInterval {
			f.Errorf("the append waited %v of virtual time, expected %v", elapsed, admission.MaxReservation)
		}
	})
}

func (f *fixture) appendIf(reference collection.Reference, batch []byte, condition shardproto.AppendCondition) error {
	_, err := f.client.AppendWithOptions(f.Context(), reference, batch, shardclient.AppendOptions{Condition: &condition})
	return err
}

func TestApplyRefusesAConditionalAppendOnlyAfterAWriteOfItsKeys(t *testing.T) {
	encodeBatch := func(id, key string, value record.Value) []byte {
		builder := record.StartBatch(nil, record.OperationUpdate, nil)
		metadata := record.AppendMetadata(nil, []record.Field{{Key: []byte(key), Value: value}})
		builder.AddRecord(&record.Record{ID: []byte(id), Metadata: metadata})
		return builder.FinishBatch()
	}
	one, two := record.AppendIntValue(nil, 1), record.AppendIntValue(nil, 2)
	filterBatch := record.StartBatch(nil, record.OperationDeleteWhere, []byte("filter"))
	condition := shardproto.AppendCondition{
		Keys: []shardproto.ConflictKey{shardproto.HashRecordID([]byte("match")), shardproto.HashField([]byte("user"), one)},
	}
	slices.Sort(condition.Keys)
	for name, test := range map[string]struct {
		batch    []byte
		expected errcode.Code
	}{
		"another value":     {encodeBatch("other", "user", two), errcode.OK},
		"another key":       {encodeBatch("other", "topic", one), errcode.OK},
		"the value":         {encodeBatch("other", "user", one), errcode.Conflict},
		"an equal float":    {encodeBatch("other", "user", record.AppendFloatValue(nil, 1)), errcode.Conflict},
		"the ID":            {encodeBatch("match", "user", two), errcode.Conflict},
		"a logged filter":   {filterBatch.FinishBatch(), errcode.Conflict},
		"too many keys":     {makeBatch(record.OperationDelete, tracking.MaxHistoryKeyCount+1, 0), errcode.Conflict},
		"a displaced batch": {makeBatch(record.OperationDelete, tracking.MaxHistoryKeyCount, 0), errcode.Conflict},
	} {
		for _, isTracked := range []bool{true, false} {
			driver, reference := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}, makeSpec(1, "a").Reference
			driver.createCollection(1, "a")
			prepare := statemachine.Command{
				Kind: shardproto.CommandPrepareAppend, Body: wire.Marshal(shardproto.PrepareRequest{Reference: reference}),
				Version: version.ConditionalWrites,
			}
			if !isTracked {
				prepare.Version, test.expected = version.ConditionalWrites-1, errcode.Conflict
			}
			requireResult(driver.Apply(&prepare))
			for _, batch := range [][]byte{test.batch, encodeBatch("other", "user", two)} {
				driver.applyCommand(shardproto.CommandAppend, shardproto.AppendReference(batch, reference))
			}
			keys := storedKeys{}
			driver.WriteChanges(keys)
			body := shardproto.AppendReference(encodeBatch("match", "hits", one), reference)
			body = shardproto.AppendConditionSuffix(body, &condition, shardproto.CommandAppend)
			for _, replica := range []*Machine{driver.Machine, requireResult(loadMachine(Config{}, keys))} {
				_, err := replica.Apply(&statemachine.Command{Kind: shardproto.CommandAppendIf, Body: body})
				if errcode.GetCode(err) != test.expected {
					t.Errorf("%s, is_tracked=%t: error=%v, expected code=%d", name, isTracked, err, test.expected)
				}
			}
		}
	}
}
