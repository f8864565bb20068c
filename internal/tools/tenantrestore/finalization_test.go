package tenantrestore

import (
	"log/slog"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/version"
)

// startUnfinalizedCluster has a backup of the collections "finished" and "notes". Only the call of finalize is missing
// for the latest cluster version.
func startUnfinalizedCluster(t *testing.T) (_ *testCluster, finalize func()) {
	build := version.Build{Release: "test", BinaryVersion: version.Floor}
	c := startConfiguredCluster(t, func(config *node.LogConfig) { config.Build = build })
	for _, name := range []string{"finished", "notes"} {
		c.writeRecords(c.openCollection("acme", name, nil), 0, 3, "text")
	}
	c.createBackup()
	build.BinaryVersion = version.Binary
	c.restartLogNodes(func() {})
	return c, func() {
		nodetest.WaitUntil(t, "the finalization succeeds", func() bool {
			_, err := membership.NewClient(c.backups.Log).Finalize(t.Context())
			return err == nil
		})
		time.Sleep(5 * time.Second) // The data shards activate the version.
	}
}

func (c *testCluster) restartLogNodes(runWhileStopped func()) {
	for _, name := range c.Names[:3] {
		c.CrashNode(name)
	}
	runWhileStopped()
	c.StartNodes(c.Names[:3]...)
	c.WaitUntilReady()
}

func TestRestoreOfACollectionContinuesAcrossAFinalization(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, finalize := startUnfinalizedCluster(t)
		expected, finalizeOnce := c.readTenant("acme"), sync.OnceFunc(finalize)
		c.api.DeletePermanently(t, "/tenants/acme/databases/main/collections/notes")
		_, err := c.runRestore(t.Context(), nil, Request{
			Selection: notesCollection, TargetCollection: "notes", ReportProgress: func(_, _, _ int64) { finalizeOnce() },
		})
		requireNoError(t, err)
		c.requireTenant("acme", expected)
	})
}

// After an accepted loss, the absent collection may be a lost one.
func TestResumedRestoreTellsAFinalizationFromAnAcceptedLoss(t *testing.T) {
	for name, test := range map[string]struct{ isFinalized, isLossAccepted bool }{
		"finalization": {true, false}, "loss": {false, true}, "both": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, finalize := startUnfinalizedCluster(t)
				expected, request := c.readTenant("acme"), Request{Selection: wholeTenant, TargetTenant: "target"}
				log := &interceptedLog{Client: c.backups.Log, intercept: func(_ int64, propose func() ([]byte, error)) ([]byte, error) {
					c.createClientCollection(request.TargetTenant)
					return propose()
				}}
				_, err := c.runRestore(t.Context(), log, request)
				requireError(t, err, `collection "notes" of database "main": a client has taken its name`)
				if test.isLossAccepted {
					c.restartLogNodes(func() {
						_, err := rollback.StartHistory(t.Context(), c.Store, slog.Default(), rollback.AcceptAllLosses)
						requireNoError(t, err)
					})
				} else {
					delete(expected["main"], "finished")
				}
				if test.isFinalized {
					finalize()
				}
				for _, name := range []string{"finished", "notes"} {
					nodetest.WaitUntil(t, "the deletion succeeds", func() bool {
						status, _ := c.api.SendRequest(t.Context(), http.MethodDelete, "/tenants/target/databases/main/collections/"+name, nil, nil)
						return status == http.StatusOK || status == http.StatusNotFound
					})
				}
				_, err = c.runRestore(t.Context(), nil, request)
				requireNoError(t, err)
				c.requireTenant(request.TargetTenant, expected)
			})
		})
	}
}
