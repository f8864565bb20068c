package lognode_test

import (
	"log/slog"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestCachedVersionStaysActiveAfterARollbackOfItsActivation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		c := &versionCluster{t: t, binary: oldBinary}
		c.Cluster = lognodetest.Start(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			c.configureNode(config)
			config.ObjectStore = store
		}})
		c.restartNodes(newBinary, 0, 1, 2)
		restoreDisks := []func(){c.CopyDisk(0), c.CopyDisk(1), c.CopyDisk(2)}
		_, err := membership.NewClient(c.Client).Finalize(t.Context())
		checkCode(t, err, errcode.OK)
		var versions statemachine.VersionCache
		client := c.NewClient("query")
		checkCode(t, versions.RequireVersion(t.Context(), client, dataShard, version.Binary, "the test"), errcode.OK)
		c.Client.Close()

		for index, restoreDisk := range restoreDisks {
			c.CrashNode(index)
			restoreDisk()
		}
		_, err = rollback.StartHistory(t.Context(), store, slog.Default(), rollback.AcceptAllLosses)
		checkCode(t, err, errcode.OK)
		for index := range restoreDisks {
			c.StartNode(index)
		}
		checkCode(t, versions.RequireVersion(t.Context(), client, dataShard, version.Binary, "the test"), errcode.OK)
		for _, shard := range []statemachine.ShardID{dataShard, statemachine.SystemShard} {
			if active, err := statemachine.ReadVersion(t.Context(), client, shard); active != version.Binary {
				t.Errorf("shard=%d has version=%d with error=%v, expected %d", shard, active, err, version.Binary)
			}
		}
	})
}
