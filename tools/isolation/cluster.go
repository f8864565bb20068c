package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/tools/localcluster"
)

// cluster is a running `logvec up`.
type cluster struct {
	localcluster.Description
	directory  string
	supervisor *exec.Cmd
}

func startCluster(ctx context.Context) (*cluster, error) {
	directory, err := os.MkdirTemp("", "logvec-isolation-")
	if err != nil {
		return nil, err
	}
	c := &cluster{directory: directory, supervisor: exec.Command("taskset", "-c", *serverCores, *binaryPath, "up", "--port", "0", "--data-dir", directory,
		"--query-cache-bytes", fmt.Sprint(memoryBudgetBytes))}
	var output bytes.Buffer
	c.supervisor.Stderr = &output
	if err := c.supervisor.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	for clock.SleepFor(ctx, 100*time.Millisecond) {
		if c.Description, err = localcluster.ReadDescription(directory); err == nil {
			return c, nil
		}
	}
	c.stopCluster()
	return nil, fmt.Errorf("%s up did not become ready: %w: %s", *binaryPath, ctx.Err(), output.Bytes())
}

func (c *cluster) stopCluster() {
	_ = c.supervisor.Process.Signal(syscall.SIGTERM)
	_ = c.supervisor.Wait()
	_ = os.RemoveAll(c.directory)
}

// measureMemory samples the nodes until ctx ends, and returns the highest anonymous memory of a node of each role, in MiB.
// The rest of a node's resident memory is page cache, which the kernel can reclaim.
func (c *cluster) measureMemory(ctx context.Context) map[string]int {
	peaks := map[string]int{}
	for clock.SleepFor(ctx, 20*time.Millisecond) {
		for _, node := range c.Nodes {
			status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.PID))
			_, text, _ := strings.Cut(string(status), "RssAnon:")
			var kibibytes int
			if _, err := fmt.Sscan(text, &kibibytes); err == nil && node.Role != "objectstore" {
				peaks[node.Role] = max(peaks[node.Role], kibibytes>>10)
			}
		}
	}
	return peaks
}
