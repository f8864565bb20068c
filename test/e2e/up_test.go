package e2e

import (
	"errors"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// frequentCompaction makes flushes, truncation and object deletion run during a short test.
var frequentCompaction = []string{"--flush-age=100ms", "--deletion-delay=0"}

func TestUpStopsAndReopens(t *testing.T) {
	c := startCluster(t, frequentCompaction...)
	descriptionPath := filepath.Join(c.dataDirectory, localcluster.DescriptionFile)
	if info, err := os.Stat(descriptionPath); err != nil || info.Mode().Perm() != 0o600 {
		t.Fatalf("cluster.json = %v, %v; expected mode 0600", info, err)
	}
	if len(c.Nodes) != 8 || c.Endpoints[1] != "http://127.0.0.1:"+strconv.Itoa(c.port+1) || strings.Contains(c.supervisor.readOutput(), c.AdminKey) {
		t.Fatalf("description = %+v", c.Description)
	}
	for _, node := range c.Nodes {
		profileURL := strings.Replace(node.MetricsURL, "/metrics", "/debug/pprof/heap", 1)
		if getStatus(t, http.DefaultClient, node.MetricsURL) != http.StatusOK || getStatus(t, http.DefaultClient, profileURL) != http.StatusUnauthorized {
			t.Errorf("%s: expected open metrics and protected profiles", node.Name)
		}
	}
	if status := getStatus(t, http.DefaultClient, c.Endpoints[0]+"/api/v2"+nodetest.DefaultCollectionsPath); status != http.StatusUnauthorized {
		t.Errorf("request without a key has status=%d", status)
	}
	if output, err := runCommand(t, "up", "--data-dir", c.dataDirectory, "--port=0"); err == nil || !strings.Contains(output, "another cluster is running") {
		t.Errorf("second supervisor: %v\n%s", err, output)
	}
	load := startLoad(t, c.getAPI)
	load.waitForProgress()
	load.stopLoad()
	load.requireNoFailure()

	c.supervisor.stopProcess(syscall.SIGINT)
	c.waitForExit(c.Nodes...)
	if _, err := os.Stat(descriptionPath); !c.supervisor.ProcessState.Success() || !errors.Is(err, os.ErrNotExist) {
		t.Fatalf("supervisor ended with %s; cluster.json has error = %v", c.supervisor.ProcessState, err)
	}
	if output, err := runCommand(t, "up", "--data-dir", c.dataDirectory, "--port=0", "--shards=99"); err == nil || !strings.Contains(output, "--shards=99") {
		t.Errorf("changed shard count: %v\n%s", err, output)
	}
	previous := c.Description
	c.port = findFreePorts(t)
	c.startSupervisor("--query-nodes=1", "--log-nodes=4")
	load.auditRecords(newAPI(c.Endpoints[0], previous.AdminKey))
	requireCommand(t, "cluster", "add", "log-3", "--data-dir", c.dataDirectory)

	// The added node also changes its address.
	c.supervisor.stopProcess(syscall.SIGTERM)
	c.port = findFreePorts(t)
	c.startSupervisor()
	load.auditRecords(c.getAPI(1))
}

func TestKillOfOneLogNodeAndThenOfEveryProcessLosesNoWrite(t *testing.T) {
	c := startCluster(t, append(frequentCompaction, "--no-restart")...)
	load := startLoad(t, c.getAPI)
	load.waitForProgress()
	c.killNode("log-0")
	load.waitForProgress()
	load.requireNoFailure()

	for _, node := range c.Nodes {
		if node.Name != "log-0" {
			requireNoError(t, syscall.Kill(node.PID, syscall.SIGKILL))
		}
	}
	c.supervisor.stopProcess(syscall.SIGKILL)
	c.waitForExit(c.Nodes...)
	for _, name := range []string{"query-0", "query-1"} {
		requireNoError(t, os.RemoveAll(c.getNode(name).DataDirectory))
	}
	c.startSupervisor(frequentCompaction...)
	load.waitForProgress()
	load.auditRecords(c.getAPI(0))
}

func TestSupervisorRestartsEveryRole(t *testing.T) {
	c := startCluster(t, append(frequentCompaction, "--object-stores=2")...)
	load := startLoad(t, c.getAPI)
	for _, name := range []string{"log-1", "query-0", "compactor-0", "objectstore-0"} {
		killedPID := c.getNode(name).PID
		c.killNode(name)
		nodetest.WaitUntil(t, "cluster.json has a new PID for "+name, func() bool {
			c.reloadDescription()
			return c.getNode(name).PID != killedPID
		})
		load.waitForProgress()
	}
	load.auditRecords(c.getAPI(0))
	if runtime.GOOS == "linux" {
		c.supervisor.stopProcess(syscall.SIGKILL)
		c.waitForExit(c.Nodes...)
	}
}

func TestCommandRestartsLogNodeWithEmptyDirectory(t *testing.T) {
	c := startCluster(t, append(frequentCompaction, "--no-restart")...)
	load := startLoad(t, c.getAPI)
	load.waitForProgress()
	erased := c.getNode("log-2")
	c.killNode(erased.Name)
	requireNoError(t, os.RemoveAll(erased.DataDirectory))
	startProcess(t, erased.Command...)
	nodetest.WaitUntil(t, "the erased node has rejoined", func() bool {
		return getStatus(t, http.DefaultClient, strings.Replace(erased.MetricsURL, "/metrics", "/readyz", 1)) == http.StatusOK
	})
	// From here on every write needs the rejoined node.
	c.killNode("log-0")
	load.waitForProgress()
	load.auditRecords(c.getAPI(1))
}

func TestInvalidInvocationsNameTheirCause(t *testing.T) {
	port := strconv.Itoa(findFreePorts(t))
	occupant, err := net.Listen("tcp", "127.0.0.1:"+port)
	requireNoError(t, err)
	defer func() { _ = occupant.Close() }()
	for expected, arguments := range map[string][]string{
		"choose another --port":         {"up", "--port", port},
		"--log-nodes=40":                {"up", "--port", port, "--log-nodes=40"},
		"--flush-age=-1s is negative":   {"up", "--port", port, "--flush-age=-1s"},
		"replication_factor=2":          {"up", "--port", port, "--replication-factor=2"},
		"glacier":                       {"up", "--port", port, "--object-latency=glacier"},
		"--data-dir is required":        {"log"},
		"--seeds is required":           {"compactor", "--data-dir=data"},
		"is not NAME=HOST:PORT":         {"log", "--data-dir=data", "--initial-cluster=log-0"},
		"no cluster is running":         {"cluster", "status"},
		"followed by KiB, MiB, GiB or ": {"up", "--port", port, "--wal-bytes=2GB"},
	} {
		if output, err := runCommand(t, arguments...); err == nil || !strings.Contains(output, expected) {
			t.Errorf("logvec %v: error = %v, output = %q; expected %q", arguments, err, output, expected)
		}
	}
}
