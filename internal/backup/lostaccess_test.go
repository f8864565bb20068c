package backup_test

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

var logNodeNames = []string{"log-0", "log-1", "log-2"}

func (c *testCluster) createTenantWithKey(name string) string {
	var created struct{ Key string }
	c.api.RequireSuccess(c.t, http.MethodPost, "/tenants", object{"name": name}, nil)
	c.api.RequireSuccess(c.t, http.MethodPost, "/tenants/"+name+"/keys", object{}, &created)
	return created.Key
}

func (c *testCluster) requireKeyStatus(key string, expectedStatus int) {
	c.t.Helper()
	api := c.GetAPI(0)
	api.Key = key
	if status, err := api.SendRequest(c.t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != expectedStatus {
		c.t.Errorf("status=%d error=%v, expected %d", status, err, expectedStatus)
	}
}

func (c *rollbackCluster) restartLogNodes(binary version.Version) {
	c.build.BinaryVersion = binary
	for _, name := range logNodeNames {
		c.ShutDownNode(name)
		c.StartNode(name)
		c.WaitUntilReady()
	}
}

func TestRollbackToBeforeTheFinalizationKeepsSuspensionsAndDeletions(t *testing.T) {
	for _, isDowngraded := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			store := objectstore.NewMemory()
			c := startRollbackCluster(t, store, version.Floor)
			suspendedKey, deletedKey, keptKey := c.createTenantWithKey("suspended"), c.createTenantWithKey("deleted"), c.createTenantWithKey("kept")
			c.restartLogNodes(version.Binary)
			earlierDisks := c.disks.cloneDisks()
			_, err := membership.NewClient(c.backups.Log).Finalize(t.Context())
			requireNoError(t, err)
			c.api.RequireSuccess(t, http.MethodPost, "/tenants/suspended/suspend", object{}, nil)
			c.api.RequireSuccess(t, http.MethodDelete, "/tenants/deleted", nil, nil)
			c.ShutDownNode("query-0") // Its requests would repeat the finalization.
			store.SetInterceptor(func(_ context.Context, _ objectstore.Method, key string, execute func() error) error {
				if key == tenant.RevocationListKey {
					time.Sleep(2 * time.Second) // A key must not be served before the list has arrived.
				}
				return execute()
			})
			defer store.SetInterceptor(nil)
			if isDowngraded {
				c.build.BinaryVersion = version.Floor
			}
			if c.acceptRollback(earlierDisks); isDowngraded {
				time.Sleep(20 * time.Second)
				if active, err := statemachine.ReadVersion(t.Context(), c.backups.Log, statemachine.SystemShard); active != version.Floor {
					t.Fatalf("version=%d error=%v, expected that of the running binaries", active, err)
				}
				c.restartLogNodes(version.Binary)
				time.Sleep(10 * time.Second)
			}
			c.StartNode("query-0")
			c.requireKeyStatus(suspendedKey, http.StatusForbidden)
			c.requireKeyStatus(deletedKey, http.StatusUnauthorized)
			c.requireKeyStatus(keptKey, http.StatusOK)
			c.GetAPI(0).RequireSuccess(t, http.MethodPost, "/tenants/suspended/resume", object{}, nil)
			c.restartLogNodes(version.Binary)
			c.requireKeyStatus(suspendedKey, http.StatusOK)
		})
	}
}

func TestTenantDeletionIsAcknowledgedOnlyOnceTheStoreHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFailing atomic.Bool
		c := startCluster(t, nil, backup.Policy{}, func(config *node.LogConfig) { config.Store = storeWithoutKeyLists{config.Store, &isFailing} })
		key := c.createTenantWithKey("acme")
		isFailing.Store(true)
		for range 2 {
			status, err := c.api.SendRequest(t.Context(), http.MethodDelete, "/tenants/acme", nil, nil)
			if status != http.StatusGatewayTimeout || !strings.Contains(err.Error(), tenant.RevocationListKey) {
				t.Errorf("status=%d error=%v, expected 504 with the object's key", status, err)
			}
			c.requireKeyStatus(key, http.StatusUnauthorized)
		}
		isFailing.Store(false)
		time.Sleep(15 * time.Second)
		if status, err := c.api.SendRequest(t.Context(), http.MethodDelete, "/tenants/acme", nil, nil); status != http.StatusNotFound {
			t.Errorf("status=%d error=%v, expected 404", status, err)
		}
	})
}

