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

func TestFillWaitsUntilCollectionIsNoLongerBusy(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 64 << 20}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 384), cluster.nodes[0]
		for index := range 100 {
			if index == 30 {
				model.insertRows(400)
			}
			model.checkCount(node)
			time.Sleep(100 * time.Millisecond)
		}
		if segmentCount, fetchCount := len(cluster.getManifest(model).Segments), cluster.fetchCount.Load(); segmentCount == 0 || fetchCount > 0 {
			t.Fatalf("segment_count=%d, fetch_count=%d: expected a flush that the node has not fetched", segmentCount, fetchCount)
		}
		time.Sleep(time.Minute)
		cluster.truncateLog()
		cluster.restartNodes()
		model.checkTier(node, TierDisk)
	})
}
