package query

import (
	"testing"
	"time"
)

func TestStandbyAnswersItsOwnQueriesWithoutTheOwner(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createColdCollections("tenant", 1, 20)[0]
		_, standby := cluster.findOwner(model)
		for range 60 {
			model.checkCount(standby)
			time.Sleep(50 * time.Millisecond)
		}
		cluster.network.SetDelay(func(string, string) time.Duration { return 10 * time.Millisecond })
		for range 20 {
			model.insertRows(1)
			startTime := time.Now()
			model.checkTier(standby, TierWarm)
			if elapsed := time.Since(startTime); elapsed > 0 {
				t.Fatalf("a query took %v, expected no call to the owner", elapsed)
			}
			time.Sleep(50 * time.Millisecond)
		}
	})
}
