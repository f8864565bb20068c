package query

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/overload"
)

func TestFailedOwnerIsReplacedByItsWarmStandby(t *testing.T) {
	for name, injectFault := range map[string]func(cluster *testCluster, owner *testNode){
		"killed": func(_ *testCluster, owner *testNode) { owner.stopNode() },
		"paused": func(cluster *testCluster, owner *testNode) { cluster.network.Isolate(owner.address) },
		"slow": func(cluster *testCluster, owner *testNode) {
			cluster.network.SetDelay(func(from, _ string) time.Duration {
				if strings.HasPrefix(owner.address, from) {
					return 300 * time.Millisecond
				}
				return 0
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
				model := cluster.createColdCollections("tenant", 1, 20)[0]
				owner, other := cluster.findOwner(model)
				for range 60 {
					model.checkCount(other)
					time.Sleep(50 * time.Millisecond)
				}
				injectFault(cluster, owner)
				delayedCount := 0
				for range 100 {
					model.insertRows(1)
					startTime := time.Now()
					model.checkTier(other, TierWarm)
					if elapsed := time.Since(startTime); elapsed > owner.config.HedgeDelay {
						t.Fatalf("a query took %v", elapsed)
					} else if elapsed > 0 {
						delayedCount++
					}
					time.Sleep(20 * time.Millisecond)
				}
				if delayedCount > 10 {
					t.Errorf("%d of 100 queries waited for the failed owner, expected at most 10", delayedCount)
				}
			})
		})
	}
}

func TestHotCollectionSpreadsOverNodes(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 4, query: Config{HotReadRate: 100}}, func(t *testing.T, cluster *testCluster) {
		models := cluster.createColdCollections("tenant", 2, 5)
		for index := range 400 {
			models[0].checkCount(cluster.nodes[index%4])
			if index%20 == 0 {
				models[1].checkCount(cluster.nodes[index/20%4])
			}
			time.Sleep(2 * time.Millisecond)
		}
		hotCount, quietCount := cluster.countHolders(models[0], collection.HashRange{}), cluster.countHolders(models[1], collection.HashRange{})
		if hotCount < 3 || quietCount != 1 {
			t.Errorf("the hot collection is on %d nodes and the quiet one on %d, expected at least 3 and 1", hotCount, quietCount)
		}
	})
}

func TestForwardedRequestsBeyondTheInFlightLimitAreRefusedAtOnce(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2, query: Config{Scheduling: overload.Config{MaxRequestCount: 20}}}, func(t *testing.T, cluster *testCluster) {
		flooding, quiet := cluster.createCollection("flooding", 4), cluster.createCollection("quiet", 4)
		_, other := cluster.findOwner(flooding)
		cluster.interceptBarrier.Store(createDelay(10 * time.Millisecond))
		var queries sync.WaitGroup
		codes := make(chan errcode.Code, 100)
		for range cap(codes) {
			queries.Go(func() {
				_, _, err := other.Count(t.Context(), flooding.reference)
				codes <- errcode.GetCode(err)
			})
		}
		time.Sleep(5 * time.Millisecond) // A busy connection writes once per millisecond.
		if len(codes) != 90 || <-codes != errcode.Overloaded {
			t.Errorf("%d requests were refused, expected 90", len(codes)+1)
		}
		quiet.checkCount(other)
		queries.Wait()
	})
}

func TestHedgeDoesNotLoadAViewThatExceedsTheBudget(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2, query: Config{MemoryBytes: 100 << 10}}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createColdCollections("tenant", 1, 1000)[0]
		_, other := cluster.findOwner(model)
		cluster.network.SetDelay(func(_, _ string) time.Duration { return 100 * time.Millisecond })
		model.checkCount(other)
		if barrierCount, fetchCount := cluster.barrierCount.Load(), cluster.fetchCount.Load(); barrierCount != 2 || fetchCount != 1 {
			t.Errorf("%d barriers and %d GETs, expected a barrier from both nodes and a GET from the owner", barrierCount, fetchCount)
		}
	})
}

func TestRestartedOwnerHedgesItsLoadsToTheWarmStandby(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createColdCollections("tenant", 1, 20)[0]
		owner, standby := cluster.findOwner(model)
		owner.stopNode()
		model.checkCount(standby)
		cluster.interceptFetch.Store(createDelay(3 * time.Second))
		cluster.startNode(owner)
		startTime := time.Now()
		if model.checkCount(owner); time.Since(startTime) > time.Second {
			t.Errorf("the query took %v", time.Since(startTime))
		}
	})
}
