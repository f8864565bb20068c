package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/version"
)

// The cluster is founded at the version of the previous release, and its nodes are upgraded during the first period. An
// activation that comes too early stops an older log node, which is a violation.
var _ = registerOperation(operation{
	name: "upgrade", percent: 25, effects: []string{"replaced binary", "activation during faults"}, counters: []string{"downgraded node"},
	adjustScenario: func(s *scenario, random *rand.Rand) {
		s.HasUpgrade, s.FinalizationDelay = true, pickValue(random, membership.ManualFinalization, time.Millisecond)
		// The faults must outlast the restarts, the elections after them and the first heartbeats.
		s.extendFaultPeriod(15 * time.Second)
	},
	start: func(c *cluster, random *rand.Rand) workload {
		// A recovery can return to before the finalization, so settle repeats that.
		return workload{settle: c.finalizeUpgrade, injectFaults: func(ctx context.Context) {
			if c.periodIndex == 0 {
				c.runUpgrade(ctx, random)
			}
		}}
	},
})

func (h *host) getBuild() version.Build {
	if h.hasOldBinary.Load() {
		return version.Build{Release: "old", BinaryVersion: version.Floor}
	}
	return version.GetBuild()
}

// runUpgrade upgrades every host. Until ctx ends, it also tries to finalize, from before the first upgrade on.
func (c *cluster) runUpgrade(ctx context.Context, random *rand.Rand) {
	var finalization sync.WaitGroup
	defer finalization.Wait()
	finalization.Go(func() {
		if pollUntil(ctx, c.finalizeUpgrade) == nil && ctx.Err() == nil {
			c.recordEvent("activation during faults")
		}
	})
	f := &fault{injector: &injector{cluster: c}, random: random}
	// The cluster forgets a silent node of another role, and would then rightly refuse it. So a log node comes last.
	last := f.pickLogHost()
	hosts := slices.DeleteFunc(f.pickHosts("", allHosts), func(h *host) bool { return h == last })
	replaceBinary := func(h *host, isOld bool) {
		h.hasOldBinary.Store(isOld)
		c.recordEvent("replaced binary", "node", h, "is_old", isOld)
		h.stopProcess(pickValue(random, outage{isGraceful: true}, f.drawCrash()))
		clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/time.Duration(6*len(hosts))))
	}
	replaceBinary(last, false)
	upgraded := last.process.Load()
	replaceBinary(last, true)
	// A process sends heartbeats during its graceful shutdown, and those would rightly permit the finalization.
	for !upgraded.isCrashed.Load() && !upgraded.isShutDown.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	c.recordEvent("downgraded node", "node", last)
	for _, h := range hosts {
		replaceBinary(h, false)
	}
	clock.SleepFor(ctx, pickValue(random, 0, c.FaultPeriod/3))
	replaceBinary(last, false)
}

// finalizeUpgrade returns nil once every shard reports version.Binary.
func (c *cluster) finalizeUpgrade() error {
	// Finalize waits for the next heartbeat of every node, in addition to its requests.
	ctx, cancel := context.WithTimeout(context.Background(), membership.HeartbeatInterval+checkTimeout)
	defer cancel()
	status, err := c.membership.GetStatus(ctx)
	if err == nil && status.Version < version.Binary && c.FinalizationDelay == membership.ManualFinalization {
		_, err = c.membership.Finalize(ctx)
	}
	if err != nil {
		return err
	}
	for _, shard := range status.Shards {
		if shard.Version != version.Binary {
			return fmt.Errorf("shard=%d has version=%d: %s", shard.Shard, shard.Version, status.DescribeVersion())
		}
	}
	return nil
}
