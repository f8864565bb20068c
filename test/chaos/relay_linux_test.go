package chaos

import (
	"slices"
	"testing"
	"time"
)

// TestQueryNodesRelayAroundALogNode separates each log node in turn from the query nodes only, so that it keeps its shards.
func TestQueryNodesRelayAroundALogNode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1, logFlags: churnFlags})
	paths := c.createProbeCollections()[:8]
	clients := c.startLoad()
	for _, target := range c.logNodes {
		stopProbes := c.startProbes(paths, nil)
		time.Sleep(4 * probeInterval)
		undo := c.network.blockFlows(func(f flow) bool {
			return slices.Contains(c.queryNodes, f.dialer) && (f.sender == target || f.receiver == target)
		})
		time.Sleep(unavailabilityLimit)
		result := stopProbes() // Every client needs a success during the fault.
		undo()
		c.logEvent("%s is unreachable: successes=%d longest_gap=%s", target, result.successCount, result.longestGap)
		requireNoError(t, result.getError())
		if *measureFlag > 0 && result.longestGap > unavailabilityLimit {
			t.Errorf("a %s had no success for %s", result.slowestProbe, result.longestGap)
		}
	}
	clients.finishAndCheck()
}
