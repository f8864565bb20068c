package simulation

import (
	"math/rand/v2"
	"testing"
	"time"
)

// TestSliceThatFitsOnNoNodeKeepsItsOwner has so little memory that a node evicts one partition when it loads the next.
// The planner exchanges the owner and the standby if only the standby reports the slice as warm.
func TestSliceThatFitsOnNoNodeKeepsItsOwner(t *testing.T) {
	const idleDuration, maxAssignmentCount = time.Minute, 6
	totals := new(counters)
	runCluster(t, rand.New(rand.NewPCG(1, 3)), totals, func(c *cluster) {
		model := c.createModelClient(c.noise, "model", 60)
		for len(model.rows) < 30 {
			c.waitUntil(model.writeRandomBatch)
		}
		c.waitUntil(c.checkCompaction)
		for range 20 {
			c.waitUntil(model.compareEveryRead)
			time.Sleep(pollInterval)
		}
		time.Sleep(idleDuration)
	}, func(s *scenario) {
		s.HasServers, s.PoolCount, s.QueryNodeCount, s.CompactorCount = false, 0, 2, 1
		s.Policy.PartitionRows, s.Policy.LargeBytes, s.QueryMemoryBytes, s.DiskCacheBytes, s.DocumentBytes = 20, 256, 16<<10, 0, 20
	})
	if count := totals.getCount("assigning a large collection"); count == 0 || count > maxAssignmentCount {
		t.Errorf("assignment_count=%d, expected 1 to %d", count, maxAssignmentCount)
	}
}
