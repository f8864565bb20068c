package backup_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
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

// The tenant is deleted through another system shard, which leaves the state after a rollback of only the system shard.
func TestAcceptedLossRepeatsTheTenantDeletionsThatTheSystemShardHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		lostNames, lostTenants, bothShards := startLostSystemShard(t, c.backups.Log)
		tenants, secrets := startTenantClient(t, c.backups.Log), map[string]string{}
		for _, name := range []string{"deleted", "recycled", "kept"} {
			createTenantWithDatabase(t, lostNames, bothShards, name)
		}
		for _, name := range []string{"deleted", "recycled", "kept"} {
			_, secret, err := tenants.CreateKey(ctx, &tenant.Tenant{Name: name}, tenant.KeyOptions{})
			requireNoError(t, err)
			secrets[name] = secret
		}
		requireNoError(t, lostNames.DeleteTenant(ctx, lostTenants, &tenant.Tenant{Name: "deleted"}))
		requireNoError(t, lostNames.RecycleTenant(ctx, lostTenants, &tenant.Tenant{Name: "recycled"}))
		tenants.Close()
		c.acceptRollback(c.disks)
		time.Sleep(10 * time.Second)
		tenants = startTenantClient(t, c.backups.Log)
		for name, secret := range secrets {
			_, keyErr := tenants.Authenticate(ctx, secret)
			_, readErr := tenants.ReadTenant(ctx, name)
			if isKept := name == "kept"; (keyErr == nil) != isKept || (readErr == nil) != isKept {
				t.Errorf("tenant=%s: key_error=%v read_error=%v, expected exists=%t", name, keyErr, readErr, isKept)
			}
		}
		listed, err := tenants.ListDeletedTenants(ctx, 0, -1)
		if err != nil || len(listed) != 1 || listed[0].Name != "recycled" {
			t.Fatalf("recycle_bin=%v error=%v, expected only the recycled tenant", listed, err)
		}
		names := catalog.NewClient(c.backups.Log)
		restored, err := names.RestoreTenant(ctx, tenants, tenant.RestoreRequest{ID: listed[0].ID})
		requireNoError(t, err)
		_, err = names.GetDatabase(ctx, restored, "private")
		requireNoError(t, err)
	})
}

func TestTenantOfANewHistoryInheritsNoDatabaseOfALostTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		lostNames, lostTenants, _ := startLostSystemShard(t, c.backups.Log)
		createTenantWithDatabase(t, lostNames, lostTenants, "acme")
		c.acceptRollback(c.disks)
		tenants := startTenantClient(t, c.backups.Log)
		requireNoError(t, tenants.CreateTenant(ctx, "acme"))
		owner, err := tenants.ReadTenant(ctx, "acme")
		requireNoError(t, err)
		if listed, err := catalog.NewClient(c.backups.Log).ListDatabases(ctx, owner, 0, -1); err != nil || len(listed) != 0 {
			t.Errorf("incarnation=%d has databases=%v error=%v, expected none", owner.Incarnation, listed, err)
		}
	})
}

// finishSequences tells only the data shards that every catalog has finished its intents below end. That is the state
// after a rollback of the catalogs, and that of a backup whose catalogs have the earliest checkpoints.
func (c *testCluster) finishSequences(end uint64) {
	const deletionsPerCatalog = 32 // Their IDs cover all shards.
	shards := shardclient.NewClient(c.backups.Log)
	for index := range deletionsPerCatalog * c.backups.Log.GetShardCount() {
		position := shardproto.IntentPosition{Catalog: statemachine.ShardID(1 + index/deletionsPerCatalog), Sequence: end}
		requireNoError(c.t, shards.ExecuteDeleteIntent(c.t.Context(), shardproto.DeleteIntent{
			ID: collection.ID{1, byte(index)}, Position: position, FinishedBefore: end,
		}))
	}
}

