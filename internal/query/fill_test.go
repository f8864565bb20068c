package query

import (
	"slices"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/prefetch"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

// isOnDisk reports whether the node's disk cache has every segment of the collection.
func (c *testCluster) isOnDisk(node *testNode, model *modelCollection) bool {
	return !slices.ContainsFunc(c.getManifest(model).Segments, func(entry collection.Segment) bool {
		return !node.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length))
	})
}

func TestFillFetchesOnlyTheLastSegmentsOfACollectionInMemory(t *testing.T) {
	for name, endDeferral := range map[string]func(*testNode, *modelCollection){
		"evicted": func(node *testNode, model *modelCollection) {
			node.views.RemoveView(view.Key{Collection: model.reference})
			time.Sleep(3 * time.Second)
		},
		"unchanged": func(*testNode, *modelCollection) { time.Sleep(time.Minute) },
	} {
		t.Run(name, func(t *testing.T) {
			runClusterTest(t, clusterOptions{diskCacheBytes: 64 << 20, shard: shard.Config{FlushAge: 5 * time.Second}}, func(t *testing.T, cluster *testCluster) {
				model, node := cluster.createCollection("tenant", 64), cluster.nodes[0]
				for range 5 {
					model.insertRows(10)
					model.checkCount(node)
					time.Sleep(4 * time.Second)
				}
				time.Sleep(40 * time.Second)
				if segmentCount, fetchCount := len(cluster.getManifest(model).Segments), cluster.fetchCount.Load(); segmentCount != 1 || fetchCount > 0 {
					t.Fatalf("segment_count=%d, fetch_count=%d: expected a merged segment, and no fetch", segmentCount, fetchCount)
				}
				endDeferral(node, model)
				cluster.truncateLog()
				cluster.restartNodes()
				model.checkTier(node, TierDisk)
				if fetchCount := cluster.fetchCount.Load(); fetchCount != 1 {
					t.Errorf("fetch_count = %d, expected 1", fetchCount)
				}
			})
		})
	}
}

func TestFillWaitsForTheMergeOfAnEvictedCollection(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 64 << 20, shard: shard.Config{FlushAge: 5 * time.Second}}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 64), cluster.nodes[0]
		for range 2 {
			model.insertRows(10)
			model.checkCount(node)
			time.Sleep(8 * time.Second)
		}
		node.views.RemoveView(view.Key{Collection: model.reference})
		time.Sleep(time.Minute)
		if fetchCount := cluster.fetchCount.Load(); fetchCount != 1 || !cluster.isOnDisk(node, model) {
			t.Errorf("fetch_count = %d, expected one GET of the merged segment", fetchCount)
		}
	})
}

func TestFullDiskCacheKeepsRecentCollectionsAndStopsFetching(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 256 << 10}, func(t *testing.T, cluster *testCluster) {
		node := cluster.nodes[0]
		for range 30 {
			cluster.createColdCollections("tenant", 1, 50)
		}
		recent, idle := cluster.createCollection("tenant", 64), cluster.createCollection("tenant", 64)
		recent.insertRows(150)
		idle.insertRows(150)
		recent.checkCount(node)
		time.Sleep(5 * time.Second)
		node.views.RemoveView(view.Key{Collection: recent.reference})
		time.Sleep(5 * time.Second)
		if !cluster.isOnDisk(node, recent) || cluster.isOnDisk(node, idle) {
			t.Fatal("expected that only the queried collection evicts others")
		}
		// The merge of a cached collection replaces its segments, although the cache is full.
		recent.insertRows(100)
		time.Sleep(time.Minute)
		if segmentCount := len(cluster.getManifest(recent).Segments); segmentCount != 1 || !cluster.isOnDisk(node, recent) {
			t.Fatalf("segment_count=%d: expected one merged segment in the disk cache", segmentCount)
		}
		cluster.fetchCount.Store(0)
		time.Sleep(15 * time.Minute)
		if fetchCount := cluster.fetchCount.Load(); fetchCount > 0 {
			t.Errorf("the idle node sent %d GETs", fetchCount)
		}
	})
}

