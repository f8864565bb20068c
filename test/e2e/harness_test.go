// Package e2e tests the installed logvec binary as real processes, outside the checkout.
package e2e

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// binaryPath is the result of `go install`.
var binaryPath string

func TestMain(m *testing.M) {
	runProcess := func() error { return installAndRun(m) }
	if encodedLoad := os.Getenv(queryLoadVariable); encodedLoad != "" {
		runProcess = func() error { return runQueryLoad(encodedLoad) }
	}
	if err := runProcess(); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func installAndRun(m *testing.M) error {
	directory, err := os.MkdirTemp("", "logvec-e2e-")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(directory) }()
	install := exec.Command("go", "install", "github.com/nerola/logvec/cmd/logvec")
	install.Env = append(os.Environ(), "GOBIN="+directory, "CGO_ENABLED=0")
	if output, err := install.CombinedOutput(); err != nil {
		return fmt.Errorf("go install: %w\n%s", err, output)
	}
	binaryPath = filepath.Join(directory, "logvec")
	if code := m.Run(); code != 0 {
		return fmt.Errorf("tests ended with code=%d", code)
	}
	return nil
}

// childProcess is a process that a test started. It is killed when the test ends.
type childProcess struct {
	*exec.Cmd
	outputPath string
	exited     chan struct{}
}

func startProcess(t *testing.T, arguments ...string) *childProcess {
	t.Helper()
	// This package cannot import the command. Reading its directory makes the test cache depend on it.
	_, err := os.ReadDir(filepath.Join("..", "..", "cmd", "logvec"))
	requireNoError(t, err)
	p := &childProcess{Cmd: exec.Command(arguments[0], arguments[1:]...), exited: make(chan struct{})}
	p.Dir = t.TempDir()
	p.outputPath = filepath.Join(p.Dir, "output")
	output, err := os.Create(p.outputPath)
	requireNoError(t, err)
	defer func() { _ = output.Close() }()
	p.Stdout, p.Stderr = output, output
	requireNoError(t, p.Start())
	go func() {
		defer close(p.exited)
		_ = p.Wait() // ProcessState holds the result.
	}()
	t.Cleanup(func() {
		p.stopProcess(syscall.SIGKILL)
		if t.Failed() {
			t.Logf("output of %v:\n%s", arguments, p.readOutput())
		}
	})
	return p
}

func (p *childProcess) readOutput() string { return readFileTail(p.outputPath) }

func (p *childProcess) stopProcess(signal syscall.Signal) {
	_ = p.Process.Signal(signal) // It fails only if the process has ended.
	<-p.exited
}

func readFileTail(path string) string {
	data, _ := os.ReadFile(path)
	return string(data[max(0, len(data)-4096):])
}

// runCommand runs logvec to its end, and returns its combined output.
func runCommand(t *testing.T, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Dir = t.TempDir()
	output, err := command.CombinedOutput()
	return string(output), err
}

func requireCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	output, err := runCommand(t, arguments...)
	if err != nil {
		t.Fatalf("logvec %v: %v\n%s", arguments, err, output)
	}
	return output
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func findFreePorts(t *testing.T) int {
	t.Helper()
	port, err := localcluster.FindFreePorts()
	requireNoError(t, err)
	return port
}

// cluster is a data directory and the `logvec up` that runs in it.
type cluster struct {
	t             *testing.T
	dataDirectory string
	port          int
	supervisor    *childProcess
	localcluster.Description
}

func startCluster(t *testing.T, flags ...string) *cluster {
	t.Helper()
	c := &cluster{t: t, dataDirectory: t.TempDir(), port: findFreePorts(t)}
	t.Cleanup(func() {
		if paths, _ := filepath.Glob(filepath.Join(c.dataDirectory, "logs", "*")); t.Failed() {
			for _, path := range paths {
				t.Logf("end of %s:\n%s", filepath.Base(path), readFileTail(path))
			}
		}
	})
	c.startSupervisor(flags...)
	return c
}

func (c *cluster) startSupervisor(flags ...string) {
	c.t.Helper()
	arguments := []string{binaryPath, "up", "--data-dir", c.dataDirectory, "--port", strconv.Itoa(c.port), "--object-latency", "express"}
	supervisor := startProcess(c.t, append(arguments, flags...)...)
	c.supervisor = supervisor
	c.t.Cleanup(func() { supervisor.stopProcess(syscall.SIGTERM) })
	nodetest.WaitUntil(c.t, "the cluster is ready", func() bool {
		select {
		case <-supervisor.exited:
			c.t.Fatalf("logvec up ended with %s", supervisor.ProcessState)
		default:
		}
		output, _ := os.ReadFile(supervisor.outputPath)
		return bytes.Contains(output, []byte("logvec is ready"))
	})
	c.reloadDescription()
}

func (c *cluster) reloadDescription() {
	c.t.Helper()
	var err error
	c.Description, err = localcluster.ReadDescription(c.dataDirectory)
	requireNoError(c.t, err)
}

func (c *cluster) getNode(name string) localcluster.Node {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(node localcluster.Node) bool { return node.Name == name })]
}

func (c *cluster) getAPI(index int) nodetest.API {
	return newAPI(c.Endpoints[index%len(c.Endpoints)], c.AdminKey)
}

func newAPI(endpoint, key string) nodetest.API {
	return nodetest.API{HTTPClient: &http.Client{Transport: &http.Transport{}, Timeout: 30 * time.Second}, Endpoint: endpoint, Key: key}
}

// killNode sends SIGKILL to a child of this test's supervisor.
func (c *cluster) killNode(name string) {
	c.t.Helper()
	node := c.getNode(name)
	requireNoError(c.t, syscall.Kill(node.PID, syscall.SIGKILL))
	c.waitForExit(node)
}

func (c *cluster) waitForExit(nodes ...localcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		nodetest.WaitUntil(c.t, node.Name+" has exited", func() bool {
			// An orphan stays a zombie where PID 1 does not reap. Its last thread closes its files.
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			isZombie := bytes.Contains(status, []byte("State:\tZ")) && bytes.Contains(status, []byte("Threads:\t1\n"))
			return isZombie || errors.Is(syscall.Kill(node.PID, 0), syscall.ESRCH)
		})
	}
}

// getStatus returns the status of a GET, or 0 without a response.
func getStatus(t *testing.T, client *http.Client, url string) int {
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	request.Close = true
	response, err := client.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	return response.StatusCode
}
