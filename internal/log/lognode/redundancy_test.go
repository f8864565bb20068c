package lognode_test

import (
	"io/fs"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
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

// faultyFS reports no free space while isFull is set, and fails one read of a WAL file after failsRead is set.
type faultyFS struct {
	vfs.FS
	isFull, failsRead *atomic.Bool
}

func (f faultyFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30}, nil
	}
	return f.FS.GetDiskUsage(path)
}

func (f faultyFS) injectReadError(operation errorfs.Op) error {
	if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".wal") && f.failsRead.Swap(false) {
		return &fs.PathError{Op: "read", Path: operation.Path, Err: syscall.EIO}
	}
	return nil
}

func TestReadErrorKeepsTheStateBesideAFullDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		configs := map[string]lognode.Config{}
		cluster := lognodetest.Start(t, lognodetest.Options{Configure: func(config *lognode.Config) {
			disk := faultyFS{isFull: new(atomic.Bool), failsRead: new(atomic.Bool)}
			disk.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(disk.injectReadError))
			config.FS = disk
			configs[config.Address] = *config
		}})
		cluster.WaitUntilReady()
		cluster.ShutDownNode(0)
		time.Sleep(3 * time.Second)
		configs[cluster.GetAddress(1)].FS.(faultyFS).isFull.Store(true)
		config := configs[cluster.GetAddress(0)]
		config.Registerer = nil
		config.FS.(faultyFS).failsRead.Store(true)
		node, err := lognode.Start(config)
		if err == nil {
			_ = node.Close()
		}
		if err == nil || !strings.Contains(err.Error(), "is full or stalled") {
			t.Errorf("start error = %v, expected one that names the full disk", err)
		}
	})
}
