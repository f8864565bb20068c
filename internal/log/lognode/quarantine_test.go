package lognode_test

import (
	"errors"
	"io/fs"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/errcode"
)

func TestDrainedNodeDeletesItsQuarantineOnlyIfAllShardsAreReplicated(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disks := map[string]faultyFS{}
		cluster := startCluster(t, lognodetest.Options{NodeCount: 4, Configure: func(config *lognode.Config) {
			disk := faultyFS{isFull: new(atomic.Bool), failsRead: new(atomic.Bool)}
			disk.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(disk.injectReadError))
			_, isRestart := disks[config.Name]
			disk.failsRead.Store(isRestart && config.Name == "log-3")
			config.FS, disks[config.Name] = disk, disk
		}})
		cluster.waitUntilSettled("log-3 has replicas", func(nodes map[string]membership.NodeStatus) bool { return nodes["log-3"].ReplicaCount > 0 })
		cluster.ShutDownNode(3)
		checkCode(t, membership.NewClient(cluster.Client).DrainNode(t.Context(), "log-3"), errcode.OK)
		cluster.waitUntilSettled("log-3 is drained", func(nodes map[string]membership.NodeStatus) bool {
			return nodes["log-3"].State == membership.StateDrained
		})
		cluster.StartNode(3)
		cluster.CrashNode(0)
		cluster.CrashNode(1)
		time.Sleep(20 * time.Second)
		if _, err := disks["log-3"].Stat("data/quarantine"); err != nil {
			t.Fatalf("stat of the quarantine without a quorum: error=%v, expected nil", err)
		}
		cluster.StartNode(0)
		cluster.StartNode(1)
		cluster.WaitUntil("the quarantine is deleted", func() bool {
			_, err := disks["log-3"].Stat("data/quarantine")
			return errors.Is(err, fs.ErrNotExist)
		})
	})
}
