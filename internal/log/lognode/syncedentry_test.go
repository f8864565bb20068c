package lognode_test

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestCommitRecordsHaveASyncedEntryOnlyFromStateValidation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := objectstore.NewMemory()
		c := &versionCluster{t: t, binary: testBinary{version.StateValidation - 1, true}}
		c.Cluster = lognodetest.Start(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			c.configureNode(config)
			config.ObjectStore = store
		}})
		checkRecords := func(expectsSyncedEntry bool) {
			t.Helper()
			time.Sleep(4 * rollback.UploadInterval)
			points, _, err := rollback.ReadPoints(t.Context(), store, slog.Default())
			checkCode(t, err, errcode.OK)
			for _, shard := range []statemachine.ShardID{statemachine.SystemShard, dataShard} {
				if point := points[shard]; point.Entry.Term == 0 || (point.SyncedEntry != raftgroup.Position{}) != expectsSyncedEntry {
					t.Fatalf("shard=%d has point=%+v, expected an entry and has_synced_entry=%t", shard, point, expectsSyncedEntry)
				}
			}
		}
		c.restartNodes(newBinary, 0, 1, 2)
		checkCode(t, c.incrementCounter(), errcode.OK)
		checkRecords(false)
		_, err := membership.NewClient(c.Client).Finalize(t.Context())
		checkCode(t, err, errcode.OK)
		checkRecords(true)
	})
}
