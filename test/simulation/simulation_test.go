package simulation

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/compactor"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/tools/history"
)

func listCompactionCounters() []string {
	names := []string{"split", "compared replicas", "model comparisons"}
	for class := range shardproto.ClassCount {
		names = append(names, fmt.Sprint("commit of ", class))
	}
	return names
}

func listRequestCounters() []string {
	return slices.Concat(keyedWriteCounters, expiryCounters, []string{
		"checked operations", "outcome 503", "outcome 504",
		"deletion of collection success", "deletion of database success", "deletion of tenant success",
		"restored tenants", "restored databases", "restored collections", "purged source of a fork",
		"patch success", "expire success", "if_versions success", "if_versions 409", "commit success", "commit 409",
		"family fork success", "family swap success", "family restore success", "family keyed patch success",
	})
}

// TestSimulation runs concurrent clients under overlapping faults, and then checks convergence and the history.
func TestSimulation(t *testing.T) {
	requiredCounters := slices.Concat(listCompactionCounters(), listRequestCounters(), feedCounters, countedMetrics, countedMessages)
	requiredCounters = append(requiredCounters, "lost store reply", "late store request", "fatal error", "crash during creation")
	for _, kind := range faultKinds {
		requiredCounters = append(requiredCounters, kind.name)
	}
	for step := range compactor.StepCommitted + 1 {
		requiredCounters = append(requiredCounters, fmt.Sprint("job paused at step ", step))
	}
	runSeeds(t, 20, requiredCounters, func(t *testing.T, seed uint64, totals *counters) {
		checkSimulation(t, seed, rand.New(rand.NewPCG(seed, 0)), totals)
	})
}

func checkSimulation(t *testing.T, seed uint64, random *rand.Rand, totals *counters, adjustments ...func(*scenario)) {
	var recorder *history.Recorder
	runCluster(t, random, totals, func(c *cluster) {
		config := history.Config{
			Endpoints: c.listEndpoints(), Key: nodetest.AdminKey, Transport: deletionTransport{c}, Seed: seed, Dimension: 2,
			ClientCount: 6, CollectionCount: pickValue(random, 1, 3), ThinkTime: c.ThinkTime,
			RecreateInterval: pickValue(random, c.FaultPeriod/2, time.Minute),
		}
		if config.RecreateInterval < c.FaultPeriod {
			config.TenantCount = pickValue(random, 1, 2)
		}
		if config.IsFinalized = !c.HasUpgrade; config.IsFinalized {
			config.RecycleAge, config.IdempotencyAge, config.CursorAge = c.Policy.GetRecycleAge(), c.getIdempotencyAge(), min(time.Hour, c.Policy.PurgeAge/2)
		}
		recorder = history.NewRecorder(config)
		c.runSimulation(random, recorder)
	}, adjustments...)
	if recorder == nil {
		return
	}
	// The check runs outside the bubble, because its timeout is real time.
	result := recorder.Check()
	for _, violation := range result.Violations {
		t.Errorf("violation: %s", violation)
	}
	totals.addCount("checked operations", result.CheckedCount)
	for outcome, count := range result.Outcomes {
		totals.addCount("outcome "+outcome, count)
	}
	for outcome, count := range result.ConditionalWrites {
		totals.addCount(outcome, count)
	}
	for outcome, count := range result.FeedPages {
		totals.addCount("feed page "+outcome, count)
	}
	for outcome, count := range result.FamilySteps {
		totals.addCount("family "+outcome, count)
	}
	for outcome, count := range result.Deletions {
		totals.addCount("deletion of "+outcome, count)
	}
}

