package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// Wall clocks are wrong. No record may expire early.
var _ = registerOperation(operation{
	name: "wrong-clocks", percent: 30, effects: []string{"step of all clocks", "wrong clock of a minority"},
	adjustScenario: func(s *scenario, _ *rand.Rand) { s.HasWrongClocks = true },
	start: func(c *cluster, random *rand.Rand) workload {
		return workload{sendRequests: func(ctx context.Context) { c.stepClocks(ctx, random) }}
	},
})

// stepClocks makes the clocks of a minority wrong, or steps all clocks briefly.
func (c *cluster) stepClocks(ctx context.Context, random *rand.Rand) {
	drawStep := func() int64 {
		return int64(pickValue(random, time.Minute, -time.Minute, time.Hour, -time.Hour, 1000*time.Hour))
	}
	hosts := c.listHosts(membership.RoleLog)
	if slices.ContainsFunc(hosts, func(h *host) bool { return h.clockError.Load() != 0 }) {
		return // That minority is from an earlier period.
	}
	if random.IntN(2) == 0 {
		c.recordEvent("wrong clock of a minority")
		for _, index := range random.Perm(len(hosts))[:c.ReplicationFactor/2] {
			hosts[index].clockError.Store(drawStep())
		}
		return
	}
	defer c.clockStep.Store(0)
	for clock.SleepFor(ctx, drawDuration(random, c.FaultDuration)) {
		c.recordEvent("step of all clocks")
		c.clockStep.Store(drawStep())
		clock.SleepFor(ctx, drawDuration(random, c.FaultDuration))
		c.clockStep.Store(0)
	}
}
