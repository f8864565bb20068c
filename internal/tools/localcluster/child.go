package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/process"
	"github.com/nerola/logvec/internal/platform/retry"
)

const (
	logDirectoryName = "logs"
	logTailBytes     = 2048
	// stopTimeout is the time between SIGTERM and SIGKILL. It exceeds a server's timeouts for its handovers and its shutdown.
	stopTimeout = 35 * time.Second
	// A node that keeps failing within maxRestartDelay of its start is restarted after doubling delays.
	minRestartDelay = 100 * time.Millisecond
	maxRestartDelay = 5 * time.Second
)

// child runs the successive processes of one node.
type child struct {
	cluster *Cluster
	node    Node
	logPath string
	// process is the latest one. It is nil before the first start.
	process atomic.Pointer[os.Process]
	// exitErr is set when the node has exited and will not be restarted.
	exitErr atomic.Pointer[error]

	mutex sync.Mutex // serializes startProcess and stopProcess, and guards the fields below
	// cancel and stopped belong to the latest superviseProcess. cancel is nil after stopProcess.
	cancel  context.CancelFunc
	stopped chan struct{}
}

func newChild(cluster *Cluster, node Node) *child {
	return &child{cluster: cluster, node: node, logPath: filepath.Join(cluster.options.LogDirectory, node.Name+".log")}
}

// startProcess starts the node, and supervises it until stopProcess.
func (c *child) startProcess() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancel != nil {
		return fmt.Errorf("node %s is already running", c.node.Name)
	}
	ctx, cancel := context.WithCancel(context.Background())
	stopped, started := make(chan struct{}), make(chan error, 1)
	c.cancel, c.stopped = cancel, stopped
	c.exitErr.Store(nil)
	go func() {
		defer close(stopped)
		// Linux sends the parent-death signal when the thread that forked exits, so that thread must stay.
		// It ends with this goroutine, and with it its timer slack and scheduling policy.
		runtime.LockOSThread()
		process.SetThreadTimerSlack()
		if c.node.cores == nil {
			setBatchScheduling()
		} else if err := setThreadAffinity(c.node.cores); err != nil {
			started <- fmt.Errorf("pin node %s to cores=%v: %w", c.node.Name, c.node.cores, err)
			return
		}
		command, err := c.spawnProcess(ctx)
		if started <- err; err == nil {
			c.superviseProcess(ctx, command)
		}
	}()
	return <-started
}

// spawnProcess starts one process, which gets SIGTERM when ctx ends.
func (c *child) spawnProcess(ctx context.Context) (*exec.Cmd, error) {
	output, err := os.OpenFile(c.logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = output.Close() }()
	command := exec.CommandContext(ctx, c.node.Command[0], c.node.Command[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = output, output, createProcessAttributes()
	// The supervisor's own flags and secrets must not configure a child, which has to restart the same way without them.
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, credentials.FormatVariableName(""))
	})
	command.Cancel = func() error {
		_ = command.Process.Signal(syscall.SIGCONT) // A paused process would not handle SIGTERM.
		return command.Process.Signal(syscall.SIGTERM)
	}
	if err := command.Start(); err != nil {
		return nil, fmt.Errorf("start node %s: %w", c.node.Name, err)
	}
	c.process.Store(command.Process)
	c.cluster.recordPID(c.node, command.Process.Pid)
	return command, nil
}

func (c *child) superviseProcess(ctx context.Context, command *exec.Cmd) {
	logger, attemptIndex := c.cluster.options.Logger.With("node", c.node.Name), 0
	backoff := retry.Backoff{Initial: minRestartDelay, Max: maxRestartDelay}
	for {
		startTime := time.Now()
		_ = command.Wait() // ProcessState holds the result.
		if ctx.Err() != nil {
			return
		}
		status := command.ProcessState.String()
		if !c.cluster.shouldRestart() {
			logger.Warn("node exited", "status", status, "log", c.logPath)
			c.exitErr.Store(new(fmt.Errorf("node %s ended with %s\n%s", c.node.Name, status, c.readLogTail())))
			return
		}
		if !command.ProcessState.Exited() || time.Since(startTime) > maxRestartDelay {
			attemptIndex = 0
		}
		logger.Warn("node exited; restarting it", "status", status, "delay", backoff.GetDelay(attemptIndex), "log", c.logPath)
		for command = nil; command == nil; attemptIndex++ {
			if !clock.SleepFor(ctx, backoff.GetDelay(attemptIndex)) {
				return
			}
			var err error
			if command, err = c.spawnProcess(ctx); err != nil && ctx.Err() == nil {
				logger.Error("restart failed", "error", err)
			}
		}
	}
}

// stopProcess sends SIGTERM, then SIGKILL after timeout, and returns when the process has ended.
func (c *child) stopProcess(timeout time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cancel == nil {
		return
	}
	c.cancel()
	c.cancel = nil
	select {
	case <-c.stopped:
	case <-time.After(timeout):
		if process := c.process.Load(); process != nil {
			_ = process.Kill() // It fails only if the process has ended.
		}
		<-c.stopped
	}
}

func (c *child) getExitError() error {
	if err := c.exitErr.Load(); err != nil {
		return *err
	}
	return nil
}

// readLogTail returns the end of the node's log, for an error message.
func (c *child) readLogTail() string {
	file, err := os.Open(c.logPath)
	if err != nil {
		return err.Error()
	}
	defer func() { _ = file.Close() }()
	_, _ = file.Seek(-logTailBytes, io.SeekEnd) // A shorter file is read from its start.
	tail, _ := io.ReadAll(file)
	return fmt.Sprintf("end of %s:\n%s", c.logPath, strings.TrimSpace(string(tail)))
}
