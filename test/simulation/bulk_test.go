package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// bulkMetrics count the bodies that a follower took from their writer, and the batches that a partition took from a gateway.
var bulkMetrics = []string{"logvec_raft_elided_bytes_total", "logvec_query_pushed_batches_total"}

// TestBulkLoadMatchesModel injects faults while a partitioned collection's writes are staged on the replicas and pushed to its slices.
func TestBulkLoadMatchesModel(t *testing.T) {
	adjustScenario := func(s *scenario) {
		s.Policy.PartitionRows, s.Policy.LargeBytes, s.Policy.FlushAge = 50, 4<<10, 500*time.Millisecond
		s.Policy.CompactionRate, s.Policy.MaxBacklogRecords = 0, 100_000
		s.DocumentBytes, s.WALBytes, s.QueryMemoryBytes, s.timing = 24<<10, 64<<20, 64<<20, defaultTiming
		if s.HasServers {
			s.PoolCount = max(s.PoolCount, 2) // A machine with a replica of the log gets no pushed batch.
		}
	}
	runSeeds(t, 1, bulkMetrics, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 4))
		runCluster(t, random, totals, func(c *cluster) {
			defer c.startManifestMonitor()()
			c.runBulkLoad(random)
		}, adjustScenario)
		for _, name := range bulkMetrics {
			if totals.getCount(name) == 0 {
				t.Errorf("the load did not increase metric=%s", name)
			}
		}
	})
}

func (c *cluster) runBulkLoad(random *rand.Rand) {
	const warmUpDuration = 10 * time.Second
	model, paddingRandom := c.createModelClient(deriveRandom(random), "bulk", 120), deriveRandom(random)
	ctx, stopClients := context.WithCancel(c.t.Context())
	var clients sync.WaitGroup
	clients.Go(func() {
		for clock.SleepFor(ctx, drawDuration(model.random, c.ThinkTime/2)) {
			_ = model.sendRandomRequest() // Requests may fail during faults.
		}
	})
	// The write rate is estimated from offsets, so updates of absent IDs reach that of a bulk load at little cost.
	var absentRows []modelRow
	for index := range 1000 {
		absentRows = append(absentRows, modelRow{id: fmt.Sprint("absent-", index)})
	}
	clients.Go(func() {
		for body := encodeRows("update", absentRows); clock.SleepFor(ctx, 250*time.Millisecond); {
			_, _ = c.getAPI(paddingRandom).SendRequest(context.Background(), http.MethodPost, model.path+"/update", body, nil) // It changes no row.
		}
	})
	time.Sleep(warmUpDuration)
	faultContext, cancel := context.WithTimeout(ctx, c.FaultPeriod)
	defer cancel()
	c.injectFaults(faultContext, deriveRandom(random))
	stopClients()
	clients.Wait()
	c.restoreAfterDestroyedNodes()
	c.waitUntil(model.compareEveryRead)
	c.waitForConvergence()
	c.waitUntil(model.compareEveryRead)
	c.compareReplicas()
}
