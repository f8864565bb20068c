package backup_test

import (
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/backup"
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