// A restart of a majority during a backup raises the sequences by any amount.
func TestRestoredCatalogContinuesAfterTheSequencesOfItsDataShards(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, nil, backup.Policy{})
		c.finishSequences(1 << 60)
		c.restoreBackup(c.createBackup(time.Hour).ID).writeRecords("created", 0, 1, "after the restore")
	})
}

func TestCreationAndUndeleteAfterARollbackReuseNoIntentSequence(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		names, shards := catalog.NewClient(c.backups.Log), shardclient.NewClient(c.backups.Log)
		owner := &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}
		c.writeRecords("recycled", 0, 5, "before the rollback")
		// This is the highest sequence that a catalog can have issued until now.
		c.finishSequences(uint64(time.Now().UnixMilli()) << 16)
		time.Sleep(time.Second)
		c.acceptRollback(c.disks)

		created, err := names.CreateCollection(ctx, owner, catalog.DefaultDatabaseName, catalog.CreateRequest{Name: "created"})
		requireNoError(t, err)
		if stored, err := shards.FindCollection(ctx, created.ID); stored == nil {
			t.Errorf("the data shard lacks the created collection_id=%s: error=%v", created.ID, err)
		}
		recycled, err := names.GetCollection(ctx, owner, catalog.DefaultDatabaseName, "recycled")
		requireNoError(t, err)
		requireNoError(t, names.RecycleCollection(ctx, owner, catalog.DefaultDatabaseName, "recycled"))
		restored, err := names.RestoreCollection(ctx, owner, catalog.DefaultDatabaseName, recycled.ID, "")
		requireNoError(t, err)
		if stored, err := shards.FindCollection(ctx, restored.ID); stored == nil || stored.HeadOffset == 0 {
			t.Errorf("restored_collection=%v error=%v, expected one with records", stored, err)
		}
	})
}

// startLostSystemShard returns clients of a separate system shard that changes the catalogs and data shards of log.
// A tenant that bothShards creates has one incarnation in both system shards, like one from before a rollback.
func startLostSystemShard(t *testing.T, log statemachine.Client) (_ *catalog.Client, lostShard, bothShards *tenant.Client) {
	service := catalog.NewTenantService(time.Hour)
	runLeader := service.RunLeader
	service.RunLeader = func(ctx context.Context, shardID statemachine.ShardID, systemShard statemachine.Client) {
		runLeader(ctx, shardID, splitLog{log, systemShard})
	}
	cluster := statemachinetest.NewCluster(log.GetShardCount(), service)
	t.Cleanup(cluster.Close)
	return catalog.NewClient(log), startTenantClient(t, cluster), startTenantClient(t, mirroredLog{cluster, log})
}

// mirroredLog also sends each command to mirror.
type mirroredLog struct {
	statemachine.Client
	mirror statemachine.Client
}

func (l mirroredLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if _, err := l.mirror.Propose(ctx, address, body); err != nil {
		return nil, err
	}
	return l.Client.Propose(ctx, address, body)
}

// splitLog sends the tenant service's commands and polls to systemShard.
type splitLog struct {
	statemachine.Client
	systemShard statemachine.Client
}

func (l splitLog) selectLog(address statemachine.Address) statemachine.Client {
	if address.Service == statemachine.ServiceTenants {
		return l.systemShard
	}
	return l.Client
}

func (l splitLog) Propose(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.selectLog(address).Propose(ctx, address, body)
}

func (l splitLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.selectLog(address).ReadHint(ctx, address, body)
}

func startTenantClient(t *testing.T, log statemachine.Client) *tenant.Client {
	tenants := tenant.NewClient(tenant.Config{Client: log})
	t.Cleanup(tenants.Close)
	return tenants
}

func createTenantWithDatabase(t *testing.T, names *catalog.Client, tenants *tenant.Client, name string) {
	requireNoError(t, tenants.CreateTenant(t.Context(), name))
	owner, err := tenants.ReadTenant(t.Context(), name)
	requireNoError(t, err)
	requireNoError(t, names.CreateDatabase(t.Context(), owner, "private"))
}