func TestOwnedSegmentsReplaceThoseOfAnotherOwner(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 1 << 20}, func(t *testing.T, cluster *testCluster) {
		node := cluster.nodes[0]
		addCollections := func(count int) (models []*modelCollection) {
			for range count {
				models = append(models, cluster.createColdCollections("tenant", 1, 50)...)
			}
			time.Sleep(15 * time.Second)
			return models
		}
		models := addCollections(45)
		cluster.addNode()
		cluster.addNode()
		models = append(models, addCollections(60)...)
		movedCount := 0
		for index, model := range models {
			isOwned, isOnDisk := node.router.IsOwner(model.reference.ID, collection.HashRange{}), cluster.isOnDisk(node, model)
			if isOwned && !isOnDisk {
				t.Errorf("owned collection %d is not in the disk cache", index)
			} else if index < 45 && !isOnDisk {
				movedCount++
			}
		}
		if movedCount == 0 {
			t.Error("the cache evicted nothing: the test needs more data")
		}
	})
}

func TestLargeStandbyNeedsDiskSpaceBesideOwnedSegments(t *testing.T) {
	options := clusterOptions{nodeCount: 2, diskCacheBytes: 16 << 20, shard: shard.Config{LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 8192)
		model.insertRows(200)
		cluster.truncateLog()
		_, standby := cluster.findOwner(model)
		hasStandby := func() bool {
			standby.prefetcher.handleHint(prefetch.Hint{Kind: prefetch.HintStandby, Key: view.Key{Collection: model.reference}})
			time.Sleep(time.Minute)
			return standby.config.Blobs.GetOpenBytes() > 0
		}
		if !hasStandby() {
			t.Fatal("a node with an empty disk cache keeps no standby")
		}
		var ownedModels []*modelCollection
		for len(ownedModels) < 12 {
			if added := cluster.createCollection("tenant", 8192); standby.router.IsOwner(added.reference.ID, collection.HashRange{}) {
				added.insertRows(32)
				ownedModels = append(ownedModels, added)
				time.Sleep(5 * time.Second)
			}
		}
		if hasStandby() || slices.ContainsFunc(ownedModels, func(owned *modelCollection) bool { return !cluster.isOnDisk(standby, owned) }) {
			t.Error("the standby displaces owned segments")
		}
	})
}

func TestViewsYieldMemoryToTheRestOfTheHeap(t *testing.T) {
	const budgetBytes = 2 << 20
	var observeHeap func(int64)
	options := clusterOptions{query: Config{MemoryBytes: budgetBytes, WatchHeap: func(observe func(int64)) { observeHeap = observe }}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		models, node := cluster.createColdCollections("tenant", 60, 160), cluster.nodes[0]
		for _, step := range []struct {
			secondCount               int
			otherBytes, expectedBytes int64
		}{
			{30, budgetBytes / 4, budgetBytes * 3 / 4},
			{5, 4 * budgetBytes, budgetBytes * 3 / 4},
			{30, budgetBytes * 3 / 4, budgetBytes / 4},
			{30, 4 * budgetBytes, budgetBytes / 8},
			{1, 0, budgetBytes},
		} {
			for range step.secondCount {
				time.Sleep(time.Second)
				observeHeap(node.GetStatus().MemoryBytes + step.otherBytes)
			}
			for _, model := range models {
				model.checkCount(node)
			}
			if usedBytes := node.GetStatus().MemoryBytes; usedBytes > step.expectedBytes*101/100 || usedBytes < step.expectedBytes*8/10 {
				t.Errorf("other_bytes=%d: memory_bytes = %d, expected about %d", step.otherBytes, usedBytes, step.expectedBytes)
			}
		}
	})
}

func TestStandbyForwardsWhileItsCopyIsLoading(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createColdCollections("tenant", 1, 5)[0]
		owner, standby := cluster.findOwner(model)
		model.checkTier(owner, TierCold)
		cluster.interceptFetch.Store(createDelay(3 * time.Second))
		standby.prefetcher.handleHint(prefetch.Hint{Kind: prefetch.HintStandby, Key: view.Key{Collection: model.reference}})
		time.Sleep(100 * time.Millisecond)
		startTime := time.Now()
		for range 20 {
			model.checkTier(standby, TierWarm)
		}
		if elapsed := time.Since(startTime); elapsed > time.Second {
			t.Errorf("the queries took %s of virtual time, so they waited for the object store", elapsed)
		}
	})
}
