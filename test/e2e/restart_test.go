package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// The system shard waits too, so the status has no other source than the waiting node.
func TestStatusNamesAnAwaitedNodeAndTheRemedy(t *testing.T) {
	port, directory := findFreePorts(t), t.TempDir()
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	t.Setenv("LOGVEC_CREDENTIALS_DIR", filepath.Join(directory, "credentials"))
	t.Setenv("LOGVEC_S3_ENDPOINTS", "http://"+formatAddress(9))
	t.Setenv("LOGVEC_SEEDS", formatAddress(2))
	requireCommand(t, "init")
	startProcess(t, binaryPath, "objectstore", "--data-dir=data", "--listen", formatAddress(9), "--latency=none")
	founders := fmt.Sprintf("log-0=%s@a,log-1=%s@b,log-2=%s@c", formatAddress(0), formatAddress(1), formatAddress(2))
	startLogNode := func(index int) *childProcess {
		name := fmt.Sprint("log-", index)
		return startProcess(t, binaryPath, "log", "--name", name, "--data-dir", filepath.Join(directory, name),
			"--listen", formatAddress(index), "--initial-cluster", founders)
	}
	restarted, destroyed, absent := startLogNode(0), startLogNode(1), startLogNode(2)
	requireCommand(t, "cluster", "add", "log-2")

	absent.stopProcess(syscall.SIGKILL)
	restarted.stopProcess(syscall.SIGKILL)
	destroyed.stopProcess(syscall.SIGKILL)
	requireNoError(t, os.RemoveAll(filepath.Join(directory, "log-1")))
	startLogNode(0)
	startLogNode(2)
	var status string
	nodetest.WaitUntil(t, "the status names the awaited node", func() bool {
		status, _ = runCommand(t, "cluster", "status", "--timeout=1s")
		return strings.Contains(status, "log-0 waits for log-1 to confirm its restart (reason member, shards system,")
	})
	if !strings.Contains(status, "Remedy: start log-1 at "+formatAddress(1)) {
		t.Fatalf("the status has no remedy:\n%s", status)
	}

	startLogNode(1)
	nodetest.WaitUntil(t, "no replica waits", func() bool {
		status, err := runCommand(t, "cluster", "status")
		return err == nil && !strings.Contains(status, "waits")
	})
}

func TestStatusReachesALocalClusterThatIsNotReady(t *testing.T) {
	c := startCluster(t, smallClusterFlags...)
	c.supervisor.stopProcess(syscall.SIGTERM)
	for _, name := range []string{"log-0", "log-1"} {
		requireNoError(t, os.RemoveAll(c.getNode(name).DataDirectory))
	}
	supervisor := startProcess(t, append([]string{binaryPath, "up", "--data-dir", c.dataDirectory, "--port", fmt.Sprint(c.port)}, smallClusterFlags...)...)
	t.Cleanup(func() { supervisor.stopProcess(syscall.SIGTERM) })
	nodetest.WaitUntil(t, "the status reports the empty disks", func() bool {
		status, _ := runCommand(t, "cluster", "status", "--timeout=1s", "--data-dir", c.dataDirectory)
		return strings.Contains(status, "reason data")
	})
}
