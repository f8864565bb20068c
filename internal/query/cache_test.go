package query

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// createColdCollections returns collections whose records are only in the object store.
func (c *testCluster) createColdCollections(tenant string, collectionCount, rowCount int) (models []*modelCollection) {
	for range collectionCount {
		model := c.createCollection(tenant, 64)
		model.insertRows(rowCount)
		models = append(models, model)
	}
	c.truncateLog()
	return models
}

func TestTiers(t *testing.T) {
	runClusterTest(t, clusterOptions{diskCacheBytes: 64 << 20, query: Config{DisableFill: true}}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 8), cluster.nodes[0]
		for range 3 {
			model.insertRows(10)
			cluster.truncateLog()
		}
		cluster.interceptFetch.Store(createDelay(10 * time.Millisecond))
		startTime := time.Now()
		model.checkTier(node, TierCold)
		if elapsed, fetchCount := time.Since(startTime), cluster.fetchCount.Load(); elapsed != 10*time.Millisecond || fetchCount != 3 {
			t.Errorf("the cold load took %v and %d GETs, expected one round of 3", elapsed, fetchCount)
		}
		cluster.restartNodes()
		model.checkTier(node, TierDisk)

		// A view that has read the log needs no object after flushes, merges and truncation.
		model.insertRows(10)
		model.checkTier(node, TierWarm)
		time.Sleep(8 * time.Second)
		cluster.log.Truncate()
		model.checkTier(node, TierWarm)
		// A view that is behind the truncation point fetches only the segment that it lacks.
		model.insertRows(10)
		cluster.truncateLog()
		cluster.fetchCount.Store(0)
		model.checkGet(node, allGroups, nil, 0, NoLimit)
		if fetchCount := cluster.fetchCount.Load(); fetchCount != 1 {
			t.Errorf("the view fetched %d segments, expected 1", fetchCount)
		}
	})
}

func TestLoadResolvesAgainAfterItsObjectsAreDeleted(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 8)
		model.insertRows(50)
		cluster.truncateLog()
		model.writeRows(record.OperationUpsert, formatIDs(10, 60))
		cluster.truncateLog()
		key := cluster.getManifest(model).Segments[0].Object.FormatKey()
		// The first manifest arrives after a merge has replaced its segments.
		cluster.interceptBarrier.Store(new(interceptor(func(ctx context.Context) error {
			cluster.interceptBarrier.Store(nil)
			for ctx.Err() == nil && cluster.getManifest(model).Segments[0].Object.FormatKey() == key {
				time.Sleep(100 * time.Millisecond)
			}
			return objectstore.DeletePrefix(ctx, cluster.store, key)
		})))
		model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
		if barrierCount := cluster.barrierCount.Load(); barrierCount != 2 {
			t.Errorf("the query sent %d barriers, expected 2", barrierCount)
		}
	})
}

func TestUnreadableSegmentFailsTheQuery(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createColdCollections("tenant", 1, 10)[0], cluster.nodes[0]
		model.insertRows(5)
		for _, code := range []errcode.Code{errcode.NotFound, errcode.Corruption, errcode.Unavailable} {
			cluster.interceptFetch.Store(new(interceptor(func(context.Context) error { return errcode.Errorf(code, "injected failure") })))
			_, _, err := node.Count(t.Context(), model.reference)
			requireCode(t, err, errcode.Unavailable)
		}
		cluster.interceptFetch.Store(nil)
		model.checkCount(node)
	})
}

