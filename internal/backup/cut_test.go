package backup_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/statemachine"
)

const replacingTenantCount = 6

// replacementCases give the name "notes" to the collection "next", and then remove the records of the former one.
var replacementCases = map[string]func(client *replacingClient, retiredID, nextID string){
	"swap and deletion": func(c *replacingClient, _, _ string) {
		c.sendRequest(http.MethodPost, "/swap_collections", object{"names": []string{"notes", "next"}})
		c.sendRequest(http.MethodDelete, "/collections/next", nil)
	},
	"renames and deletion of records": func(c *replacingClient, retiredID, nextID string) {
		c.sendRequest(http.MethodPut, "/collections/"+retiredID, object{"new_name": retiredID})
		c.sendRequest(http.MethodPut, "/collections/"+nextID, object{"new_name": "notes"})
		c.sendRequest(http.MethodPost, "/collections/"+retiredID+"/delete", object{"ids": []string{"kept"}})
	},
	"deletion and rename": func(c *replacingClient, _, nextID string) {
		c.sendRequest(http.MethodDelete, "/collections/notes", nil)
		c.sendRequest(http.MethodPut, "/collections/"+nextID, object{"new_name": "notes"})
	},
}

// replacingClient keeps the record "kept" in "notes", or in "next" while no collection has that name.
type replacingClient struct {
	cluster      *testCluster
	databasePath string
	err          error
}

func (c *replacingClient) sendRequest(method, path string, body any) (id string) {
	var reply struct{ ID string }
	var destination any
	if path == "/collections" {
		destination = &reply
	}
	_, err := c.cluster.api.SendRequest(c.cluster.t.Context(), method, c.databasePath+path, body, destination)
	c.err = errors.Join(c.err, err)
	return reply.ID
}

func (c *replacingClient) createFilledCollection(name string) string {
	id := c.sendRequest(http.MethodPost, "/collections", object{"name": name})
	c.sendRequest(http.MethodPost, "/collections/"+id+"/add", object{"ids": []string{"kept"}, "embeddings": [][]int{{1}}})
	return id
}

// createBackupBesideReplacements delays each command of the backup by shardDelay times the ID of its shard.
func createBackupBesideReplacements(source *testCluster, shardDelay time.Duration, replace func(*replacingClient, string, string)) backup.Manifest {
	source.api.SkipsRecycleBin = true
	var isStopped atomic.Bool
	var replacements sync.WaitGroup
	for index := range replacingTenantCount {
		name := fmt.Sprint("tenant-", index)
		source.api.RequireSuccess(source.t, http.MethodPost, "/tenants", object{"name": name}, nil)
		source.api.RequireSuccess(source.t, http.MethodPost, "/tenants/"+name+"/databases", object{"name": "main"}, nil)
		client := &replacingClient{cluster: source, databasePath: "/tenants/" + name + "/databases/main"}
		id := client.createFilledCollection("notes")
		replacements.Go(func() {
			for ; !isStopped.Load() && client.err == nil; time.Sleep(shardDelay / 2) {
				nextID := client.createFilledCollection("next")
				replace(client, id, nextID)
				id = nextID
			}
			if client.err != nil {
				source.t.Errorf("a replacement failed beside the backup: %v", client.err)
			}
		})
	}
	defer replacements.Wait()
	defer isStopped.Store(true)
	source.backups.Log = interceptedLog{source.backups.Log, func(address statemachine.Address) {
		time.Sleep(time.Duration(address.Shard) * shardDelay)
	}}
	return source.createBackup(time.Hour)
}

// selectLiveName returns the index of "notes", or else that of "next".
func selectLiveName(t *testing.T, names []string) int {
	index := slices.Index(names, "notes")
	if index < 0 {
		index = slices.Index(names, "next")
	}
	if index < 0 {
		t.Fatalf("the backup has collections=%v, expected notes or next", names)
	}
	return index
}

