package lognode_test

import (
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
)

func TestReadErrorDiscardsOnlyStateThatOthersCanReplace(t *testing.T) {
	for _, failedCount := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			configs := map[string]lognode.Config{}
			cluster := lognodetest.Start(t, lognodetest.Options{Configure: func(config *lognode.Config) { configs[config.Address] = *config }})
			cluster.WaitUntilReady()
			for index := range failedCount {
				cluster.CrashNode(index)
			}
			for index := range failedCount {
				cluster.StartNode(index) // A crash replaces the node's file system.
				cluster.ShutDownNode(index)
			}
			for index := range failedCount {
				config, hasFailed := configs[cluster.GetAddress(index)], false
				config.Registerer, config.FS = nil, errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".wal") || hasFailed {
						return nil
					}
					hasFailed = true
					return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
				}))
				node, err := lognode.Start(config)
				if (err == nil) != (failedCount == 1) {
					t.Errorf("failed_count=%d: start error = %v, expected one only without a quorum", failedCount, err)
				}
				if err == nil {
					_ = node.Close()
				}
			}
			for index := range failedCount {
				cluster.StartNode(index)
			}
			cluster.WaitUntilReady()
		})
	}
}
