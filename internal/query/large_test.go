package query

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/segment"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
)

var partitionedCollectionCount = flag.Int("partitioned-collections", 24, "collections in TestNoPartitionedCollectionStarves")

// checkNoWait fails if a search takes any virtual time, which only a GET does in these tests.
func (m *modelCollection) checkNoWait(node *testNode) {
	m.t.Helper()
	var result Result
	request := SearchRequest{Collection: m.reference, Vectors: [][]float32{m.createVector()}, ResultCount: 10}
	startTime := time.Now()
	requireNoError(m.t, node.Search(context.Background(), &request, &result))
	if elapsed := time.Since(startTime); elapsed > 0 {
		m.t.Fatalf("a search of %d rows waited for %v", len(m.rows), elapsed)
	}
	m.checkCount(node)
}

// Rows have 32 KiB, so merged segments are mapped and flushed ones are not. With 4 s per GET, the download of
// a merged segment takes longer than a view waits for a flushed one.
func TestQueriesDoNotWaitForMergedOrMovedSegments(t *testing.T) {
	options := clusterOptions{
		nodeCount: 2, diskCacheBytes: 1 << 30,
		shard: shard.Config{PartitionRows: 500, LargeBytes: 1 << 20, MaxBacklogRecords: 200, DeletionDelay: time.Minute},
	}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 8192), cluster.nodes[0]
		model.checkCount(node)
		cluster.interceptFetch.Store(createDelay(4 * time.Second))
		mappedSegments := map[collection.Segment]bool{}
		for step := range 60 {
			if step < 18 {
				model.insertRows(40)
			}
			model.checkNoWait(node)
			time.Sleep(5 * time.Second)
			for _, entry := range cluster.getManifest(model).Segments {
				if !segment.IsSmall(&entry) {
					mappedSegments[entry] = true
				}
			}
		}
		if partitionBits := cluster.getManifest(model).PartitionBits; partitionBits != 1 || len(mappedSegments) < 3 {
			t.Fatalf("the test covered partition_bits=%d and %d mapped segments", partitionBits, len(mappedSegments))
		}
		for index, node := range cluster.nodes {
			if node.config.Blobs.GetOpenBytes() == 0 {
				t.Errorf("node %d holds no partition", index)
			}
			for entry := range mappedSegments {
				isReplaced := !slices.Contains(cluster.getManifest(model).Segments, entry)
				if isReplaced && node.config.Blobs.ContainsRange(entry.Object, int64(entry.Position), int64(entry.Length)) {
					t.Errorf("node %d keeps the replaced segment of offsets=%v", index, entry.Offsets)
				}
			}
		}
	})
}

func TestJoiningNodeLoadsItsPartitionsBeforeItServes(t *testing.T) {
	options := partitionedOptions
	options.nodeCount = 1
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 1, func() {})
		cluster.truncateLog()
		model.checkCount(cluster.nodes[0])
		cluster.interceptFetch.Store(createDelay(100 * time.Millisecond))
		cluster.addNode()
		for range 100 {
			model.checkNoWait(cluster.nodes[0])
			time.Sleep(50 * time.Millisecond)
		}
		if assigned := cluster.currentMap.Load().Collections[model.reference.ID].Slices; len(assigned) != 2 || assigned[0].Owner == assigned[1].Owner {
			t.Errorf("slices = %+v, expected one on each node", assigned)
		}
	})
}

func TestHedgeDoesNotMakeACopyFollowABulkLoad(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 2)
		_, other := cluster.findOwner(model)
		model.insertRows(5000)
		hedge := operation{Plan: countPlan, key: view.Key{Collection: model.reference}, isHedge: true}
		for range 2 {
			model.insertRows(1000)
			if answered, err := other.executor.executeOperation(t.Context(), &hedge); err != nil || answered.RowCount != len(model.rows) {
				t.Fatalf("count=%d, error=%v, expected count=%d", answered.RowCount, err, len(model.rows))
			}
		}
		model.insertRows(9000)
		if _, err := other.executor.executeOperation(t.Context(), &hedge); !errors.Is(err, errHedgeRefused) {
			t.Fatalf("error=%v, expected %v", err, errHedgeRefused)
		}
	})
}

