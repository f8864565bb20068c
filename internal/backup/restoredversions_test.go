package backup_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestRestoredClusterRefusesTheVersionsAndTokensOfItsSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source := startCluster(t, nil, backup.Policy{})
		notes := source.api.GetOrCreateCollection(t, "notes")
		manifest := source.createBackup(time.Hour)
		write := object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}
		source.api.RequireSuccess(t, http.MethodPost, notes+"/upsert", write, nil)
		var stale struct {
			Versions  []uint64 `json:"versions"`
			ReadToken uint64   `json:"read_token"`
		}
		source.api.RequireSuccess(t, http.MethodPost, notes+"/conditional/get", object{"include": []string{"versions"}}, &stale)
		restored := source.restoreBackup(manifest.ID)
		restored.api.RequireSuccess(t, http.MethodPost, notes+"/upsert", write, nil) // It gets the offset of the lost write.
		requireStatus := func(route string, body object, expected int) {
			if status, err := restored.api.SendRequest(t.Context(), http.MethodPost, notes+route, body, nil); status != expected {
				t.Errorf("%s: status=%d error=%v, expected %d", route, status, err, expected)
			}
		}
		requireStatus("/delete", object{"ids": []string{"a"}, "if_versions": stale.Versions}, http.StatusConflict)
		commit := object{"read_token": stale.ReadToken, "operations": []object{{"operation": "upsert", "payload": write}}}
		requireStatus("/conditional/commit", commit, http.StatusPreconditionFailed)
	})
}

func TestHistoriesWithOneNumberRefuseEachOthersVersions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Binary)
		notes := c.api.GetOrCreateCollection(t, "notes")
		time.Sleep(5 * time.Second)
		earlierDisks, earlierObjects := c.disks.cloneDisks(), map[string][]byte{}
		for _, key := range c.listKeys("") {
			earlierObjects[key], _ = c.Store.GetObject(t.Context(), key)
		}
		var versions []uint64
		for range 2 {
			for _, name := range c.Names {
				c.CrashNode(name)
			}
			requireNoError(t, objectstore.DeletePrefix(t.Context(), c.Store, ""))
			for key, data := range earlierObjects {
				requireNoError(t, c.Store.PutObject(t.Context(), key, data))
			}
			c.acceptRollback(earlierDisks)
			c.StartNodes(c.Names[3:]...)
			c.WaitUntilReady()
			c.api = c.GetAPI(0)
			c.api.RequireSuccess(t, http.MethodPost, notes+"/upsert", object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}, nil)
			var reply struct{ Versions []uint64 }
			c.api.RequireSuccess(t, http.MethodPost, notes+"/get", object{"include": []string{"versions"}}, &reply)
			versions = append(versions, reply.Versions...)
		}
		for index, expected := range []int{http.StatusConflict, http.StatusOK} {
			deletion := object{"ids": []string{"a"}, "if_versions": versions[index : index+1]}
			if status, err := c.api.SendRequest(t.Context(), http.MethodPost, notes+"/delete", deletion, nil); status != expected {
				t.Errorf("version=%d of versions=%v: status=%d error=%v, expected %d", versions[index], versions, status, err, expected)
			}
		}
	})
}

func TestSlotMoveKeepsVersionsAfterALossBeforeTheFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startRollbackCluster(t, nil, version.Floor)
		var paths []string
		for index := range 8 {
			paths = append(paths, c.api.GetOrCreateCollection(t, fmt.Sprint("notes-", index)))
			c.writeRecords(fmt.Sprint("notes-", index), 0, 1, "document")
		}
		time.Sleep(5 * time.Second)
		c.acceptRollback(c.disks.cloneDisks())
		time.Sleep(5 * time.Second)
		c.restartLogNodes(version.Binary)
		_, err := membership.NewClient(c.backups.Log).Finalize(t.Context())
		requireNoError(t, err)
		time.Sleep(time.Second)
		readVersions := func() (versions []uint64) {
			for _, path := range paths {
				var reply struct{ Versions []uint64 }
				c.api.RequireSuccess(t, http.MethodPost, path+"/get", object{"include": []string{"versions"}}, &reply)
				versions = append(versions, reply.Versions...)
			}
			return versions
		}
		expected := readVersions()
		c.setShardCount(6)
		c.waitForSlots(func() { time.Sleep(time.Second) })
		if versions := readVersions(); len(versions) != len(paths) || !slices.Equal(versions, expected) {
			t.Errorf("versions=%v, expected %v", versions, expected)
		}
	})
}
