package chaos

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/tools/history"
)

// TestGrowthAndShrinkingFailNoRequest follows docs/operations/resharding.md: 3 servers grow to -chaos.growth, and shrink to 6.
// With -chaos.previous-binary, that release founds the cluster.
func TestGrowthAndShrinkingFailNoRequest(t *testing.T) {
	const foundingServerCount, finalServerCount, shardsPerServer = 3, 6, 4
	if *growthFlag == 0 {
		t.Skip("set -chaos.growth")
	}
	c := startCluster(t, clusterOptions{logNodeCount: foundingServerCount, hasServers: true, logFlags: churnFlags, binaryPath: *previousFlag})
	paths := c.createProbeCollections()
	c.splitCollection(paths[0])
	if c.binaryPath != logvecPath {
		c.binaryPath = logvecPath
		for _, member := range c.listGateways() {
			c.restartWithBinary(member, logvecPath)
		}
		c.finalizeUpgrade()
	}
	clients := c.startRecorder(history.Config{
		Seed: *seedFlag, ThinkTime: *thinkTimeFlag, CollectionCount: 60, RecreateInterval: 10 * time.Second, TenantCount: 2,
	})
	stopProbes := c.startProbes(paths[:4], nil)
	// The probes of consecutive phases overlap, so that some are always running.
	finishPhase := func(phase string, stopNextProbes func() probeResult) {
		probes := stopProbes()
		c.logEvent("probes during %s: successes=%d longest_gap=%s of a %s", phase, probes.successCount, probes.longestGap, probes.slowestProbe)
		requireNoError(t, probes.getError())
		stopProbes = stopNextProbes
	}
	seedsFlag := c.formatSeedsFlag()
	for len(c.logNodes) < *growthFlag {
		c.addLogNode(seedsFlag).startProcess()
	}
	c.waitForShardCount(shardsPerServer * *growthFlag)
	clients.waitForSuccesses(5000)
	finishPhase("the growth", c.startProbes(paths[:4], nil))

	for _, leaving := range c.logNodes[finalServerCount:] {
		requireNoError(t, c.membership.DrainNode(t.Context(), leaving.name))
	}
	c.waitForShardCount(shardsPerServer * finalServerCount)
	c.logMoveDurations()
	finishPhase("the drain", c.startProbes(paths[:4], nil))
	for _, leaving := range c.logNodes[finalServerCount:] {
		c.runCommand("cluster", "drain", leaving.name, seedsFlag)
		leaving.stopProcess(syscall.SIGTERM)
	}
	c.logNodes = c.logNodes[:finalServerCount]
	finishPhase("the stops", c.startProbes(paths[:4], nil))
	c.runCommand("cluster", "reshard", "--shards=7", seedsFlag)
	finishPhase("the manual resharding", nil)

	c.runCommand("verify", seedsFlag, "--s3-endpoints="+c.getStoreEndpoint())
	clients.stopClients()
	outcomes, _ := clients.recorder.TakeProgress()
	// The clients use collections that other clients have deleted, and their conditional writes conflict.
	conditionalWrites := clients.finishAndCheck().ConditionalWrites
	for label, count := range conditionalWrites {
		if strings.HasSuffix(label, " 409") {
			outcomes["409"] -= count
		}
	}
	for outcome, count := range outcomes {
		if count != 0 && outcome != "success" && outcome != "404" {
			t.Errorf("outcomes=%v conditional_writes=%v, expected no failed request", outcomes, conditionalWrites)
		}
	}
}

func (c *cluster) waitForShardCount(expectedCount int) {
	c.t.Helper()
	duration := c.waitUntil(fmt.Sprint("the slots are in ", expectedCount, " shards"), func() error {
		status, err := c.membership.GetStatus(c.t.Context())
		if err == nil && (status.Resharding.TargetShardCount != expectedCount || len(status.Resharding.PendingMoves) > 0) {
			return errors.New(status.DescribeResharding())
		}
		return err
	})
	c.logEvent("shard_count=%d after %s", expectedCount, duration)
}

// logMoveDurations adds up the histograms of all servers.
func (c *cluster) logMoveDurations() {
	totals := map[string]float64{}
	for _, server := range c.logNodes {
		metrics, err := server.fetchDiagnostics("/metrics")
		requireNoError(c.t, err)
		for _, match := range moveMetricPattern.FindAllStringSubmatch(metrics, -1) {
			value, _ := strconv.ParseFloat(match[2], 64)
			totals[match[1]] += value
		}
	}
	c.logEvent("moves by upper bound in seconds, and slots by outcome: %v", totals)
}

var moveMetricPattern = regexp.MustCompile(`(?m)^logvec_shard_(?:move_seconds_bucket|slots_total){.*?\b(?:le|outcome)="([^"]+)".*} (\S+)$`)
