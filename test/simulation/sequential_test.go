package simulation

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
)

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
