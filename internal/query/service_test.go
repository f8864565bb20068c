package query

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestRandomOperationsMatchTheModel(t *testing.T) {
	partitioned := shard.Config{PartitionRows: 150, LargeBytes: 4 << 10, MaxBacklogRecords: 2000}
	for seed, options := range []clusterOptions{
		{nodeCount: 1},
		{nodeCount: 3, diskCacheBytes: 64 << 20},
		{nodeCount: 2, query: Config{MemoryBytes: 1}},
		{nodeCount: 3, shard: partitioned},
		{nodeCount: 2, shard: partitioned, diskCacheBytes: 64 << 20},
		{nodeCount: 2, shard: partitioned, query: Config{MemoryBytes: 100 << 10}},
	} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				models := []*modelCollection{cluster.createCollection("first", 8), cluster.createCollection("second", 8)}
				for range 600 {
					runRandomOperation(cluster, models[random.IntN(len(models))], random)
				}
				cluster.truncateLog()
				cluster.restartNodes()
				for _, model := range models {
					model.checkGet(cluster.nodes[0], allGroups, nil, 0, NoLimit)
					if partitionBits := cluster.getManifest(model).PartitionBits; options.shard.PartitionRows > 0 && partitionBits < 2 {
						t.Errorf("partition_bits = %d: the test did not cover two splits", partitionBits)
					}
				}
			})
		})
	}
}

func runRandomOperation(cluster *testCluster, model *modelCollection, random *rand.Rand) {
	const idLimit = 2000
	node, group := cluster.nodes[random.IntN(len(cluster.nodes))], max(allGroups, random.IntN(2*groupCount)-groupCount)
	var ids []string
	if random.IntN(4) == 0 {
		ids = model.sampleIDs(1+random.IntN(40), idLimit)
	}
	limit := []int{NoLimit, 0, 1, 10, 300}[random.IntN(5)]
	switch choice := random.IntN(100); {
	case choice < 35:
		operation := []record.Operation{
			record.OperationAdd, record.OperationUpsert, record.OperationUpsert, record.OperationUpdate, record.OperationDelete,
		}[random.IntN(5)]
		if byteCount := model.writeRows(operation, model.sampleIDs(1+random.IntN(80), idLimit)); random.IntN(2) == 0 {
			node.NotifyWrite(model.reference, byteCount)
		}
	case choice < 39:
		// A prefetch that is still running could evict the view between the append and its count.
		synctest.Wait()
		model.checkDeleteWhere(node, random.IntN(groupCount), ids, limit)
	case choice < 55:
		model.checkSearch(node, group, ids, 1+random.IntN(30))
	case choice < 72:
		model.checkGet(node, group, ids, random.IntN(2)*random.IntN(len(model.rows)+10), limit)
	case choice < 78:
		model.checkCount(node)
	case choice < 92:
		time.Sleep(time.Duration(random.IntN(3000)) * time.Millisecond)
	case choice < 98:
		cluster.log.Truncate()
	case choice < 99:
		cluster.restartNodes()
	case len(cluster.nodes) < 5:
		cluster.addNode()
	}
}

func TestOtherTenantsAndDeletedCollectionsAreNotFound(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(10)
		owner, other := cluster.findOwner(model)
		checkNotFound := func(reference collection.Reference) {
			for _, node := range cluster.nodes {
				_, _, err := node.Count(t.Context(), reference)
				requireCode(t, err, errcode.NotFound)
				_, err = node.DeleteWhere(t.Context(), &DeleteRequest{Collection: reference, Selector: Selector{Filter: createGroupFilter(1)}, Limit: NoLimit})
				requireCode(t, err, errcode.NotFound)
			}
		}
		model.checkCount(other)
		checkNotFound(collection.Reference{Tenant: "other", Database: model.reference.Database, ID: model.reference.ID})
		checkNotFound(collection.Reference{Tenant: model.reference.Tenant, Database: "other", ID: model.reference.ID})
		model.checkTier(other, TierWarm)

		requireNoError(t, cluster.shards.DeleteCollection(t.Context(), model.reference.ID))
		checkNotFound(model.reference)
		if status := owner.GetStatus(); status.ViewCount != 0 || status.MemoryBytes != 0 {
			t.Errorf("status = %+v, expected no views", status)
		}
	})
}

