package node_test

import (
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
	// Opening a FIFO for writing blocks until it has a reader.
	fifoPath := filepath.Join(directory, "receipts.json.tmp")
	if err := unix.Mkfifo(fifoPath, 0o600); err != nil {
		t.Fatal(err)
	}
	cluster := nodetest.Start(t, nodetest.Options{
		LogNodeCount: 1, QueryNodeCount: 1, ShardCount: 1, ConfigureQuery: func(config *node.QueryConfig) { config.Directory = directory },
	})
	cluster.GetAPI(0).GetOrCreateCollection(t, "notes")
	endStall := func() {
		if receipts, err := os.ReadFile(fifoPath); err != nil || len(receipts) == 0 {
			t.Errorf("receipts=%q error=%v, expected a stalled write", receipts, err)
		}
	}
	timeout := time.AfterFunc(45*time.Second, endStall)
	if cluster.ShutDownNode("query-0"); !timeout.Stop() {
		t.Fatal("the shutdown waited for the stalled write")
	}
	endStall()
}