func TestScanStaysWithinTheBudgetAndKeepsTheWorkingSet(t *testing.T) {
	const budgetBytes = 1 << 20
	runClusterTest(t, clusterOptions{query: Config{MemoryBytes: budgetBytes}}, func(t *testing.T, cluster *testCluster) {
		models, node := cluster.createColdCollections("tenant", 250, 160), cluster.nodes[0]
		workingSet, scanned := models[:5], models[5:]
		for _, model := range append(workingSet[:5:5], workingSet...) {
			model.checkCount(node)
		}
		for _, model := range scanned {
			model.checkTier(node, TierCold)
			synctest.Wait()
			if status := node.GetStatus(); status.MemoryBytes > budgetBytes {
				t.Fatalf("memory_bytes = %d exceeds the budget", status.MemoryBytes)
			}
		}
		if viewCount := node.GetStatus().ViewCount; viewCount > len(models)/10 {
			t.Fatalf("%d of %d views fit: the test needs ten times the budget", viewCount, len(models))
		}
		for _, model := range workingSet {
			model.checkTier(node, TierWarm)
		}
	})
}

func TestColdLoadsAreLimitedAndDoNotDelayWarmQueries(t *testing.T) {
	runClusterTest(t, clusterOptions{query: Config{MaxLoadCount: 8}}, func(t *testing.T, cluster *testCluster) {
		node := cluster.nodes[0]
		flooding, others := cluster.createColdCollections("flooding", 60, 1), cluster.createColdCollections("other", 2, 1)
		others[0].checkCount(node)
		cluster.interceptFetch.Store(createDelay(10 * time.Millisecond))
		cluster.fetchCount.Store(0)
		startTime := time.Now()
		var queries sync.WaitGroup
		var refusedCount atomic.Int64
		for _, model := range flooding {
			queries.Go(func() {
				if count, _, err := node.Count(t.Context(), model.reference); errcode.GetCode(err) == errcode.Overloaded {
					refusedCount.Add(1)
				} else if count != 1 {
					t.Errorf("count = %d, error = %v", count, err)
				}
			})
		}
		synctest.Wait()
		// One tenant gets 6 of 8 loads, and 32 of 64 queue entries.
		if fetchCount := cluster.fetchCount.Load(); fetchCount != 6 || refusedCount.Load() != 60-6-32 {
			t.Errorf("%d GETs are running and %d queries were refused, expected 6 and 22", fetchCount, refusedCount.Load())
		}
		others[0].checkTier(node, TierWarm)
		others[1].checkTier(node, TierCold)
		if elapsed := time.Since(startTime); elapsed != 10*time.Millisecond {
			t.Errorf("another tenant's warm and cold query took %v, expected one GET", elapsed)
		}
		queries.Wait()
	})
}

func TestIdleViewOfADeletedCollectionLeavesMemory(t *testing.T) {
	runClusterTest(t, clusterOptions{query: Config{SweepInterval: 10 * time.Second}}, func(t *testing.T, cluster *testCluster) {
		models, node := cluster.createColdCollections("tenant", 2, 1), cluster.nodes[0]
		for _, model := range models {
			model.checkCount(node)
		}
		requireNoError(t, cluster.shards.DeleteCollection(t.Context(), models[0].reference.ID))
		time.Sleep(20 * time.Second)
		if viewCount := node.GetStatus().ViewCount; viewCount != 1 {
			t.Errorf("view_count = %d, expected 1", viewCount)
		}
		models[1].checkTier(node, TierWarm)
	})
}

func TestHintsKeepCollectionsWarm(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		models := cluster.createColdCollections("tenant", 2, 10)
		_, other := cluster.findOwner(models[0])
		other.NotifyLookup(models[0].reference)
		time.Sleep(10 * time.Millisecond)
		models[0].checkTier(other, TierWarm)

		// 200 small writes cost a few barriers, and the last of them is read before the log is truncated.
		written := models[1]
		_, other = cluster.findOwner(written)
		cluster.barrierCount.Store(0)
		for range 200 {
			other.NotifyWrite(written.reference, written.insertRows(1))
			time.Sleep(57 * time.Millisecond)
		}
		time.Sleep(time.Minute)
		if barrierCount := cluster.barrierCount.Load(); barrierCount > 6 {
			t.Errorf("the owner sent %d barriers, expected at most 6", barrierCount)
		}
		cluster.log.Truncate()
		written.checkTier(other, TierWarm)
	})
}