// Every collection is written, split, merged and queried at once, and together they exceed the query nodes' memory.
func TestNoPartitionedCollectionStarves(t *testing.T) {
	const dimension, roundCount, batchSize, nodeCount = 32, 12, 50, 3
	const maxLatency, maxDrainDuration = time.Second, 30 * time.Second
	vectorBytes := int64(*partitionedCollectionCount) * roundCount * batchSize * 4 * dimension
	options := clusterOptions{
		nodeCount: nodeCount, diskCacheBytes: 1 << 30, query: Config{MemoryBytes: vectorBytes / 4 / nodeCount},
		shard: shard.Config{PartitionRows: 100, LargeBytes: 4 << 10, MaxBacklogRecords: 250, DeletionDelay: 5 * time.Second},
	}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		cluster.interceptFetch.Store(createDelay(25 * time.Millisecond))
		var clients sync.WaitGroup
		latencies := make([]time.Duration, *partitionedCollectionCount)
		for index := range latencies {
			model := cluster.createCollection(fmt.Sprint("tenant", index%10), dimension)
			clients.Go(func() {
				time.Sleep(time.Duration(index) * time.Second / time.Duration(len(latencies)))
				for round := range roundCount {
					node := cluster.nodes[(index+round)%nodeCount]
					for _, sendRequest := range []func(){
						func() { model.insertRows(batchSize) },
						func() { model.writeRows(record.OperationUpdate, model.sampleIDs(5, len(model.rows))) },
						func() { model.writeRows(record.OperationDelete, model.sampleIDs(2, len(model.rows))) },
						func() { model.checkSearch(node, round%groupCount, nil, 10) },
					} {
						startTime := time.Now()
						sendRequest()
						latencies[index] = max(latencies[index], time.Since(startTime))
					}
					time.Sleep(time.Second)
				}
				time.Sleep(maxDrainDuration)
				model.checkGet(cluster.nodes[index%nodeCount], allGroups, nil, 0, NoLimit)
				manifest := cluster.getManifest(model)
				if manifest.PartitionBits < 2 || len(manifest.Segments) > roundCount/2<<manifest.PartitionBits || latencies[index] > maxLatency {
					t.Errorf("collection %d: partition_bits=%d, segment_count=%d, slowest request %v",
						index, manifest.PartitionBits, len(manifest.Segments), latencies[index])
				}
			})
		}
		for range roundCount {
			time.Sleep(time.Second)
			cluster.log.Truncate()
		}
		clients.Wait()
		if slices.Min(latencies) == 0 {
			t.Error("a collection was never evicted and loaded from the object store")
		}
		for index, node := range cluster.nodes {
			if usedBytes := node.views.GetUsage().MemoryBytes; usedBytes > options.query.MemoryBytes {
				t.Errorf("node %d holds %d bytes, above its budget of %d", index, usedBytes, options.query.MemoryBytes)
			}
		}
		t.Logf("%d collections; the slowest request took %v of virtual time", len(latencies), slices.Max(latencies))
	})
}

func TestPartitionsDoNotTrustAStaleLeader(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 1024), cluster.nodes[0]
		cluster.growUntilSplit(model, 1, func() {})
		cluster.truncateLog()
		model.checkCount(node)
		cluster.repeatsHints.Store(true)
		node.NotifyWrite(model.reference, 4<<20)
		time.Sleep(100 * time.Millisecond)
		// The batch is too large for the coordinator to pass on.
		model.insertRows(140)
		model.checkCount(node)
		if cluster.staleHintCount.Load() == 0 {
			t.Error("no partition received a stale reply")
		}
	})
}

// After a large page, an unpartitioned view reads its records without a quorum. The head must still come from a barrier.
func TestLoadingViewDoesNotTrustAStaleReplica(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 1024), cluster.nodes[0]
		model.insertRows(40)
		model.checkCount(node)
		cluster.repeatsHints.Store(true)
		model.checkCount(node)
		hintCount := cluster.hintCount.Load()
		model.insertRows(1)
		model.checkCount(node)
		if cluster.hintCount.Load() == hintCount {
			t.Error("the view read no page without a quorum")
		}
	})
}
