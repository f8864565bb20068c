package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// createMachineWithCollection also returns an append to the collection of makeSpec(1, "tenant").
func createMachineWithCollection(t *testing.T) (*Machine, *statemachine.Command) {
	m, spec := NewService(Config{}).NewMachine(1).(*Machine), makeSpec(1, "tenant")
	if _, err := m.registry.CreateCollection(spec, 0); err != nil {
		t.Fatal(err)
	}
	body := shardproto.AppendReference(makeBatch(record.OperationUpsert, 1, 2), spec.Reference)
	return m, &statemachine.Command{Kind: shardproto.CommandAppend, Body: body, Location: statemachine.PayloadLocation{Index: 1, Length: uint32(len(body))}}
}

func TestReservationEndsWithItsLeadership(t *testing.T) {
	m, appended := createMachineWithCollection(t)
	reservation := wire.Marshal(shardproto.PrepareRequest{Reference: makeSpec(1, "tenant").Reference, Token: 1, Reservation: shardproto.MinReservation})
	if _, err := m.admitter.Admit(&statemachine.Command{Kind: shardproto.CommandPrepareAppend, Body: reservation, Time: statemachine.Time(time.Hour)}, statemachine.LogStatus{}); err != nil {
		t.Fatal(err)
	}
	if admission, err := m.admitter.Admit(appended, statemachine.LogStatus{}); err != nil || !admission.Retry || admission.Tenant != "tenant" {
		t.Fatalf("admission=%+v error=%v, expected a delay that is charged to the tenant", admission, err)
	}
	statemachine.LeaderTimeKeeper(m).ResetLeaderTimes()
	if admission, err := m.admitter.Admit(appended, statemachine.LogStatus{}); err != nil || admission.Retry {
		t.Errorf("admission=%+v error=%v, expected no delay", admission, err)
	}
}

func TestClockEntriesNeedAPendingTimer(t *testing.T) {
	m, appended := createMachineWithCollection(t)
	isEntryDue := func(loggedTime time.Duration) bool {
		return m.planner.IsClockEntryDue(&statemachine.Query{Time: statemachine.Time(loggedTime + time.Hour), UnloggedDuration: time.Hour})
	}
	if isEntryDue(0) {
		t.Error("an entry is due without a timer")
	}
	if _, err := m.Apply(appended); err != nil || !isEntryDue(0) {
		t.Errorf("no entry is due before a flush; error=%v", err)
	}
	if isEntryDue(m.config.FlushAge) {
		t.Error("an entry is due behind an overdue tail")
	}
}