func TestRequestEdgeCases(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		_, other := cluster.findOwner(model)
		model.checkSearch(other, allGroups, nil, 10)
		model.insertRows(10)
		model.checkSearch(other, allGroups, nil, math.MaxInt)
		model.checkGet(other, allGroups, nil, math.MaxInt, math.MaxInt)

		var result Result
		requireCode(t, other.Search(t.Context(), &SearchRequest{Collection: model.reference, Vectors: [][]float32{{1}}, ResultCount: 1}, &result), errcode.InvalidArgument)
		requireNoError(t, other.Get(t.Context(), &GetRequest{Collection: model.reference, Selector: Selector{IDs: [][]byte{}}, Limit: NoLimit}, &result))
		if len(result.Lists) != 1 || len(result.Lists[0]) != 0 {
			t.Errorf("an empty ID list returned %v", result.Lists)
		}
		removedCount, err := other.DeleteWhere(t.Context(), &DeleteRequest{
			Collection: model.reference, Selector: Selector{IDs: [][]byte{}, Filter: createGroupFilter(model.rows["id0"].group)}, Limit: NoLimit,
		})
		if err != nil || removedCount != 0 {
			t.Errorf("a delete with an empty ID list removed %d rows, error = %v", removedCount, err)
		}
		model.checkCount(other)
	})
}

func TestQueriesShareOnlyABarrierThatIsNotSentYet(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		model.insertRows(1)
		cluster.interceptBarrier.Store(createDelay(10 * time.Millisecond))
		var queries sync.WaitGroup
		startCount := func(ctx context.Context, expectedCount int, expectedCode errcode.Code) {
			queries.Go(func() {
				if count, _, err := node.Count(ctx, model.reference); count != expectedCount || errcode.GetCode(err) != expectedCode {
					t.Errorf("count = %d, error = %v; expected %d and code %d", count, err, expectedCount, expectedCode)
				}
			})
			synctest.Wait()
		}
		startCount(t.Context(), 1, errcode.OK)
		model.insertRows(1)
		for range 20 {
			startCount(t.Context(), 2, errcode.OK)
		}
		queries.Wait()
		if barrierCount := cluster.barrierCount.Load(); barrierCount != 2 {
			t.Errorf("21 queries sent %d barriers, expected 2", barrierCount)
		}

		// The deadline of the query that sends a barrier does not fail the others.
		shortContext, cancel := context.WithTimeout(t.Context(), 15*time.Millisecond)
		defer cancel()
		startCount(t.Context(), 2, errcode.OK)
		startCount(shortContext, 0, errcode.Unavailable)
		startCount(t.Context(), 2, errcode.OK)
		queries.Wait()
	})
}

func TestWarmViewIsNotServedWithoutTheLog(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 3}, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		model.insertRows(10)
		model.checkCount(cluster.nodes[0])
		cluster.interceptBarrier.Store(createDelay(time.Hour))
		for _, node := range cluster.nodes {
			startTime := time.Now()
			_, _, err := node.Count(t.Context(), model.reference)
			requireCode(t, err, errcode.Unavailable)
			if elapsed := time.Since(startTime); elapsed > statemachine.RequestTimeout {
				t.Errorf("the request took %v", elapsed)
			}
		}
		cluster.interceptBarrier.Store(nil)
		model.checkTier(cluster.nodes[0], TierWarm)
	})
}

func TestRecallIsSampled(t *testing.T) {
	runClusterTest(t, clusterOptions{}, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 32), cluster.nodes[0]
		model.insertRows(5000)
		for range 10 {
			model.checkSearch(node, allGroups, nil, 10)
			time.Sleep(minRecallPause * 3 / 5)
		}
		if status := node.GetStatus(); status.RecallSampleCount != 5 || status.Recall < 0.9 {
			t.Errorf("status = %+v, expected 5 samples with a recall of at least 0.9", status)
		}
	})
}
