package chaos

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/state/shard"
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
	c.runCommand("backup", "create", c.formatSeedsFlag(), "--s3-endpoints="+c.getStoreEndpoint())
	c.binaryPath = logvecPath
	return clients, probePaths
}

// finishUpgrade rebuilds a replica from the upgraded state, and then checks the backup and the history.
func (l *load) finishUpgrade() {
	l.waitUntilHealthy()
	(&injection{cluster: l.cluster, logNode: l.logNodes[0]}).loseDisk()()
	l.waitUntilHealthy()
	l.waitForSuccesses(5000)
	for _, arguments := range [][]string{{"verify", "--backup=1"}, {"backup", "delete", "1"}} {
		l.runCommand(append(arguments, l.formatSeedsFlag(), "--s3-endpoints="+l.getStoreEndpoint())...)
	}
	l.finishAndCheck()
}

// upgradeNode restarts target with the binary under test, and requires that no request to another query node fails.
func (l *load) upgradeNode(target *node, probePaths []string) {
	stopProbes := l.startProbes(probePaths, target)
	l.restartWithBinary(target, logvecPath)
	l.waitForSuccesses(2000)
	result := stopProbes()
	l.logEvent("upgrade of %s: successes=%d longest_gap=%s", target, result.successCount, result.longestGap)
	requireNoError(l.t, result.getError())
	if outcomes, _ := l.recorder.TakeProgress(); outcomes["429"] > 0 {
		l.t.Fatalf("outcomes=%v, expected no refusal at a backlog limit", outcomes)
	}
}

// TestRollingUpgradeFailsNoRequest follows docs/upgrade.md.
func TestRollingUpgradeFailsNoRequest(t *testing.T) {
	clients, paths := startPreviousRelease(t)
	for _, target := range slices.Concat(clients.logNodes, clients.queryNodes, clients.compactors) {
		clients.upgradeNode(target, paths)
	}
	for _, target := range clients.logNodes {
		clients.convertToServer(target, slices.Index(clients.nodes, target))
		requireNoError(t, clients.network.startProxy(target, serverQueryPort))
		clients.upgradeNode(target, paths)
	}
	clients.finishUpgrade()
}

// addIndexedCollection returns once one flush has made a segment that is large enough for sign planes, the latest index format.
// The returned function searches it from empty caches through every query node.
func (c *cluster) addIndexedCollection(name string) (search func() error) {
	const rowCount, batchSize, dimension = 20_000, 5000, 128
	api, random := c.getAPI(c.queryNodes[0]), rand.New(rand.NewPCG(*seedFlag, 0))
	path := api.GetOrCreateCollection(c.t, name)
	ids, vectors := createRecords(0, rowCount)
	for index := range vectors {
		vectors[index] = make([]int, dimension)
		for component := range dimension {
			vectors[index][component] = 2*random.IntN(2) - 1 // Sign planes need equal norms.
		}
	}
	restart := killNodes(c.compactors...)
	for start := 0; start < rowCount; start += batchSize {
		api.RequireSuccess(c.t, http.MethodPost, path+"/add", nodetest.Object{"ids": ids[start:][:batchSize], "embeddings": vectors[start:][:batchSize]}, nil)
	}
	restart()
	c.waitUntil("every log is flushed", func() error {
		infos, err := c.scanCollections()
		if slices.ContainsFunc(infos, func(info shard.CollectionInfo) bool { return info.Manifest.CompactedOffset < info.HeadOffset }) {
			return fmt.Errorf("collections=%+v", infos)
		}
		return err
	})
	return func() error {
		c.emptyQueryCaches()
		for _, queryNode := range c.queryNodes {
			c.waitUntil(queryNode.name+" is ready", queryNode.checkReadiness)
		}
		for _, queryNode := range c.queryNodes {
			var answer struct{ IDs [1][1]string }
			_, err := c.getAPI(queryNode).SendRequest(c.t.Context(), http.MethodPost, path+"/query", nodetest.Object{"query_embeddings": vectors[:1], "n_results": 1}, &answer)
			if err != nil {
				return err
			}
			if answer.IDs[0][0] != ids[0] {
				c.t.Fatalf("nearest id=%q through %s, expected %q", answer.IDs[0][0], queryNode, ids[0])
			}
		}
		return nil
	}
}

// TestUpgradeOrderKeepsEveryIndexReadable upgrades the compactor last, because 49a45f1 cannot open its indexes.
func TestUpgradeOrderKeepsEveryIndexReadable(t *testing.T) {
	c := startPreviousCluster(t, 1, "--flush-age=300ms", "--large-collection-bytes=128KiB")
	var search func() error
	for _, target := range slices.Concat(c.logNodes, c.queryNodes, c.compactors) {
		if c.restartWithBinary(target, logvecPath); target == c.queryNodes[0] || target == c.compactors[0] {
			search = c.addIndexedCollection("after-" + target.name)
			requireNoError(t, search())
		}
	}
	if c.restartWithBinary(c.queryNodes[0], *previousFlag); search() == nil {
		t.Error("the previous release has searched the last segment, so that does not have the latest format")
	}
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
