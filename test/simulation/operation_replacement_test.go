package simulation

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// With the default replacement delays, a log node returns before, during or after the move of its replicas.
var _ = registerOperation(operation{
	name: "replacement", percent: 10, effects: []string{"long outage", "return of a dead node"}, rareCounters: []string{"return after the replacement"},
	adjustScenario: func(s *scenario, random *rand.Rand) {
		s.ReplacementDelay, s.CellSize = 0, pickValue(random, 0, 9)
		s.LogNodeCount = max(s.LogNodeCount, s.ReplicationFactor+1)
		s.extendFaultPeriod(30 * time.Second)
	},
	start: func(c *cluster, random *rand.Rand) workload {
		return workload{injectFaults: func(ctx context.Context) {
			if c.mayChangeDisks() {
				c.runLongOutage(ctx, random, 13*time.Second+time.Duration(random.Int64N(int64(12*time.Second))))
			}
		}}
	},
})

// runLongOutage stops one log node for duration, and records its state just before it returns.
func (c *cluster) runLongOutage(ctx context.Context, random *rand.Rand, duration time.Duration) {
	h := pickValue(random, c.listHosts(membership.RoleLog)...)
	if !h.stopProcess(outage{unsyncedPercent: 50, duration: duration}) {
		return
	}
	c.recordEvent("long outage", "node", h, "duration", duration)
	clock.SleepFor(ctx, duration-100*time.Millisecond)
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
