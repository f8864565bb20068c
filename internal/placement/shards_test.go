package placement

import (
	"fmt"
	"testing"
	"time"
)

// checkRebalancing requires the times in docs/operations/placement.md: no move for 45 s, no node above maxRate after a minute plus
// the duration of the moves, and no second move of a shard within 30 minutes.
func (c *modelCluster) checkRebalancing(maxRate float64) {
	c.Helper()
	initialCells := c.layout.ShardCells
	if c.runPlans(45 * time.Second); c.replicaMoveCount > 0 {
		c.Errorf("replica_move_count=%d after 45s, expected 0", c.replicaMoveCount)
	}
	if c.runPlans(15 * time.Second); c.replicaMoveCount == 0 {
		c.Error("replica_move_count=0 after 1m, expected more")
	}
	// The model transfers a snapshot in one plan, so a shard takes a warm-up and three plans. A cell then balances its leaders.
	const shardMoveDuration, balancingDuration, maxMoveDuration = warmUpPeriod + 3*planInterval, 9 * time.Second, 30 * time.Second
	for elapsed := time.Duration(0); elapsed < min(time.Duration(c.replicaMoveCount/3)*shardMoveDuration+balancingDuration, maxMoveDuration); elapsed += planInterval {
		c.runPlans(planInterval)
	}
	for index := range c.observed.Nodes {
		if rate := c.sumRates(index); rate > maxRate {
			c.Errorf("node=%d has rate=%.0f, expected at most %.0f", index, rate, maxRate)
		}
	}
	c.runPlans(29 * time.Minute)
	expectedMoveCount := 0
	for id, cell := range initialCells {
		if c.layout.ShardCells[id] != cell {
			expectedMoveCount += 3
		}
	}
	if c.replicaMoveCount != expectedMoveCount {
		c.Errorf("replica_move_count=%d, expected %d", c.replicaMoveCount, expectedMoveCount)
	}
	c.checkReplicas(1)
}

// congestNodes gives a high delay to the nodes that have more than maxRate.
func (c *modelCluster) congestNodes(maxRate float64) {
	for index := range c.observed.Nodes {
		if c.sumRates(index) > maxRate {
			c.observed.Nodes[index].Delay = saturatedDelay + time.Millisecond
		}
	}
}

func TestBusiestCellPassesOnShardsAndKeepsThatWhenIdle(t *testing.T) {
	var initialCells []CellID
	isIdle := false
	c := newLoadedCluster(t, 6, 3, func(c *modelCluster) {
		for id := 1; id < len(initialCells); id++ {
			if isIdle {
				*c.observed.Shards[id].RequestRate = 0
			} else if initialCells[id] == 1 {
				*c.observed.Shards[id].RequestRate *= 2
			}
		}
		c.congestNodes(17 * shardRate)
	})
	initialCells = c.layout.ShardCells
	c.checkRebalancing(1.2 * 15 * shardRate)
	moveCount := c.replicaMoveCount
	isIdle = true
	if c.runPlans(time.Minute); c.replicaMoveCount > moveCount {
		t.Error("replicas moved when the traffic ended")
	}
}

func TestCellThatLosesANodesCapacityPassesOnShards(t *testing.T) {
	for name, injectFault := range map[string]func(c *modelCluster){
		"stalled": func(c *modelCluster) { c.reportDelay(0, stalledDelay) },
		"down":    func(c *modelCluster) { c.observed.Nodes[0].IsLive, c.observed.Nodes[0].Silence = false, restartPeriod },
	} {
		t.Run(name, func(t *testing.T) {
			newLoadedCluster(t, 12, 3, func(c *modelCluster) {
				injectFault(c)
				c.congestNodes(13 * shardRate)
			}).checkRebalancing(13.5 * shardRate)
		})
	}
}

func TestCellThatCopesKeepsItsShards(t *testing.T) {
	c := newLoadedCluster(t, 6, 3, func(c *modelCluster) { c.reportDelay(0, stalledDelay) })
	if c.runPlans(10 * time.Minute); c.replicaMoveCount > 0 {
		t.Errorf("replica_move_count=%d, expected 0", c.replicaMoveCount)
	}
}

func TestRestartUnderLoadMovesNoReplica(t *testing.T) {
	c := newLoadedCluster(t, 6, 3, func(c *modelCluster) {
		c.observed.Nodes[0].IsLive = false
		c.observed.Nodes[0].Silence += planInterval
	})
	if c.runPlans(restartPeriod); c.replicaMoveCount > 0 {
		t.Errorf("replica_move_count=%d, expected 0", c.replicaMoveCount)
	}
}

// A node with a weak link or disk shows only its delay. One with weak processors also uses more of them.
func TestCellOfWeakNodesPassesOnShards(t *testing.T) {
	const maxCellRate = 27 * shardRate
	sumCellRates := func(c *modelCluster) float64 { return c.sumRates(0) + c.sumRates(1) + c.sumRates(2) }
	for _, test := range []struct{ evenCPUUsage, cpuFactor float64 }{{0, 1}, {0.5, 1}, {0.5, 1.6}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			c := newLoadedCluster(t, 12, 3, func(c *modelCluster) {
				c.setCPUUsages(test.evenCPUUsage)
				for index := range 3 {
					c.observed.Nodes[index].CPUUsage *= test.cpuFactor
					if sumCellRates(c) > maxCellRate {
						c.observed.Nodes[index].Delay = stalledDelay
					}
				}
			})
			if c.checkRebalancing(13 * shardRate); sumCellRates(c) > maxCellRate {
				t.Errorf("the cell has rate=%.0f, expected at most %d", sumCellRates(c), maxCellRate)
			}
		})
	}
}
