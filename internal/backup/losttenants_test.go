package backup_test

import (
	"context"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// The system shard lacks the undelete of "undeleted" and the creation of "acme", and has a later tenant "acme".
func TestAcceptedLossRecyclesTheTenantsThatTheSystemShardHasLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		names, lostTenants, bothShards := startLostSystemShard(t, c.backups.Log)
		tenants := startTenantClient(t, c.backups.Log)
		getCollectionPath := func(client *tenant.Client, name string) string {
			owner, err := client.ReadTenant(ctx, name)
			requireNoError(t, err)
			created, err := names.CreateCollection(ctx, owner, "private", catalog.CreateRequest{Name: "notes", GetOrCreate: true})
			requireNoError(t, err)
			return "/tenants/" + name + "/databases/private/collections/" + created.ID.String()
		}
		for _, name := range []string{"kept", "undeleted"} {
			createTenantWithDatabase(t, names, bothShards, name)
		}
		createTenantWithDatabase(t, names, lostTenants, "acme")
		_, _, err := tenants.CreateKey(ctx, &tenant.Tenant{Name: "kept"}, tenant.KeyOptions{}) // It skips the lost incarnation.
		requireNoError(t, err)
		createTenantWithDatabase(t, names, tenants, "acme")
		successorAPI := c.api
		_, successorAPI.Key, err = tenants.CreateKey(ctx, &tenant.Tenant{Name: "acme"}, tenant.KeyOptions{})
		requireNoError(t, err)
		paths := map[string]string{"successor": getCollectionPath(tenants, "acme")}
		for _, name := range []string{"kept", "undeleted", "acme"} {
			paths[name] = getCollectionPath(lostTenants, name)
		}
		for id, path := range paths {
			c.api.RequireSuccess(t, http.MethodPost, path+"/add", object{"ids": []string{id}, "embeddings": [][]float32{{1}}}, nil)
		}
		requireNoError(t, names.RecycleTenant(ctx, lostTenants, &tenant.Tenant{Name: "undeleted"}))
		listed, err := lostTenants.ListDeletedTenants(ctx, 0, -1)
		requireNoError(t, err)
		// Only the leader of the lost system shard can reach the catalogs, so it completes the restore in the background.
		_, err = lostTenants.RestoreTenant(ctx, tenant.RestoreRequest{ID: listed[0].ID},
			func(context.Context, statemachine.Client, *tenant.BinEntry) error { return context.Canceled })
		if errcode.GetCode(err) != errcode.UnknownOutcome {
			t.Fatalf("restore_error=%v, expected an unknown outcome", err)
		}
		time.Sleep(5 * time.Second)
		tenants.Close()
		for range 2 { // The second repair must change nothing.
			c.acceptRollback(c.disks)
			time.Sleep(10 * time.Second)
		}

		for route, body := range map[string]object{"/get": {}, "/upsert": {"ids": []string{"foreign"}, "embeddings": [][]float32{{1}}}} {
			if status, err := successorAPI.SendRequest(ctx, http.MethodPost, paths["acme"]+route, body, nil); status != http.StatusNotFound {
				t.Errorf("route=%s of the lost tenant's collection: status=%d error=%v, expected 404", route, status, err)
			}
		}
		names, tenants = catalog.NewClient(c.backups.Log), startTenantClient(t, c.backups.Log)
		if listed, err = tenants.ListDeletedTenants(ctx, 0, -1); err != nil || len(listed) != 2 {
			t.Fatalf("recycle_bin=%v error=%v, expected acme and undeleted", listed, err)
		}
		for _, item := range listed {
			restored, err := names.RestoreTenant(ctx, tenants, tenant.RestoreRequest{ID: item.ID, Name: item.Name + "-restored"})
			requireNoError(t, err)
			paths[item.Name] = getCollectionPath(tenants, restored.Name)
		}
		for id, path := range paths {
			if ids := c.api.GetIDs(t, path); len(ids) != 1 || ids[0] != id {
				t.Errorf("path=%s has ids=%v, expected only %q", path, ids, id)
			}
		}
	})
}

func TestLostTenantDoesNotCountForALaterOneWithItsName(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, ctx := startRollbackCluster(t, nil, version.Binary), t.Context()
		names, lostTenants, _ := startLostSystemShard(t, c.backups.Log)
		createTenantWithDatabase(t, names, lostTenants, "acme")
		owner, err := lostTenants.ReadTenant(ctx, "acme")
		requireNoError(t, err)
		shards := shardclient.NewClient(c.backups.Log)
		for _, name := range []string{"live", "recycled"} {
			created, err := names.CreateCollection(ctx, owner, "private", catalog.CreateRequest{Name: name})
			requireNoError(t, err)
			builder := record.StartBatch(nil, record.OperationAdd, nil)
			builder.AddRecord(&record.Record{ID: []byte("a"), Vector: []float32{1}})
			_, err = shards.Append(ctx, collection.Reference{Tenant: "acme", Database: "private", ID: created.ID}, builder.FinishBatch())
			requireNoError(t, err)
		}
		requireNoError(t, names.RecycleCollection(ctx, owner, "private", "recycled"))
		for range 2 { // The second reconciliation must change nothing.
			c.acceptRollback(c.disks)
			time.Sleep(10 * time.Second)
		}
		c.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "acme"}, nil)
		if usage, err := shards.GetTenantUsage(ctx, "acme"); err != nil || usage != (shardproto.Usage{}) {
			t.Errorf("usage=%+v error=%v, expected none", usage, err)
		}
	})
}
