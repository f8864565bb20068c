package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard/admission"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestConditionalAppendRequiresItsHeadOffset(t *testing.T) {
	for _, batch := range [][]byte{makeBatch(record.OperationDeleteWhere, 3, 0), makeBatch(record.OperationDeleteWhere, shardproto.MaxChunkBytes/8, 0)} {
		runWithFixture(t, Config{}, func(f *fixture) {
			reference := f.createCollection(1, "tenant")
			headOffset := f.appendRecords(reference, 5).End
			f.expectCode(f.client.AppendIfUnchanged(f.Context(), reference, batch, shardproto.AppendCondition{HeadOffset: headOffset - 1}), errcode.Fenced)
			f.expectCode(f.client.AppendIfUnchanged(f.Context(), reference, batch, shardproto.AppendCondition{HeadOffset: headOffset}), errcode.OK)
			if tail := f.readTail(shardproto.TailRequest{Reference: reference, Cursor: headOffset}); tail.HeadOffset != headOffset+1 || string(tail.Batches) != string(batch) {
				f.Fatalf("head_offset=%d with %d bytes, expected one batch of %d", tail.HeadOffset, len(tail.Batches), len(batch))
			}
		})
	}
}

func TestConditionalAppendIsTheOnlyAppendInFlight(t *testing.T) {
	driver, reference := &machineDriver{Machine: requireResult(loadMachine(Config{}, nil))}, makeSpec(1, "a").Reference
	driver.createCollection(1, "a")
	body := shardproto.AppendReference(makeBatch(record.OperationDelete, 1, 0), reference)
	ordinary := &statemachine.Command{Kind: shardproto.CommandAppend, Body: body}
	conditional := &statemachine.Command{Kind: shardproto.CommandAppendConditional, Body: append(body, make([]byte, 20)...)}

	earlier := requireResult(driver.admitter.Admit(ordinary, statemachine.LogStatus{}))
	if _, err := driver.admitter.Admit(conditional, statemachine.LogStatus{}); errcode.GetCode(err) != errcode.Fenced {
		t.Fatalf("error=%v beside an append in flight, expected a conflict", err)
	}
	earlier.Release()
	admitted := requireResult(driver.admitter.Admit(conditional, statemachine.LogStatus{}))
	if conditional.Kind != shardproto.CommandAppend || string(conditional.Body) != string(body) {
		t.Errorf("the logged command has kind=%d and %d bytes, expected an ordinary append", conditional.Kind, len(conditional.Body))
	}
	ordinary.Time = statemachine.Time(time.Hour)
	if !requireResult(driver.admitter.Admit(ordinary, statemachine.LogStatus{})).Retry {
		t.Error("an append was admitted beside the conditional one")
	}
	if admitted.Release(); requireResult(driver.admitter.Admit(ordinary, statemachine.LogStatus{})).Retry {
		t.Error("an append was delayed after the conditional one was released")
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
