package node_test

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

// A restarted node uploads nothing for about 3 s. The other nodes lose their receipts at the crash.
func TestRollbackOfAWriteJustAfterAStartIsDetected(t *testing.T) {
	for _, test := range []struct {
		logNodeCount int
		isRolling    bool
	}{{1, false}, {3, false}, {3, true}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				names, disks := []string{"log-0", "log-1", "log-2"}[:test.logNodeCount], map[string]*vfs.MemFS{}
				for _, name := range names {
					disks[name] = vfs.NewCrashableMem()
				}
				cluster := nodetest.Start(t, nodetest.Options{
					LogNodeCount: len(names), QueryNodeCount: 1, ShardCount: 1,
					ConfigureLog:   func(config *node.LogConfig) { config.FS = disks[config.Name] },
					ConfigureQuery: func(config *node.QueryConfig) { config.Directory = t.TempDir() },
				})
				api := cluster.GetAPI(0)
				path := api.GetOrCreateCollection(t, "notes")
				time.Sleep(5 * time.Second)
				for _, name := range names {
					if cluster.CrashNode(name); test.isRolling {
						cluster.StartNode(name)
						time.Sleep(300 * time.Millisecond)
					}
				}
				if !test.isRolling {
					cluster.StartNodes(names...)
				}
				api.GetIDs(t, path)
				earlierDisks := map[string]*vfs.MemFS{}
				for name, disk := range disks {
					earlierDisks[name] = disk.CrashClone(vfs.CrashCloneCfg{})
				}
				api.RequireSuccess(t, http.MethodPost, path+"/add", map[string]any{"ids": []string{"lost"}, "embeddings": [][]float32{{1, 2}}}, nil)
				time.Sleep(600 * time.Millisecond)
				names = append([]string{"query-0", "compactor-0"}, names...)
				for _, name := range names {
					cluster.Network.Isolate(name) // Each crash takes 0.5 s.
				}
				for _, name := range names {
					cluster.CrashNode(name)
				}
				disks = earlierDisks
				cluster.StartNodes(names...)
				time.Sleep(5 * time.Second)
				if status, _ := api.SendRequest(t.Context(), http.MethodGet, path+"/count", nil, nil); status != http.StatusServiceUnavailable {
					t.Errorf("status=%d after the rollback, expected 503", status)
				}
			})
		})
	}
}