func requireRecordsOfLiveNames(source *testCluster, manifest backup.Manifest) {
	t, restored := source.t, source.restoreBackup(manifest.ID)
	for index := range replacingTenantCount {
		tenantName := fmt.Sprint("tenant-", index)
		path := "/tenants/" + tenantName + "/databases/main/collections"
		var listed []struct{ ID, Name string }
		restored.api.RequireSuccess(t, http.MethodGet, path, nil, &listed)
		var names []string
		for _, entry := range listed {
			names = append(names, entry.Name)
		}
		live := listed[selectLiveName(t, names)]
		if ids := restored.api.GetIDs(t, path+"/"+live.ID); len(ids) != 1 {
			t.Errorf("collection=%s of tenant=%s has ids=%v, expected one", live.Name, tenantName, ids)
		}

		image, err := backup.LoadTenantImage(t.Context(), source.Store, &manifest, backup.Selection{Tenant: tenantName, Database: "main", Collection: live.Name})
		requireNoError(t, err)
		if selected := image.Collections[0]; selected.ID.String() != live.ID || selected.GetStoredBytes() == 0 {
			t.Errorf("the image of tenant=%s has collection_id=%s with stored_bytes=%d, expected the records of %s",
				tenantName, selected.ID, selected.GetStoredBytes(), live.ID)
		}
		image.Close()
	}
}

func TestBackupBesideReplacementsHasTheRecordsOfEachName(t *testing.T) {
	for name, replace := range replacementCases {
		// The longer delay outlasts the first pause.
		for _, shardDelay := range []time.Duration{100 * time.Millisecond, 800 * time.Millisecond} {
			t.Run(fmt.Sprint(name, "/", shardDelay), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					source := startCluster(t, nil, backup.Policy{})
					requireRecordsOfLiveNames(source, createBackupBesideReplacements(source, shardDelay, replace))
				})
			})
		}
	}
}

func TestStalledBackupDelaysADeletionOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.writeRecords("notes", 0, 1, "first")
		registryCommandCount := 0
		source.backups.Log = interceptedLog{source.backups.Log, func(address statemachine.Address) {
			if address.Service != statemachine.ServiceBackups {
				return
			}
			if registryCommandCount++; registryCommandCount == 2 { // Only the system shard's checkpoint remains.
				startTime := time.Now()
				source.writeRecords("created", 0, 1, "first")
				creationDuration := time.Since(startTime)
				source.api.RequireSuccess(t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/notes", nil, nil)
				if elapsed := time.Since(startTime); creationDuration > time.Second || elapsed > 3*time.Second {
					t.Errorf("creation_duration=%v, and the deletion ended after elapsed=%v", creationDuration, elapsed)
				}
			}
		}}
		source.restoreBackup(source.createBackup(time.Hour).ID).requireDatabase(source.readDatabase())
	})
}

// The checkpoints of an earlier release's backup can be on both sides of a tenant's deletion.
func TestRestoreOfUnpinnedCheckpointsDropsUsageOfReplacedTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.createTenantWithRecord("replaced")
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/replaced/databases/main", nil, nil)
		time.Sleep(5 * time.Second) // The data shards remove the collections.
		early := source.createBackup(time.Hour)
		source.api.RequireSuccess(t, http.MethodDelete, "/tenants/replaced", nil, nil)
		source.api.RequireSuccess(t, http.MethodPost, "/tenants", object{"name": "replaced"}, nil)
		late := source.createBackup(time.Hour)
		late.TenantVersion = early.TenantVersion
		source.restoreMixedBackup(early, late, 1, 2, 3).requireRecordsWritten("replaced", 0)
	})
}

// A move of the shard to other nodes has the same effect.
func TestBackupStartsAgainIfOnlyAnotherReplicaCanUpload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		source.writeRecords("notes", 0, 1, "first")
		source.ShutDownNode("log-2")
		var isPinned, hasRestarted atomic.Bool
		restartNodes := func() {
			source.StartNode("log-2")
			for _, name := range []string{"log-0", "log-1"} {
				source.WaitUntilReady()
				source.ShutDownNode(name)
				source.StartNode(name)
			}
			source.WaitUntilReady()
		}
		// The data shards' next commands after the system shard's mark seal the holds.
		registryCommandCount := 0
		source.backups.Log = interceptedLog{source.backups.Log, func(address statemachine.Address) {
			if address.Service == statemachine.ServiceBackups {
				registryCommandCount++
				isPinned.Store(registryCommandCount == 2)
			} else if isPinned.Load() && !hasRestarted.Swap(true) {
				restartNodes()
			}
		}}
		source.restoreBackup(source.createBackup(time.Hour).ID).requireDatabase(source.readDatabase())
	})
}
