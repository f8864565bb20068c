package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRoomAtTheBacklogLimitGoesToTheEarliestWaiterThatFits(t *testing.T) {
	driver, reference := &machineDriver{Machine: requireResult(loadMachine(Config{MaxBacklogRecords: 10_000}, nil))}, makeSpec(1, "a").Reference
	driver.createCollection(1, "a")
	var now statemachine.Time
	// requireAdmission polls 1 ms after the previous call, and returns the Release of an admitted append.
	requireAdmission := func(arrivalTime statemachine.Time, recordCount int, isAdmissionExpected bool) func() {
		t.Helper()
		now += statemachine.Time(time.Millisecond)
		body := shardproto.AppendReference(makeBatch(record.OperationUpsert, recordCount, 2), reference)
		command := &statemachine.Command{Kind: shardproto.CommandAppend, Body: body, Time: now, ArrivalTime: arrivalTime}
		admission := requireResult(driver.admitter.Admit(command, statemachine.LogStatus{}))
		if admission.Retry == isAdmissionExpected {
			t.Fatalf("arrival_time=%d record_count=%d: retry=%t, expected the opposite", arrivalTime, recordCount, admission.Retry)
		}
		return admission.Release
	}
	requireAdmission(1, 5000, true)
	release := requireAdmission(2, 4000, true)
	requireAdmission(3, 6000, false) // It never fits, and so delays no other.
	requireAdmission(4, 4000, false)
	requireAdmission(5, 4000, false)
	requireAdmission(6, 10, true)
	release()
	requireAdmission(5, 4000, false)
	requireAdmission(7, 4000, false)
	requireAdmission(8, 10, true)
	requireAdmission(4, 4000, true)()
	requireAdmission(7, 4000, false)
	now += statemachine.Time(time.Second) // The waiter with arrival_time=5 has reached its deadline.
	requireAdmission(7, 4000, true)
}
