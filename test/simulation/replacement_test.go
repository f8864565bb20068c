package simulation

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// TestDefaultReplacementUnderFaults is TestSimulation with the default replacement delays, and a log node that
// returns before, during or after the move of its replicas.
func TestDefaultReplacementUnderFaults(t *testing.T) {
	requiredCounters := []string{"return of a dead node", "return after the replacement", "compared replicas"}
	runSeeds(t, 1, requiredCounters, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 3))
		checkSimulation(t, seed, random, totals, func(selected *scenario) {
			selected.ReplacementDelay, selected.CellSize = 0, pickValue(random, 0, 9)
			selected.LogNodeCount = max(selected.LogNodeCount, selected.ReplicationFactor+1)
			selected.LongOutage = 13*time.Second + time.Duration(random.Int64N(int64(12*time.Second)))
			selected.timing = timing{30 * time.Second, time.Second, longTiming.ThinkTime}
		})
	})
}

// runLongOutage stops one log node for scenario.LongOutage, and records its state just before it returns.
func (c *cluster) runLongOutage(ctx context.Context, random *rand.Rand) {
	h := pickValue(random, c.listHosts(membership.RoleLog)...)
	if !h.stopProcess(outage{unsyncedPercent: 50, duration: c.LongOutage}) {
		return
	}
	c.recordEvent("long outage", "node", h, "duration", c.LongOutage)
	clock.SleepFor(ctx, c.LongOutage-100*time.Millisecond)
	status, err := c.membership.GetStatus(ctx)
	if err != nil {
		return
	}
	for _, node := range status.Nodes {
		if node.Name == h.name && node.State == membership.StateDead {
			c.recordEvent("return of a dead node", "replica_count", node.ReplicaCount)
			if node.ReplicaCount == 0 {
				c.recordEvent("return after the replacement")
			}
		}
	}
}
