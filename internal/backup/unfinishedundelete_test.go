package backup_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// forkRefusingLog leaves each fork's intent to the catalog's leader, as a paused query node does.
type forkRefusingLog struct{ statemachine.Client }

func (l forkRefusingLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if address.Service == statemachine.ServiceCollections && address.Kind == shardproto.CommandForkCollections {
		return nil, errcode.Errorf(errcode.Internal, "the test refuses the fork")
	}
	return l.Client.Propose(ctx, address, body)
}

func TestBackupWaitsForAnUnfinishedUndelete(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.writeRecords("notes", 0, 2, "first")
		source.deleteCollection("notes")
		var entries []struct{ ID uuid.UUID }
		source.api.RequireSuccess(t, http.MethodGet, "/tenants/default_tenant/databases/default_database/deleted_collections", nil, &entries)
		owner := &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}
		names := catalog.NewClient(forkRefusingLog{source.backups.Log})
		if _, err := names.RestoreCollection(t.Context(), owner, catalog.DefaultDatabaseName, collection.ID(entries[0].ID), ""); errcode.GetCode(err) != errcode.UnknownOutcome {
			t.Fatalf("error=%v, expected an unfinished undelete", err)
		}
		source.restoreBackup(source.createBackup(time.Hour).ID).requireDatabase(source.readDatabase())
	})
}