func TestRollbackRepeatsAResumptionUnlessTheListPrecedesTheSuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Binary)
		key := c.createTenantWithKey("acme")
		c.api.RequireSuccess(t, http.MethodPost, "/tenants/acme/suspend", object{}, nil)
		earlierDisks := c.disks.cloneDisks()
		c.api.RequireSuccess(t, http.MethodPost, "/tenants/acme/resume", object{}, nil)
		earlierList, err := c.Store.GetObject(t.Context(), tenant.RevocationListKey)
		requireNoError(t, err)
		c.acceptRollback(earlierDisks)
		time.Sleep(5 * time.Second)
		c.requireKeyStatus(key, http.StatusOK)

		c.api.RequireSuccess(t, http.MethodPost, "/tenants/acme/suspend", object{}, nil)
		requireNoError(t, c.Store.PutObject(t.Context(), tenant.RevocationListKey, earlierList))
		c.acceptRollback(c.disks)
		time.Sleep(5 * time.Second)
		c.requireKeyStatus(key, http.StatusForbidden)
	})
}

func TestNewLeaderOfAResumedClusterServesKeysWithoutTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		c := startCluster(t, store, backup.Policy{})
		key := c.createTenantWithKey("acme")
		time.Sleep(5 * time.Second)
		store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, _ func() error) error {
			<-ctx.Done()
			return ctx.Err()
		})
		defer store.SetInterceptor(nil)
		for _, name := range logNodeNames {
			c.CrashNode(name)
		}
		c.StartNodes(logNodeNames...)
		client := rpc.NewClient(c.Network.GetHost("operator"), rpc.ClientOptions{})
		defer client.Close()
		time.Sleep(10 * time.Second)
		for _, address := range c.GetSeeds() {
			_, err := multiraft.ResumeWithoutRecords(t.Context(), client, address)
			requireNoError(t, err)
		}
		time.Sleep(20 * time.Second)
		c.requireKeyStatus(key, http.StatusOK)

		status, err := membership.NewClient(c.backups.Log).GetStatus(t.Context())
		requireNoError(t, err)
		c.ShutDownNode(status.Shards[statemachine.SystemShard].Leader)
		startTime := time.Now()
		c.requireKeyStatus(c.createTenantWithKey("uncached"), http.StatusOK)
		if elapsed := time.Since(startTime); elapsed > 3*time.Second {
			t.Errorf("a new key was accepted after elapsed=%v, expected at most an election", elapsed)
		}
	})
}

func TestRestoredClusterCreatesItsOwnRevocationList(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		time.Sleep(5 * time.Second)
		restored := source.restoreBackup(source.createBackup(time.Hour).ID)
		time.Sleep(5 * time.Second)
		_, err := restored.Store.GetObject(t.Context(), tenant.RevocationListKey)
		requireNoError(t, err)
	})
}

// runLostResumption returns the disks to before the finalization, after which "acme" was resumed. runOnDisks follows
// their start with binary. The query node runs through the rollback unless restartsQueryNode is set.
func runLostResumption(t *testing.T, binary version.Version, restartsQueryNode bool, runOnDisks func(*rollbackCluster), expectedStatus int) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Floor)
		key := c.createTenantWithKey("acme")
		c.api.RequireSuccess(t, http.MethodPost, "/tenants/acme/suspend", object{}, nil)
		c.restartLogNodes(version.Binary)
		earlierDisks := c.disks.cloneDisks()
		_, err := membership.NewClient(c.backups.Log).Finalize(t.Context())
		requireNoError(t, err)
		c.api.RequireSuccess(t, http.MethodPost, "/tenants/acme/resume", object{}, nil)
		if restartsQueryNode {
			c.ShutDownNode("query-0") // Its requests would repeat the finalization.
		}
		c.build.BinaryVersion = binary
		if c.acceptRollback(earlierDisks); restartsQueryNode {
			c.StartNode("query-0")
			c.api = c.GetAPI(0)
		}
		runOnDisks(c)
		time.Sleep(20 * time.Second)
		c.requireKeyStatus(key, expectedStatus)
	})
}

