package backup_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
)

// The data shards get the deletions directly, which is the state after a rollback of only the catalog's shard.
func TestAcceptedLossRepeatsTheDatabaseDeletionsThatACatalogHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		names, shards := catalog.NewClient(c.backups.Log), shardclient.NewClient(c.backups.Log)
		owner := &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}
		createDatabase := func(name string) shardproto.DatabaseSpec {
			requireNoError(t, names.CreateDatabase(ctx, owner, name))
			created, err := names.GetDatabase(ctx, owner, name)
			requireNoError(t, err)
			return shardproto.DatabaseSpec{ID: created.ID, Tenant: owner.Name, Name: name}
		}
		requireNoError(t, shards.DeleteDatabase(ctx, createDatabase("deleted").ID))
		requireNoError(t, shards.HideDatabase(ctx, createDatabase("recycled")))
		c.acceptRollback(c.disks)
		time.Sleep(10 * time.Second)
		if listed, err := names.ListDatabases(ctx, owner, 0, -1); err != nil || len(listed) != 1 {
			t.Errorf("databases=%v error=%v, expected only the default one", listed, err)
		}
		if listed, err := names.ListDeletedDatabases(ctx, owner, 0, -1); err != nil || len(listed) != 1 || listed[0].Name != "recycled" {
			t.Errorf("recycle_bin=%v error=%v, expected only the recycled database", listed, err)
		}
	})
}
