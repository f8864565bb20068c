package node_test

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
	"github.com/nerola/logvec/internal/storage/objectstore/objectstoretest"
)

func TestRestartedQueryNodeDetectsTheRollbackOfItsWrite(t *testing.T) {
	for _, isCrash := range []bool{false, true} {
		t.Run(fmt.Sprint("is_crash=", isCrash), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				memory, disk, directory := objectstore.NewMemory(), vfs.NewCrashableMem(), t.TempDir()
				store := &objectstoretest.RevocableStore{Store: memory}
				cluster := nodetest.Start(t, nodetest.Options{
					LogNodeCount: 1, QueryNodeCount: 1, ShardCount: 1, Store: memory,
					ConfigureLog:   func(config *node.LogConfig) { config.FS, config.Store = disk, store },
					ConfigureQuery: func(config *node.QueryConfig) { config.Directory = directory },
				})
				api := cluster.GetAPI(0)
				path := api.GetOrCreateCollection(t, "notes")
				time.Sleep(5 * time.Second)
				store.IsRevoked.Store(true)
				earlierDisk := disk.CrashClone(vfs.CrashCloneCfg{})
				api.RequireSuccess(t, http.MethodPost, path+"/add", map[string]any{"ids": []string{"lost"}, "embeddings": [][]float32{{1, 2}}}, nil)
				if isCrash {
					// The next start gets the directory as it was at the reply.
					source := os.DirFS(directory)
					directory = t.TempDir()
					synctest.Wait()
					if err := os.CopyFS(directory, source); err != nil {
						t.Fatal(err)
					}
				}
				cluster.CrashNode("log-0")
				cluster.CrashNode("query-0")
				disk = earlierDisk
				store.IsRevoked.Store(false)
				cluster.StartNodes("log-0", "query-0")
				time.Sleep(5 * time.Second)
				if status, _ := api.SendRequest(t.Context(), http.MethodGet, path+"/count", nil, nil); status != http.StatusServiceUnavailable {
					t.Fatalf("status=%d after the rollback, expected 503", status)
				}

				// A new history also voids stored receipts.
				cluster.CrashNode("log-0")
				cluster.CrashNode("query-0")
				if _, err := rollback.StartHistory(t.Context(), memory, slog.Default(), rollback.AcceptAllLosses); err != nil {
					t.Fatal(err)
				}
				cluster.StartNodes("log-0", "query-0")
				cluster.WaitUntilReady()
				if ids := api.GetIDs(t, path); len(ids) > 0 {
					t.Errorf("ids=%v after the accepted loss, expected none", ids)
				}
			})
		})
	}
}

func TestQueryNodeStartsWithDamagedReceipts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		if err := os.WriteFile(filepath.Join(directory, "receipts"), bytes.Repeat([]byte{1}, 100), 0o600); err != nil {
			t.Fatal(err)
		}
		cluster := nodetest.Start(t, nodetest.Options{
			LogNodeCount: 1, QueryNodeCount: 1, ConfigureQuery: func(config *node.QueryConfig) { config.Directory = directory },
		})
		cluster.GetAPI(0).GetOrCreateCollection(t, "notes")
	})
}