func TestRollbackToBeforeTheFinalizationKeepsAResumption(t *testing.T) {
	for _, restartsQueryNode := range []bool{false, true} {
		runLostResumption(t, version.Binary, restartsQueryNode, func(*rollbackCluster) {}, http.StatusOK)
	}
}

func TestListedResumptionEndsNoLaterSuspensionOfADowngradedCluster(t *testing.T) {
	runLostResumption(t, version.Floor, true, func(c *rollbackCluster) {
		c.api.RequireSuccess(c.t, http.MethodPost, "/tenants/acme/suspend", object{}, nil)
		c.restartLogNodes(version.Binary)
	}, http.StatusForbidden)
}

func TestRollbackOfAllShardsMovesADeletedTenantToTheRecycleBin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, keys := startRollbackCluster(t, nil, version.Binary), map[string]string{}
		findCollectionPath := func(name string) string {
			var found struct{ ID string }
			path := "/tenants/" + name + "/databases/private/collections"
			c.api.RequireSuccess(t, http.MethodPost, path, object{"name": "notes", "get_or_create": true}, &found)
			return path + "/" + found.ID
		}
		listBinIDs := func() map[string]string {
			var items []tenant.BinItem
			c.api.RequireSuccess(t, http.MethodGet, "/deleted_tenants", nil, &items)
			idsByName := map[string]string{}
			for _, item := range items {
				idsByName[item.Name] = item.ID
			}
			return idsByName
		}
		for _, name := range []string{"recycled", "permanent", "recreated", "undeleted"} {
			keys[name] = c.createTenantWithKey(name)
			c.api.RequireSuccess(t, http.MethodPost, "/tenants/"+name+"/databases", object{"name": "private"}, nil)
			c.api.RequireSuccess(t, http.MethodPost, findCollectionPath(name)+"/add", object{"ids": []string{name}, "embeddings": [][]float32{{1}}}, nil)
		}
		earlierDisks, backupID := c.disks.cloneDisks(), c.createBackup(time.Hour).ID
		c.api.DeletePermanently(t, "/tenants/permanent")
		for _, name := range []string{"recycled", "recreated", "undeleted"} {
			c.api.RequireSuccess(t, http.MethodDelete, "/tenants/"+name, nil, nil)
		}
		c.api.RequireSuccess(t, http.MethodPost, "/deleted_tenants/"+listBinIDs()["undeleted"]+"/restore", object{"restore_keys": true}, nil)
		c.createTenantWithKey("recreated")
		c.acceptRollback(earlierDisks)
		time.Sleep(20 * time.Second)

		for _, name := range []string{"recycled", "permanent", "recreated"} {
			c.requireKeyStatus(keys[name], http.StatusUnauthorized)
			if status, err := c.api.SendRequest(t.Context(), http.MethodGet, "/tenants/"+name, nil, nil); status != http.StatusNotFound {
				t.Fatalf("tenant=%s: status=%d error=%v, expected 404", name, status, err)
			}
		}
		c.api.RequireSuccess(t, http.MethodPost, "/deleted_tenants/"+listBinIDs()["recycled"]+"/restore", object{"restore_keys": true}, nil)
		keys["recreated"] = c.createTenantWithKey("recreated")
		if usage, err := shardclient.NewClient(c.backups.Log).GetTenantUsage(t.Context(), "recreated"); err != nil || usage != (shardproto.Usage{}) {
			t.Errorf("usage=%+v error=%v of the new tenant, expected none", usage, err)
		}
		c.acceptRollback(c.disks)
		time.Sleep(20 * time.Second)
		requireRecords := func(names ...string) {
			for _, name := range names {
				if ids := c.api.GetIDs(t, findCollectionPath(name)); len(ids) != 1 || ids[0] != name {
					t.Errorf("tenant=%s has ids=%v, expected its record", name, ids)
				}
			}
		}
		requireRecords("recycled", "undeleted")
		for _, name := range []string{"recycled", "recreated", "undeleted"} {
			c.requireKeyStatus(keys[name], http.StatusOK)
		}

		c.testCluster = c.restoreBackup(backupID) // A restore returns deleted tenants.
		time.Sleep(20 * time.Second)
		requireRecords("recycled", "permanent", "recreated", "undeleted")
	})
}
