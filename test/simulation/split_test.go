package simulation

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

// TestReadsDuringSplitsMatchModel grows a collection through several splits, and follows each write with a read of one
// partition and a read of all. A split takes milliseconds, so the other tests' clients rarely send that sequence during one.
func TestReadsDuringSplitsMatchModel(t *testing.T) {
	const initialIDCount, finalIDCount, stepsPerID = 20, 120, 3
	adjustScenario := func(s *scenario) {
		s.Policy.PartitionRows, s.Policy.FlushAge, s.Policy.CompactionRate, s.DocumentBytes = 20, 200*time.Millisecond, 0, 20
	}
	runSeeds(t, 2, []string{"split"}, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 3))
		runCluster(t, random, totals, func(c *cluster) {
			defer c.startManifestMonitor()()
			model := c.createModelClient(random, "growing", initialIDCount)
			for step := 0; model.idCount < finalIDCount && !c.t.Failed(); step++ {
				model.idCount = initialIDCount + step/stepsPerID
				if err := errors.Join(model.writeRandomBatch(), model.compareOneRow(), model.compareAllRows()); err != nil {
					c.t.Fatalf("violation: a request failed without a fault: %v", err)
				}
			}
		}, adjustScenario)
	})
}
