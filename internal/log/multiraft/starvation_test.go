package multiraft

import (
	"testing"
	"time"
)

func TestStarvedLeaderKeepsItsGroupsWhileAPeerIsDown(t *testing.T) {
	runBalancedCluster(t, 3, func(_ *testing.T, c *testCluster) {
		c.cutPowerOfNodes(c.nodes[2])
		time.Sleep(2 * time.Second)
		c.requireElectionCount(0, func() { stallLoop(c.nodes[0], 30, 285*time.Millisecond, 15*time.Millisecond) })
		c.endFaults()
	})
}