func (c *cluster) runSimulation(random *rand.Rand, recorder *history.Recorder) {
	model := c.createModelClient(deriveRandom(random), "model", pickValue(random, 30, 120))
	if c.noise.IntN(2) == 0 {
		model.feed = &feedCopy{}
	}
	expiring := c.createExpiringClient(deriveRandom(c.noise))
	ctx, stopClients := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	if !expiring.hasWrongClocks {
		rewriting := c.createRewritingClient(deriveRandom(expiring.random))
		clients.Go(func() { rewriting.sendRequests(ctx) })
	}
	clients.Go(func() { recorder.Run(ctx) })
	recycler := c.createRecyclingClient(deriveRandom(c.noise))
	clients.Go(func() { recycler.sendRequests(ctx) })
	clients.Go(func() { expiring.sendRequests(ctx) })
	clients.Go(func() { c.monitorManifests(ctx) })
	clients.Go(func() {
		for clock.SleepFor(ctx, drawDuration(model.random, c.ThinkTime/2)) {
			_ = model.sendRandomRequest() // Requests may fail during faults.
		}
	})
	faultContext, cancel := c.createFaultContext(ctx)
	defer cancel()
	if c.HasUpgrade {
		upgradeRandom := deriveRandom(random)
		clients.Go(func() { c.runUpgrade(faultContext, upgradeRandom) })
	}
	if c.HasSlotMoves {
		moveRandom := deriveRandom(random)
		clients.Go(func() { c.runSlotMoves(faultContext, moveRandom) })
	}
	if c.LongOutage > 0 {
		outageRandom := deriveRandom(random)
		clients.Go(func() { c.runLongOutage(faultContext, outageRandom) })
	}
	c.injectFaults(faultContext, deriveRandom(random))
	time.Sleep(c.FaultPeriod / 7)
	stopClients()
	clients.Wait()

	c.restoreAfterDestroyedNodes()
	if c.HasUpgrade {
		c.waitUntil(c.finalizeUpgrade)
	}
	c.waitUntil(model.compareAllRows)
	c.waitUntil(model.writeRandomBatch)
	c.waitUntil(recycler.runPendingSteps)
	c.waitUntil(recycler.compareAllRows)
	c.waitForConvergence()

	// The audit reads only what has reached the object store, because the caches and the WAL are empty.
	c.recordEvent("audit")
	c.restartHosts(c.listHosts(membership.RoleQuery))
	auditContext, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
	defer cancel()
	if err := errors.Join(recorder.Audit(auditContext), pollUntil(auditContext, model.compareEveryRead)); err != nil {
		c.reportViolation("%v", err)
	}
	c.waitUntil(recycler.compareEveryRead)
	c.waitUntil(expiring.compareRecords)
	if c.auditOverflow != nil {
		c.waitUntil(c.auditOverflow)
	}
	if random.IntN(4) == 0 {
		c.rebuildCheckpointStore(random)
	}
	c.compareReplicas()
}

func (c *cluster) restoreAfterDestroyedNodes() {
	if c.counters.getCount("destroyed log node") > 0 {
		c.replaceAwaitedNodes()
	}
}

// TestRandomOperationsMatchModel interleaves the writes of one client with flushes, merges, truncation and
// restarts. No fault overlaps a request, so every request must succeed, and every read has empty caches.
func TestRandomOperationsMatchModel(t *testing.T) {
	runSeeds(t, 4, listCompactionCounters(), func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 1))
		runCluster(t, random, totals, func(c *cluster) {
			defer c.startManifestMonitor()()
			c.runRandomOperations(random)
		})
	})
}

func (c *cluster) runRandomOperations(random *rand.Rand) {
	models := []*modelClient{c.createModelClient(random, "large", 150), c.createModelClient(random, "small", 8)}
	compareWithEmptyCaches := func() {
		c.restartHosts(c.listHosts(membership.RoleQuery))
		for _, model := range models {
			if err := model.compareEveryRead(); err != nil {
				c.t.Fatalf("violation: a read failed without a fault: %v", err)
			}
		}
	}
	for range 150 {
		switch draw := random.IntN(100); {
		case draw < 70:
			// Backpressure may refuse a write.
			if err := pickValue(random, models...).writeRandomBatch(); err != nil && !errors.Is(err, errNoEffect) {
				c.t.Fatalf("violation: a write has an unknown outcome without a fault: %v", err)
			}
		case draw < 88:
			time.Sleep(drawDuration(random, c.Policy.FlushAge))
		case draw < 96:
			compareWithEmptyCaches()
		case draw < 98:
			c.restartHosts([]*host{pickValue(random, c.listHosts("")...)})
		default:
			c.restartHosts(c.listHosts(""))
		}
	}
	c.waitForConvergence()
	compareWithEmptyCaches()
	c.compareReplicas()
}
