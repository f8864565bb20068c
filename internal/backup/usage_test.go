package backup_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine"
)

// interceptedLog calls beforeProposal before each command.
type interceptedLog struct {
	statemachine.Client
	beforeProposal func(statemachine.Address)
}

func (l interceptedLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	l.beforeProposal(address)
	return l.Client.Propose(ctx, address, body)
}

func TestRestoreDropsUsageOfReplacedTenantWithoutDatabases(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		for _, name := range []string{"replaced", "kept"} {
			source.createTenantWithRecord(name)
			source.api.RequireSuccess(t, http.MethodDelete, "/tenants/"+name+"/databases/main", nil, nil)
		}
		time.Sleep(5 * time.Second) // The data shards remove the collections.
		registryCommandCount, created := 0, make(chan struct{})
		startCreation := sync.OnceFunc(func() {
			go func() {
				defer close(created)
				source.createTenantWithRecord("new")
			}()
		})
		source.backups.Log = interceptedLog{source.backups.Log, func(address statemachine.Address) {
			if address.Service != statemachine.ServiceBackups { // The first such command precedes a data shard's checkpoint.
				startCreation()
				<-created
			} else if registryCommandCount++; registryCommandCount == 2 { // Only the system shard's checkpoint remains.
				source.api.RequireSuccess(t, http.MethodDelete, "/tenants/replaced", nil, nil)
				source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "replaced"}, nil)
			}
		}}
		restored := source.restoreBackup(source.createBackup(time.Hour).ID)
		restored.requireRecordsWritten("replaced", 0)
		restored.requireRecordsWritten("kept", 1)
		restored.requireRecordsWritten("new", 1)
	})
}

func TestRestoreKeepsTheLedgerOfUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.createTenantWithRecord("acme")
		time.Sleep(usage.ReportInterval + time.Second)
		var page struct{ Usage []usage.Counts }
		source.restoreBackup(source.createBackup(time.Hour).ID).api.RequireSuccess(t, http.MethodGet, "/usage?tenant=acme", nil, &page)
		if len(page.Usage) != 1 || page.Usage[0] != (usage.Counts{WriteCount: 1, WrittenRecordCount: 1}) {
			t.Errorf("records=%+v, expected one write of one record", page.Usage)
		}
	})
}
