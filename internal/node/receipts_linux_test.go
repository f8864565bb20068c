package node_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

// It runs in real time, because virtual time stops during a system call.
func TestStalledWriteOfReceiptsDoesNotBlockTheShutdown(t *testing.T) {
	directory := t.TempDir()
	cluster := nodetest.Start(t, nodetest.Options{
		LogNodeCount: 1, QueryNodeCount: 1, ShardCount: 1, ConfigureQuery: func(config *node.QueryConfig) { config.Directory = directory },
	})
	// Opening a FIFO for writing blocks until it has a reader.
	fifoPath := filepath.Join(directory, "receipts")
	if err := errors.Join(unix.Mkfifo(fifoPath+".fifo", 0o600), os.Rename(fifoPath+".fifo", fifoPath)); err != nil {
		t.Fatal(err)
	}
	cluster.GetAPI(0).GetOrCreateCollection(t, "notes")
	endStall := func() {
		// The move keeps a further write from stalling. The read ends only after a stalled write.
		movedDirectory := filepath.Join(t.TempDir(), "moved")
		renameErr := os.Rename(directory, movedDirectory)
		if _, err := os.ReadFile(filepath.Join(movedDirectory, "receipts")); err != nil {
			t.Error(errors.Join(renameErr, err))
		}
	}
	timeout := time.AfterFunc(45*time.Second, endStall)
	if cluster.ShutDownNode("query-0"); !timeout.Stop() {
		t.Fatal("the shutdown waited for the stalled write")
	}
	endStall()
}
