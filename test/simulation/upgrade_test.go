package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/version"
)

// TestUpgradeUnderFaults is TestSimulation on a cluster that is founded at version.Floor, and whose nodes are upgraded
// during the faults. An activation that comes too early stops an older log node, which is a violation.
func TestUpgradeUnderFaults(t *testing.T) {
	requiredCounters := []string{"activation during faults", "downgraded node", "compared replicas", "checked operations"}
	runSeeds(t, 2, requiredCounters, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 2))
		checkSimulation(t, seed, random, totals, func(selected *scenario) {
			selected.HasUpgrade = true
			selected.FinalizationDelay = pickValue(random, membership.ManualFinalization, time.Millisecond)
			// The faults must outlast the restarts, the elections after them and the first heartbeats.
			selected.timing = pickValue(random, timing{15 * time.Second, time.Second, 250 * time.Millisecond}, longTiming)
		})
	})
}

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
		h.stopProcess(pickValue(random, outage{isGraceful: true}, f.drawCrash()))
		clock.SleepFor(ctx, drawDuration(random, c.FaultPeriod/time.Duration(6*len(hosts))))
	}
	replaceBinary(last, false)
	replaceBinary(last, true)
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
