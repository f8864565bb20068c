package e2e

import (
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

var smallClusterFlags = []string{"--shards=3", "--query-nodes=1", "--compactors=1", "--wal-bytes=32MiB", "--no-restart"}

func TestCopyOfADirectoryCannotReachItsOriginal(t *testing.T) {
	original := startCluster(t, smallClusterFlags...)
	original.supervisor.stopProcess(syscall.SIGTERM)
	copied := &cluster{t: t, dataDirectory: t.TempDir(), port: original.port}
	requireNoError(t, os.CopyFS(copied.dataDirectory, os.DirFS(original.dataDirectory)))
	original.startSupervisor(smallClusterFlags...)
	copied.port = findFreePorts(t)
	copied.startSupervisor(smallClusterFlags...)

	// The seeds stand for a stored address, which a copy uses only in some runs.
	copied.killNode("query-0")
	query := startProcess(t, append(slices.DeleteFunc(copied.getNode("query-0").Command, func(argument string) bool {
		return strings.HasPrefix(argument, "--seeds=")
	}), "--name=copied-query", "--seeds="+strings.Join(original.Seeds, ","))...)
	nodetest.WaitUntil(t, "the query node has the cluster ID", func() bool { return strings.Contains(query.readOutput(), "identified its cluster") })
	time.Sleep(2 * time.Second)
	if status := requireCommand(t, "cluster", "status", "--data-dir", original.dataDirectory); strings.Contains(status, "copied-query") {
		t.Fatalf("a node of the copy has joined the original:\n%s", status)
	}
	requireFailure(t, "uses a copy of the bucket", "backup", "create", "--no-verify", "--credentials-dir="+original.CredentialsDirectory,
		"--seeds="+original.Seeds[0], "--s3-endpoints="+copied.ObjectStoreEndpoints[0])
}

func TestUpReopensItsDirectoryAfterARemoval(t *testing.T) {
	c := startCluster(t, append([]string{"--log-nodes=4"}, smallClusterFlags...)...)
	path := c.getAPI(0).GetOrCreateCollection(t, "memories")
	requireCommand(t, "cluster", "drain", "log-0", "--data-dir", c.dataDirectory)
	c.killNode("log-0")
	nodetest.WaitUntil(t, "log-0 is removed", func() bool {
		_, err := runCommand(t, "cluster", "remove", "log-0", "--data-dir", c.dataDirectory)
		return err == nil
	})
	c.supervisor.stopProcess(syscall.SIGTERM)
	c.startSupervisor(smallClusterFlags...)
	if reopenedPath := c.getAPI(0).GetOrCreateCollection(t, "memories"); reopenedPath != path {
		t.Fatalf("collection path = %s, expected %s", reopenedPath, path)
	}
}
