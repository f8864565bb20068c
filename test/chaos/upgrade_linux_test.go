package chaos

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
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
	previousVersion, err := statemachine.ReadVersion(t.Context(), c.log, statemachine.SystemShard)
	requireNoError(t, err)
	if previousVersion < version.Expiry {
		clients.recorder.EnableExpiry()
	}
	clients.waitForSuccesses(5000)
	// An attempt that overlaps a fork consumes an ID, so the first backup need not have the ID 1.
	output := c.runCommand("backup", "create", c.formatSeedsFlag(), "--s3-endpoints="+c.getStoreEndpoint())
	match := regexp.MustCompile(`WRITTEN BYTES\n(\d+) `).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("output=%q of backup create has no ID", output)
	}
	clients.backupID = match[1]
	c.logEvent("backup_id=%s", clients.backupID)
	c.binaryPath = logvecPath
	return clients, probePaths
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
	restart := killNodes(clients.listMembers()...)
	for _, member := range clients.listMembers() {
		member.arguments[0] = logvecPath
	}
	restart()
	clients.finishUpgrade()
}
