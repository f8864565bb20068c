package tenantrestore

import (
	"context"
	"fmt"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestPausedRestoreCreatesNothingAfterAnotherHasFinished(t *testing.T) {
	for _, deletedPath := range []string{"/databases/main", "/databases/main/collections/notes"} {
		runAtEveryCommand(t, func(c *testCluster, pausedNumber int64, request Request, requireTarget func() string) bool {
			var expected atomic.Pointer[map[string]map[string]string] // A deletion proposes to all shards concurrently.
			log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
				// The second command of a collection's restore creates its staging collection.
				if commandNumber == pausedNumber && (request.Selection == wholeTenant || pausedNumber > 2) {
					if _, err := c.runRestore(c.t.Context(), nil, request); errcode.GetCode(err) != errcode.AlreadyExists {
						requireNoError(c.t, err)
					}
					requireTarget()
					c.api.DeletePermanently(c.t, "/tenants/"+request.TargetTenant+deletedPath)
					expected.Store(new(c.readTenant(request.TargetTenant)))
				}
				reply, err := propose()
				if contents := expected.Load(); contents != nil {
					c.requireTenant(request.TargetTenant, *contents)
				}
				return reply, err
			}}
			_, _ = c.runRestore(c.t.Context(), log, request)
			return log.commandCount.Load() >= pausedNumber
		})
	}
}

// The paused run creates a second staging collection while the other run has only the marker left to delete.
func TestPausedRestoreForksNoSecondStagingCollection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.writeRecords(c.openCollection("acme", "notes", nil), 0, 20, "text")
		c.createBackup()
		request := Request{Selection: wholeTenant, TargetTenant: "target"}
		hasPath := func(path string) bool {
			status, _ := c.api.SendRequest(t.Context(), http.MethodGet, "/tenants/target/databases/main"+path, nil, nil)
			return status == http.StatusOK
		}
		countCollections := func() int { return len(c.readTenant(request.TargetTenant)["main"]) }
		otherLog := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
			if hasPath("/collections/notes") && countCollections() == 1 {
				return nil, context.Canceled
			}
			return propose()
		}}
		var isCopied, isFinished bool
		var laterCommandCount int
		log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
			if !isCopied && hasPath("") {
				_, err := c.runRestore(t.Context(), otherLog, request)
				requireError(t, err, "")
				isCopied = true
			} else if isCopied {
				// The creation in the data shard and an append precede the lock of a fork. Before that lock,
				// the test deletes the marker as the other run would.
				if laterCommandCount++; laterCommandCount == 3 {
					marker := (&restorer{Request: &Request{Selection: wholeTenant, Manifest: &c.manifest}}).getMarkerName()
					c.api.DeletePermanently(t, "/tenants/target/databases/"+marker)
					c.api.DeletePermanently(t, "/tenants/target/databases/main/collections/notes")
					isFinished = true
				}
			}
			return propose()
		}}
		_, _ = c.runRestore(t.Context(), log, request)
		if !isFinished || countCollections() != 0 {
			t.Errorf("is_finished=%v, and the tenant has %.40v", isFinished, c.readTenant(request.TargetTenant))
		}
	})
}

func TestPausedRestoreKeepsALaterQuota(t *testing.T) {
	runAtEveryCommand(t, func(c *testCluster, pausedNumber int64, request Request, _ func() string) bool {
		path, isChanged := "/tenants/"+request.TargetTenant+"/quota", false
		log := &interceptedLog{Client: c.backups.Log, intercept: func(commandNumber int64, propose func() ([]byte, error)) ([]byte, error) {
			if commandNumber == pausedNumber {
				_, _ = c.runRestore(c.t.Context(), nil, request)
				c.api.RequireSuccess(c.t, http.MethodPut, path, object{"max_collections": 9}, nil)
				isChanged = true
			}
			return propose()
		}}
		_, _ = c.runRestore(c.t.Context(), log, request)
		time.Sleep(2 * time.Second)
		var quota object
		if c.api.RequireSuccess(c.t, http.MethodGet, path, nil, &quota); isChanged && fmt.Sprint(quota["max_collections"]) != "9" {
			c.t.Fatalf("after a pause before command %d: quota=%v, expected max_collections=9", pausedNumber, quota)
		}
		return isChanged
	})
}
