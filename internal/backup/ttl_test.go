package backup_test

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The collections are in the recycle bin, where no leader repairs the flag of a TTL.
func TestRestoreKeepsATTLThatAnEarlierCheckpointLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const databasePath = "/tenants/default_tenant/databases/default_database"
		source := startCluster(t, nil, backup.Policy{})
		created := make([]struct{ ID string }, 24)
		for index := range created {
			source.api.RequireSuccess(t, http.MethodPost, databasePath+"/collections", object{"name": fmt.Sprint("notes-", index)}, &created[index])
		}
		early := source.createBackup(time.Hour)
		for index := range created {
			body := object{"new_metadata": object{"logvec:ttl_seconds": 60}}
			source.api.RequireSuccess(t, http.MethodPut, databasePath+"/collections/"+created[index].ID, body, nil)
			source.api.RequireSuccess(t, http.MethodDelete, fmt.Sprint(databasePath, "/collections/notes-", index), nil, nil)
		}
		late := source.createBackup(time.Hour)

		for earlyShard := 1; earlyShard <= late.GetShardCount(); earlyShard++ {
			mixed, destination := late, objectstore.NewMemory()
			mixed.Checkpoints = slices.Clone(late.Checkpoints)
			mixed.Checkpoints[earlyShard] = early.Checkpoints[earlyShard]
			_, err := backup.Restore(t.Context(), source.Store, destination, &mixed, backup.FailOnDamage)
			requireNoError(t, err)
			api := startCluster(t, destination, backup.Policy{}).api
			var recycled []struct{ ID string }
			if api.RequireSuccess(t, http.MethodGet, databasePath+"/deleted_collections", nil, &recycled); len(recycled) == 0 {
				t.Fatalf("early_shard=%d: the recycle bin is empty", earlyShard)
			}
			for _, entry := range recycled {
				var restored struct {
					ID       string
					Metadata object
				}
				api.RequireSuccess(t, http.MethodPost, databasePath+"/deleted_collections/"+entry.ID+"/restore", object{}, &restored)
				path := databasePath + "/collections/" + restored.ID
				api.RequireSuccess(t, http.MethodPost, path+"/add", object{"ids": []string{"a"}, "embeddings": [][]int{{1}}}, nil)
				var answer struct{ Metadatas []object }
				api.RequireSuccess(t, http.MethodPost, path+"/get", object{}, &answer)
				if (answer.Metadatas[0]["logvec:expires_at"] != nil) != (restored.Metadata["logvec:ttl_seconds"] != nil) {
					t.Errorf("early_shard=%d: a collection with metadata=%v stored metadata=%v", earlyShard, restored.Metadata, answer.Metadatas[0])
				}
			}
		}
	})
}
