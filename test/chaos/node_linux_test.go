package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Every node has its own loopback address, and these ports on it.
const (
	servicePort = 18000 + iota
	proxyPort
	metricsPort
	httpPort
	// serverQueryPort is for the query role of a server.
	serverQueryPort
)

// node is a role's identity and disk, and its current process. Only the test's goroutine changes it.
type node struct {
	cluster          *cluster
	name, role, host string
	// externalEndpoint is the only field of a query node that the driver has not started.
	externalEndpoint string
	// listenAddresses maps each port of the node's proxies to the address at which its process listens.
	listenAddresses map[int]string
	// diskPath contains the data directory. For a log node it may be a mount point.
	diskPath               string
	arguments, environment []string
	// process is nil while the node is stopped.
	process *nodeProcess
	// addressHolder, if not nil, receives the new connections to this node's advertised address.
	addressHolder atomic.Pointer[node]
}

type nodeProcess struct {
	*os.Process
	exited         chan struct{}
	isExitExpected atomic.Bool
}

func (n *node) String() string                { return n.name }
func (n *node) formatAddress(port int) string { return fmt.Sprint(n.host, ":", port) }
func (n *node) getDataPath() string           { return filepath.Join(n.diskPath, "data") }
func (n *node) getOutputPath() string         { return filepath.Join(n.cluster.outputDirectory, n.name+".log") }
func (n *node) getClockPath() string          { return filepath.Join(n.cluster.directory, n.name+".clock") }

// startProcess does nothing if the node runs. An exit that the driver did not cause fails the test.
func (n *node) startProcess() {
	if n.process != nil {
		return
	}
	t := n.cluster.t
	output, err := os.OpenFile(n.getOutputPath(), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	requireNoError(t, err)
	defer func() { _ = output.Close() }()
	command := exec.Command(n.arguments[0], n.arguments[1:]...)
	command.Env = append(append(os.Environ(), "GORACE=halt_on_error=1", clockVariable+"="+n.getClockPath()), n.environment...)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	requireNoError(t, command.Start())
	process := &nodeProcess{Process: command.Process, exited: make(chan struct{})}
	n.process = process
	n.cluster.network.setProcess(process.Pid, n)
	go func() {
		defer close(process.exited)
		err := command.Wait()
		n.cluster.network.setProcess(process.Pid, nil)
		if !process.isExitExpected.Load() || command.ProcessState.ExitCode() > 0 {
			t.Errorf("%s ended with %v:\n%s", n, err, n.readOutputTail())
		}
	}()
}

func (n *node) sendSignal(signal syscall.Signal) {
	if n.process != nil {
		_ = n.process.Signal(signal) // It fails only after an exit, which startProcess reports.
	}
}

// waitUntilPaused returns when every thread has handled SIGSTOP, which is asynchronous.
func (n *node) waitUntilPaused() {
	err := error(unix.EINTR)
	for errors.Is(err, unix.EINTR) {
		err = unix.Waitid(unix.P_PID, n.process.Pid, &unix.Siginfo{}, unix.WSTOPPED|unix.WNOWAIT, nil)
	}
	requireNoError(n.cluster.t, err)
}

func (n *node) stopProcess(signal syscall.Signal) {
	if n.process != nil {
		n.process.isExitExpected.Store(true)
		n.sendSignal(signal)
		<-n.process.exited
		n.process = nil
	}
}

func (n *node) readOutput() string {
	output, _ := os.ReadFile(n.getOutputPath())
	return string(output)
}

func (n *node) readOutputTail() string {
	output := n.readOutput()
	return output[max(0, len(output)-3000):]
}

func (n *node) fetchDiagnostics(path string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.formatAddress(metricsPort)+path, nil)
	if err != nil {
		return "", err
	}
	request.Header.Set("Authorization", "Bearer "+n.cluster.adminKey)
	response, err := n.cluster.httpClient.Do(request)
	if err != nil {
		return "", err
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s of %s has status=%d", path, n, response.StatusCode)
	}
	return string(body), err
}

func (n *node) checkReadiness() error {
	_, err := n.fetchDiagnostics("/readyz")
	return err
}
