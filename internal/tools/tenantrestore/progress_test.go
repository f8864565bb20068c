package tenantrestore

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

// The catalog's count is ahead of the data shard, as after a rollback of only that shard.
func TestResumedRestoreTrustsNoProgressBeyondTheLog(t *testing.T) {
	for _, metadata := range []object{{"copied_records": 10}, {"copied_records": 10, "end_offset": 10}} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t)
			c.writeRecords(c.openCollection("acme", "notes", nil), 0, 20, "text")
			c.createBackup()
			ctx, cancel := context.WithCancel(t.Context())
			request, stagingName := Request{Selection: wholeTenant, TargetTenant: "target"}, ""
			log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
				reply, err := propose()
				var listed []struct{ Name string }
				if _, _ = c.api.SendRequest(t.Context(), http.MethodGet, "/tenants/target/databases/main/collections", nil, &listed); len(listed) > 0 {
					stagingName = listed[0].Name
					cancel()
				}
				return reply, err
			}}
			_, err := c.runRestore(ctx, log, request)
			requireError(t, err, "")
			c.api.RequireSuccess(t, http.MethodPut, c.openCollection("target", stagingName, nil), object{"new_metadata": metadata}, nil)
			_, err = c.runRestore(t.Context(), nil, request)
			requireNoError(t, err)
			c.requireTenant("target", c.readTenant("acme"))
		})
	}
}

func TestRestoreCopiesAgainAfterALossDuringItsRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 200
		disks, earlierDisks := map[string]*vfs.MemFS{}, map[string]*vfs.MemFS{}
		for _, name := range []string{"log-0", "log-1", "log-2"} {
			disks[name] = vfs.NewCrashableMem()
		}
		c := startConfiguredCluster(t, func(config *node.LogConfig) { config.FS = disks[config.Name] })
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, recordCount, strings.Repeat("x", 50<<10))
		time.Sleep(10 * time.Second)
		c.createBackup()
		expected, isRolledBack := c.readTenant("acme"), false
		result, err := c.runRestore(t.Context(), nil, Request{Selection: wholeTenant, ReportProgress: func(copiedCount, _, _ int64) {
			if len(earlierDisks) == 0 {
				for name, disk := range disks {
					earlierDisks[name] = disk.CrashClone(vfs.CrashCloneCfg{})
				}
			} else if copiedCount > recordCount/2 && !isRolledBack {
				for name := range disks {
					c.CrashNode(name)
				}
				disks, isRolledBack = earlierDisks, true
				_, err := rollback.StartHistory(t.Context(), c.Store, slog.Default(), rollback.AcceptAllLosses)
				requireNoError(t, err)
				c.StartNodes("log-0", "log-1", "log-2")
				c.WaitUntilReady()
			}
		}})
		if err != nil || !isRolledBack {
			t.Fatalf("is_rolled_back=%t error=%v", isRolledBack, err)
		}
		c.requireTenant(result.TargetTenant, expected)
	})
}

func TestResumedRestoreCopiesAFinishedCollectionAgainAfterALoss(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.writeRecords(c.openCollection("acme", "finished", nil), 0, 3, "text")
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, 3, "text")
		c.createBackup()
		request := Request{Selection: wholeTenant, TargetTenant: "target"}
		log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
			c.createClientCollection(request.TargetTenant)
			return propose()
		}}
		_, err := c.runRestore(t.Context(), log, request)
		requireError(t, err, "a client has taken its name")
		for _, name := range c.Names[:3] {
			c.CrashNode(name)
		}
		_, err = rollback.StartHistory(t.Context(), c.Store, slog.Default(), rollback.AcceptAllLosses)
		requireNoError(t, err)
		c.StartNodes(c.Names[:3]...)
		c.WaitUntilReady()
		// The operator deletes a lost collection, as verify advises.
		for _, name := range []string{"finished", "notes"} {
			nodetest.WaitUntil(t, "the deletion succeeds", func() bool {
				status, _ := c.api.SendRequest(t.Context(), http.MethodDelete, "/tenants/target/databases/main/collections/"+name, nil, nil)
				return status == http.StatusOK || status == http.StatusNotFound
			})
		}
		_, err = c.runRestore(t.Context(), nil, request)
		requireNoError(t, err)
		c.requireTenant("target", c.readTenant("acme"))
	})
}
