package chaos

import (
	"errors"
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

// TestReusedAddressFailsNoRequest lets the address of a killed node reach a node of either role. No request is in
// flight at the kill, so the other nodes still route to that address.
func TestReusedAddressFailsNoRequest(t *testing.T) {
	t.Parallel()
	c := startCluster(t, clusterOptions{logNodeCount: 3, compactorCount: 1})
	paths := c.createProbeCollections()
	for _, target := range []*node{c.logNodes[1], c.queryNodes[1]} {
		for _, holder := range []*node{c.queryNodes[2], c.logNodes[2]} {
			requireNoError(t, new(c.startProbes(paths, nil)()).getError())
			target.addressHolder.Store(holder)
			restart := killNodes(target)
			time.Sleep(pollInterval) // The nodes detect the closed connections.
			for _, path := range paths {
				_, writeErr := sendWrite(c.getAPI(c.queryNodes[0]), path, "id", 1)
				_, queryErr := sendQuery(c.getAPI(c.queryNodes[0]), path)
				if err := errors.Join(writeErr, queryErr); err != nil {
					t.Fatalf("while the address of %s reaches %s: %v", target, holder, err)
				}
			}
			target.addressHolder.Store(nil)
			restart()
			c.waitUntilHealthy()
		}
	}
}
