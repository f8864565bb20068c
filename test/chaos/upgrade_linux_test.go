package chaos

import (
	"errors"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
)

func startPreviousCluster(t *testing.T, compactorCount int, logFlags ...string) *cluster {
	if *previousFlag == "" {
		t.Skip("set -chaos.previous-binary")
	}
	t.Parallel()
	return startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: compactorCount, logFlags: logFlags, binaryPath: *previousFlag, needsSeparateRoles: true})
}

func (c *cluster) restartWithBinary(target *node, binaryPath string) {
	target.stopProcess(syscall.SIGTERM)
	target.arguments[0] = binaryPath
	target.startProcess()
	c.waitUntil(target.name+" is ready", target.checkReadiness)
}

// startPreviousRelease returns a cluster of -chaos.previous-binary with a partitioned collection, running clients and a backup.
func startPreviousRelease(t *testing.T) (clients *load, probePaths []string) {
	c := startPreviousCluster(t, 2, churnFlags...)
	probePaths = c.createProbeCollections()[:8]
	c.splitCollection(probePaths[0])
	clients = c.startLoad()
	clients.waitForSuccesses(5000)
	clients.createBackup()
	c.binaryPath = logvecPath
	return clients, probePaths
}

func (l *load) createBackup() {
	// An attempt that overlaps a fork consumes an ID, so the first backup need not have the ID 1.
	output := l.runCommand("backup", "create", l.formatSeedsFlag(), "--s3-endpoints="+l.getStoreEndpoint())
	match := regexp.MustCompile(`WRITTEN BYTES\n(\d+) `).FindStringSubmatch(output)
	if match == nil {
		l.t.Fatalf("output=%q of backup create has no ID", output)
	}
	l.backupID = match[1]
	l.logEvent("backup_id=%s", l.backupID)
}

// finishUpgrade finalizes, rebuilds a replica from the upgraded state, and then checks the backup and the history.
func (l *load) finishUpgrade() {
	l.waitUntilHealthy()
	l.recorder.EnableExpiry()
	l.waitForSuccesses(2000)
	l.finalizeUpgrade()
	(&injection{cluster: l.cluster, logNode: l.logNodes[0]}).loseDisk()()
	l.waitUntilHealthy()
	l.waitForSuccesses(5000)
	for _, arguments := range [][]string{{"verify", "--backup=" + l.backupID}, {"backup", "delete", l.backupID}} {
		l.runCommand(append(arguments, l.formatSeedsFlag(), "--s3-endpoints="+l.getStoreEndpoint())...)
	}
	l.finishAndCheck()
}

func (l *load) replaceBinary(target *node, binaryPath string, probePaths []string) {
	step := fmt.Sprintf("start of %s with %s", target, filepath.Base(binaryPath))
	l.requireNoFailedRequest(step, target, probePaths, func() { l.restartWithBinary(target, binaryPath) })
}

// requireNoFailedRequest probes every query node but target, which may be nil, while runStep runs and shortly after.
func (l *load) requireNoFailedRequest(step string, target *node, probePaths []string, runStep func()) {
	stopProbes := l.startProbes(probePaths, target)
	runStep()
	l.waitForSuccesses(2000)
	result := stopProbes()
	l.logEvent("%s: successes=%d longest_gap=%s", step, result.successCount, result.longestGap)
	requireNoError(l.t, result.getError())
	if outcomes, _ := l.recorder.TakeProgress(); outcomes["429"] > 0 {
		l.t.Fatalf("outcomes=%v, expected no refusal at a backlog limit", outcomes)
	}
}

// TestRollingUpgradeFailsNoRequest follows docs/operations/upgrade.md.
func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	clients, paths := startPreviousRelease(t)
	for _, target := range slices.Concat(clients.logNodes, clients.queryNodes, clients.compactors) {
		clients.replaceBinary(target, logvecPath, paths)
	}
	for _, target := range clients.logNodes {
		clients.convertToServer(target, slices.Index(clients.nodes, target))
		requireNoError(t, clients.network.startProxy(target, serverQueryPort))
		clients.replaceBinary(target, logvecPath, paths)
	}
	clients.finishUpgrade()
}

func TestUpgradeAfterACrashLosesNoWrite(t *testing.T) {
	clients, _ := startPreviousRelease(t)
	clients.upgradeAfterCrash()
	clients.finishUpgrade()
}

func (c *cluster) upgradeAfterCrash() {
	restart := killNodes(c.listMembers()...)
	c.binaryPath = logvecPath
	for _, member := range c.listMembers() {
		member.arguments[0] = logvecPath
	}
	restart()
}

func (c *cluster) isBelowFloor() bool { return c.binaryPath == *belowFloorFlag }

func TestUpgradeFromBelowTheFloorNeedsAStopAndLosesNoWrite(t *testing.T) {
	if *belowFloorFlag == "" {
		t.Skip("set -chaos.below-floor-binary")
	}
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 2, logFlags: churnFlags, binaryPath: *belowFloorFlag, needsSeparateRoles: true})
	clients := c.startLoad()
	clients.waitForSuccesses(5000)
	clients.createBackup()

	// The attempt of a rolling upgrade changes nothing that the release cannot read.
	const upgradeStep = "stop all nodes and then start them with this release"
	c.requireExit(c.logNodes[0], logvecPath, upgradeStep)
	c.restartWithBinary(c.logNodes[0], *belowFloorFlag)
	queryNode := c.queryNodes[0]
	queryNode.stopProcess(syscall.SIGTERM)
	queryNode.arguments[0] = logvecPath
	queryNode.startProcess()
	c.waitUntil(queryNode.name+" logs the upgrade step", func() error {
		if !strings.Contains(queryNode.readOutput(), upgradeStep) || queryNode.checkReadiness() == nil {
			return errors.New(queryNode.readOutputTail())
		}
		return nil
	})
	clients.waitForSuccesses(2000)

	c.upgradeAfterCrash()
	c.waitUntilHealthy()
	c.requireShardVersions(version.Floor)
	for _, target := range []*node{c.logNodes[1], c.queryNodes[1]} {
		c.requireExit(target, *belowFloorFlag, "a newer release")
		c.restartWithBinary(target, logvecPath)
	}
	clients.finishUpgrade()
}
