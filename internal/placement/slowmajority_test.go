package placement

import (
	"slices"
	"testing"
	"time"
)

// This asserts the known issue Q16. Every quorum of the cell's shards has a slow node, although 15 nodes of other cells are healthy.
func TestKnownIssueCellWithTwoSlowNodesKeepsItsShards(t *testing.T) {
	c := newStallingCluster(t, 18, 3, &[]int{0, 1})
	isSlow := func(name string) bool { return name == c.observed.Nodes[0].Name || name == c.observed.Nodes[1].Name }
	hasSlowMajority := func(target []string) bool { return 2*countMatches(target, isSlow) > len(target) }
	c.runPlans(10 * time.Minute)
	if shardCount := countMatches(c.layout.Targets[1:], hasSlowMajority); shardCount != 30 {
		t.Errorf("shard_count=%d with a slow majority, expected all 30 of the cell while Q16 is open", shardCount)
	}
	if counts := c.listLeaderCounts(); slices.Contains(counts[:2], 0) {
		t.Errorf("leader_counts=%v, expected both slow nodes to lead shards while Q16 is open", counts)
	}
}
