package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/statemachine"
)

// countShardsWithSlowMajority omits the system shard.
func (c *modelCluster) countShardsWithSlowMajority() int {
	isSlow := func(name string) bool {
		return slices.ContainsFunc(c.observed.Nodes, func(node NodeObservation) bool { return node.Name == name && node.IsSlow })
	}
	return countMatches(c.layout.Targets[1:], func(target []string) bool { return 2*countMatches(target, isSlow) > len(target) })
}

func TestShardsLeaveACellWithTwoSlowNodesForTheResidencePeriod(t *testing.T) {
	slowIndexes := []int{0, 1}
	c := newStallingCluster(t, 9, 3, &slowIndexes)
	if c.runPlans(slowMajorityPeriod - time.Second); c.replicaMoveCount > 0 || c.countShardsWithSlowMajority() != 30 {
		t.Fatalf("replica_move_count=%d slow_shard_count=%d before slowMajorityPeriod, expected 0 and 30", c.replicaMoveCount, c.countShardsWithSlowMajority())
	}
	for range 3 * time.Minute / planInterval {
		c.runPlans(planInterval)
		shards := newDraft(&c.layout, &c.observed, make([]shardHistory, len(c.layout.Targets))).shards
		if transitCount := countMatches(shards, (*draftShard).isInTransit); transitCount > maxTransitCount {
			t.Fatalf("transit_count=%d, expected at most %d", transitCount, maxTransitCount)
		}
	}
	if shardCount := c.countShardsWithSlowMajority(); shardCount > 0 {
		t.Errorf("shard_count=%d with a slow majority, expected 0", shardCount)
	}
	slowIndexes = nil
	c.runPlans(slowMajorityPeriod)
	if c.checkReplicas(1); c.replicaMoveCount != 3*30 {
		t.Errorf("replica_move_count=%d after the recovery, expected one for each replica of 30 shards", c.replicaMoveCount)
	}
	slowIndexes = []int{0}
	c.observed.Time += statemachine.Time(minResidencePeriod)
	if c.runPlans(time.Minute); c.replicaMoveCount != 3*30 {
		t.Errorf("replica_move_count=%d, expected no return to a cell with a slow node", c.replicaMoveCount)
	}
	slowIndexes = nil
	if c.runPlans(time.Minute); c.replicaMoveCount != 3*30 || c.layout.NeedsMoves(&c.observed) {
		t.Errorf("replica_move_count=%d, expected no move within minResidencePeriod of the last recovery", c.replicaMoveCount)
	}
	c.observed.Time += statemachine.Time(minResidencePeriod)
	c.runPlans(3 * time.Minute)
	if c.checkReplicas(1); c.replicaMoveCount != 2*3*30 {
		t.Errorf("replica_move_count=%d after minResidencePeriod, expected the return of 30 shards", c.replicaMoveCount)
	}
}

func TestBriefDelayInTheOtherCellDoesNotRestartTheSlowMajorityPeriod(t *testing.T) {
	var slowIndexes []int
	c := newStallingCluster(t, 6, 3, &slowIndexes)
	for range 4 {
		slowIndexes = []int{0, 1}
		c.runPlans(50 * time.Second)
		slowIndexes = []int{0, 1, 3}
		c.runPlans(3 * time.Second)
	}
	if c.replicaMoveCount == 0 {
		t.Errorf("replica_move_count=0 after 212 s with a slow majority, expected moves")
	}
}

func TestShardsStayWhileTwoCellsHaveSlowMajorities(t *testing.T) {
	c := newStallingCluster(t, 9, 3, &[]int{0, 1, 3, 4})
	if c.runPlans(2 * slowMajorityPeriod); c.replicaMoveCount > 0 || c.countShardsWithSlowMajority() != 60 {
		t.Errorf("replica_move_count=%d slow_shard_count=%d, expected 0 and 60", c.replicaMoveCount, c.countShardsWithSlowMajority())
	}
}

func TestShardsWithASlowMajorityStayIfNoCellHasTheCPU(t *testing.T) {
	c := newStallingCluster(t, 9, 3, &[]int{0, 1})
	updateObservation := c.updateObservation
	c.updateObservation = func() {
		updateObservation()
		for index := range c.observed.Nodes {
			c.observed.Nodes[index].CPUUsage = maxCPUUsage - 0.01
		}
	}
	if c.runPlans(2 * slowMajorityPeriod); c.replicaMoveCount > 0 {
		t.Errorf("replica_move_count=%d, expected 0", c.replicaMoveCount)
	}
}

// This asserts the known issue Q16. Only data shards leave a cell with two slow nodes.
func TestKnownIssueSystemShardKeepsItsSlowMajority(t *testing.T) {
	c := newStallingCluster(t, 9, 3, &[]int{0, 1})
	c.runPlans(2 * slowMajorityPeriod)
	target := c.layout.Targets[statemachine.SystemShard]
	if !slices.Contains(target, c.observed.Nodes[0].Name) || !slices.Contains(target, c.observed.Nodes[1].Name) {
		t.Errorf("the system shard has target=%v, expected both slow nodes while Q16 is open", target)
	}
}
