package shard

import (
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/state/deletelock"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestDeletionLocksUseOnlyTheirTenantsShareOfTheWAL(t *testing.T) {
	// deletionBytes is the measured growth of the WAL per deleted database and shard.
	const deletionBytes, leaderCount, budgetBytes = 250, 3, 16 << 20
	m, _ := createMachineWithCollection(t)
	log := statemachine.LogStatus{DiskUsage: statemachine.ReservedDiskUsage, BudgetBytes: budgetBytes, Shares: &statemachine.WALShares{}}
	isAdmitted := func(kind statemachine.Kind, tenantName string) bool {
		lock := deletelock.Lock{Target: deletelock.Target{ID: [16]byte{1}}, Timeout: time.Second, Tenant: tenantName, Incarnation: 2, Database: "abc"}
		return !requireResult(m.admitter.Admit(&statemachine.Command{Kind: kind, Body: wire.Marshal(lock)}, log)).Retry
	}
	for isAdmitted(deletelock.CommandLock, "abc") {
		if log.DiskUsage += float64(leaderCount*deletionBytes) / budgetBytes; log.DiskUsage > 0.9 {
			t.Fatalf("one tenant's deletions reached disk_usage=%.2f", log.DiskUsage)
		}
	}
	log.DiskUsage = 1
	if !isAdmitted(deletelock.CommandLock, "neighbor") || !isAdmitted(deletelock.CommandUnlock, "abc") {
		t.Error("expected a full WAL to admit another tenant's lock, and an unlock")
	}
}

func TestTenantWhoseWritesExhaustedItsShareCanStillDelete(t *testing.T) {
	m, _ := createMachineWithCollection(t)
	log := statemachine.LogStatus{DiskUsage: statemachine.ReservedDiskUsage, BudgetBytes: 16 << 20, Shares: &statemachine.WALShares{}}
	for !log.AdmitTenantWrite("abc", 1000, statemachine.MaxDeleteDiskUsage).Retry {
	}
	log.DiskUsage = statemachine.MaxDeleteDiskUsage
	lock := deletelock.Lock{Target: deletelock.Target{ID: [16]byte{1}}, Timeout: time.Second, Tenant: "abc", Incarnation: 2, Database: "abc"}
	if requireResult(m.admitter.Admit(&statemachine.Command{Kind: deletelock.CommandLock, Body: wire.Marshal(lock)}, log)).Retry {
		t.Errorf("the lock has retry=true at disk_usage=%.2f, expected false", log.DiskUsage)
	}
}
