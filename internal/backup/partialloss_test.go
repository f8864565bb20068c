package backup_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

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
		lostNames, lostTenants := startLostSystemShard(t, c.backups.Log)
		tenants, secrets := startTenantClient(t, c.backups.Log), map[string]string{}
		for _, name := range []string{"deleted", "recycled", "kept"} {
			createTenantWithDatabase(t, lostNames, lostTenants, name)
			requireNoError(t, tenants.CreateTenant(ctx, name))
		}
		for _, name := range []string{"deleted", "recycled", "kept"} {
			_, secret, err := tenants.CreateKey(ctx, &tenant.Tenant{Name: name}, false)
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
		lostNames, lostTenants := startLostSystemShard(t, c.backups.Log)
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

// startLostSystemShard returns clients of a separate system shard that changes the catalogs and data shards of log.
func startLostSystemShard(t *testing.T, log statemachine.Client) (*catalog.Client, *tenant.Client) {
	service := catalog.NewTenantService(time.Hour)
	runLeader := service.RunLeader
	service.RunLeader = func(ctx context.Context, shardID statemachine.ShardID, systemShard statemachine.Client) {
		runLeader(ctx, shardID, splitLog{log, systemShard})
	}
	cluster := statemachinetest.NewCluster(log.GetShardCount(), service)
	t.Cleanup(cluster.Close)
	return catalog.NewClient(log), startTenantClient(t, cluster)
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