func TestDiskCacheFollowsManifestsAndOwnership(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2, diskCacheBytes: 64 << 20}, func(t *testing.T, cluster *testCluster) {
		getUsedBytes := func() (totalBytes int64) {
			for _, node := range cluster.nodes {
				usedBytes, _ := node.config.Blobs.GetUsage()
				totalBytes += usedBytes
			}
			return totalBytes
		}
		time.Sleep(5 * time.Second)
		models := cluster.createColdCollections("tenant", 60, 5)
		time.Sleep(5 * time.Second)
		if fetchCount := cluster.fetchCount.Load(); fetchCount == 0 || fetchCount > 8 {
			t.Errorf("the nodes sent %d GETs, expected about one per node and pack", fetchCount)
		}
		for _, model := range models[:20] {
			model.checkTier(cluster.nodes[0], TierDisk)
		}
		cluster.addNode()
		time.Sleep(5 * time.Second)
		for _, model := range models[20:40] {
			model.checkTier(cluster.nodes[0], TierDisk)
		}
		cluster.publishNodes(cluster.nodes[:1])
		time.Sleep(15 * time.Second)
		for _, model := range models[40:] {
			model.checkTier(cluster.nodes[0], TierDisk)
		}

		// The second node misses the deletions, and finds them by a scan.
		cluster.nodes[1].stopNode()
		for _, model := range models {
			requireNoError(t, cluster.shards.DeleteCollection(t.Context(), model.reference.ID))
		}
		cluster.startNode(cluster.nodes[1])
		time.Sleep(5 * time.Second)
		if usedBytes := getUsedBytes(); usedBytes != 0 {
			t.Errorf("the disk caches hold %d bytes of deleted collections", usedBytes)
		}
	})
}

func TestGrowingViewFollowsTheLogAndMovesToIndexedSegments(t *testing.T) {
	options := clusterOptions{nodeCount: 2, diskCacheBytes: 1 << 30, shard: shard.Config{MaxBacklogRecords: 25000, LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 256)
		owner, other := cluster.findOwner(model)
		totalBytes := 0
		for range 21 {
			byteCount := model.insertRows(1000)
			totalBytes += byteCount
			other.NotifyWrite(model.reference, byteCount)
			time.Sleep(100 * time.Millisecond)
			cluster.log.Truncate()
		}
		if first := cluster.getManifest(model).Segments[0]; first.Kind != collection.SegmentIndexed || segment.IsSmall(&first) {
			t.Fatalf("the first segment is %+v: the test needs a large one", first)
		}
		if memoryBytes := owner.GetStatus().MemoryBytes; memoryBytes > int64(totalBytes)*2/3 {
			t.Errorf("the view holds %d bytes of %d written", memoryBytes, totalBytes)
		}
		cluster.interceptFetch.Store(createDelay(time.Hour))
		model.checkTier(other, TierWarm)
		model.checkSearch(other, allGroups, nil, 10)
	})
}

func TestMappedViewResolvesAgainAfterItsSegmentsAreMerged(t *testing.T) {
	options := clusterOptions{shard: shard.Config{MaxBacklogRecords: 25000, LargeBytes: 1 << 20, PurgeAge: 20 * time.Second}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 256), cluster.nodes[0]
		model.insertRows(5000)
		cluster.truncateLog()
		// The view opens its segment, but cannot download the vectors and documents.
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error {
			time.Sleep(time.Millisecond)
			if node.GetStatus().ColdCount > 0 {
				return errcode.Errorf(errcode.Unavailable, "injected failure")
			}
			return nil
		})))
		model.checkTier(node, TierCold)
		model.writeRows(record.OperationDelete, formatIDs(0, 2500))
		model.checkTier(node, TierWarm)
		previousObject := cluster.getManifest(model).Segments[0].Object
		time.Sleep(time.Minute)
		if cluster.getManifest(model).Segments[0].Object == previousObject {
			t.Fatal("the segment was not rewritten")
		}
		cluster.interceptFetch.Store(nil)
		model.checkGet(node, allGroups, nil, 0, NoLimit)
	})
}
