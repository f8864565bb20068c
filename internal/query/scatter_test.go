package query

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/shard"
)

var partitionedOptions = clusterOptions{nodeCount: 3, shard: shard.Config{PartitionRows: 200, LargeBytes: 4 << 10, MaxBacklogRecords: 2000}}

func (c *testCluster) growUntilSplit(model *modelCollection, partitionBits uint8, afterWrite func()) {
	for c.getManifest(model).PartitionBits < partitionBits {
		if len(model.rows) > 10000 {
			c.t.Fatalf("the collection has %d rows, but fewer than %d partition bits", len(model.rows), partitionBits)
		}
		model.insertRows(25)
		afterWrite()
		time.Sleep(500 * time.Millisecond)
	}
}

// Each batch inserts 20 rows over all partitions, so a count that mixes offsets is not a multiple of 20.
func TestPartitionsAnswerAtOneOffset(t *testing.T) {
	const batchSize = 20
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model, random := cluster.createCollection("tenant", 4), rand.New(rand.NewPCG(1, 1))
		cluster.network.SetDelay(func(_, _ string) time.Duration { return time.Duration(random.IntN(20)) * time.Millisecond })
		var acknowledgedCount, queryCount atomic.Int64
		var isDone atomic.Bool
		var readers sync.WaitGroup
		for _, node := range append(cluster.nodes[:3:3], cluster.nodes...) {
			readers.Go(func() {
				for ; !isDone.Load(); time.Sleep(30 * time.Millisecond) {
					minCount := int(acknowledgedCount.Load())
					if count, _, err := node.Count(t.Context(), model.reference); err != nil || count%batchSize != 0 || count < minCount {
						t.Errorf("count = %d, error = %v; expected a multiple of %d that is at least %d", count, err, batchSize, minCount)
						return
					}
					queryCount.Add(1)
				}
			})
		}
		for batchIndex := range 150 {
			model.insertRows(batchSize)
			acknowledgedCount.Add(batchSize)
			model.writeRows(record.OperationUpdate, model.sampleIDs(batchSize, len(model.rows)))
			if time.Sleep(40 * time.Millisecond); batchIndex%10 == 0 {
				cluster.log.Truncate()
			}
		}
		isDone.Store(true)
		readers.Wait()
		if partitionBits := cluster.getManifest(model).PartitionBits; partitionBits < 2 || queryCount.Load() < 100 {
			t.Errorf("the test covered partition_bits=%d and %d queries", partitionBits, queryCount.Load())
		}
	})
}

func TestSplitDoesNotMakeQueriesWaitForTheObjectStore(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		model.checkCount(node)
		cluster.interceptFetch.Store(createDelay(100 * time.Millisecond))
		checkWarm := func() {
			startTime := time.Now()
			model.checkTier(node, TierWarm)
			if elapsed := time.Since(startTime); elapsed > 0 {
				t.Fatalf("a query waited for %v", elapsed)
			}
			cluster.log.Truncate()
		}
		cluster.growUntilSplit(model, 2, checkWarm)
		for range 16 {
			checkWarm()
			time.Sleep(500 * time.Millisecond)
		}
		partitionBits := cluster.getManifest(model).PartitionBits
		if cluster.countHolders(model, collection.HashRange{Bits: partitionBits}) != 2 || cluster.countHolders(model, collection.HashRange{Bits: partitionBits - 1}) != 0 {
			t.Errorf("the nodes did not replace their views with partitions of %d bits", partitionBits)
		}
	})
}

func TestCoordinatorRefusesExcessSearchesAndAnswersTheRest(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.truncateLog()
		owner, _ := cluster.findOwner(model)
		model.checkCount(owner)
		cluster.network.SetDelay(func(_, _ string) time.Duration { return 10 * time.Millisecond })
		var answeredCount, refusedCount atomic.Int64
		var searches sync.WaitGroup
		for range 1000 {
			searches.Go(func() {
				request := SearchRequest{Collection: model.reference, Vectors: [][]float32{{1, 2, 3, 4}}, ResultCount: 3}
				switch err := owner.Search(t.Context(), &request, &Result{}); errcode.GetCode(err) {
				case errcode.OK:
					answeredCount.Add(1)
				case errcode.Overloaded:
					refusedCount.Add(1)
				default:
					t.Error(err)
				}
			})
		}
		searches.Wait()
		if answeredCount.Load() < maxScatterQueueLength/2 || refusedCount.Load() == 0 {
			t.Errorf("%d searches were answered and %d refused", answeredCount.Load(), refusedCount.Load())
		}
	})
}

func TestOneMissingPartitionFailsTheQuery(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 2, func() {})
		cluster.truncateLog()
		cluster.waitUntilMoved(model)
		// The coordinator holds two thirds of the partitions, as their owner or standby.
		owner, _ := cluster.findOwner(model)
		for _, node := range cluster.nodes {
			if node != owner {
				node.stopNode()
			}
		}
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error { return errcode.Errorf(errcode.Unavailable, "injected failure") })))
		_, _, err := owner.Count(t.Context(), model.reference)
		requireCode(t, err, errcode.Unavailable)
		cluster.interceptFetch.Store(nil)
		model.checkGet(owner, allGroups, nil, 0, NoLimit)
	})
}

func TestFindOffsetByRankNeedsFewProbes(t *testing.T) {
	const endOffset = 50_000_000
	for name, test := range map[string]struct {
		getRank       func(offset collection.Offset) int
		maxProbeCount int
	}{
		"uniform":   {func(offset collection.Offset) int { return int(offset / 3) }, 1},
		"clustered": {func(offset collection.Offset) int { return max(0, int(offset)-endOffset+100_000) }, 2 * 26},
	} {
		rowCount := test.getRank(endOffset)
		for _, minRank := range []int{-5, 1, rowCount / 7, rowCount - 1, rowCount + 1000} {
			probeCount := 0
			found, err := findOffsetByRank(rankedOffset{}, rankedOffset{endOffset, rowCount}, minRank, func(end collection.Offset) (int, error) {
				probeCount++
				return test.getRank(end), nil
			})
			if err != nil || found.rank != test.getRank(found.offset) || found.rank < min(minRank, rowCount) ||
				found.rank > minRank+pageSlackRowCount || probeCount > test.maxProbeCount {
				t.Errorf("%s, min_rank=%d: found %+v in %d probes, error = %v", name, minRank, found, probeCount, err)
			}
		}
	}
}

func TestPartitionsReceiveSmallWritesFromTheCoordinator(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		cluster.growUntilSplit(model, 3, func() {})
		cluster.truncateLog()
		model.checkCount(node)
		synctest.Wait() // The last split loads its partitions in the background, with barriers.
		cluster.barrierCount.Store(0)
		for range 100 {
			model.insertRows(4)
			model.checkCount(node)
		}
		if barrierCount := cluster.barrierCount.Load(); barrierCount != 100 {
			t.Errorf("100 queries on %d partitions sent %d barriers, expected 100", 1<<cluster.getManifest(model).PartitionBits, barrierCount)
		}
	})
}

// A get by ID takes the snapshot with the write, and reaches only the written partition.
func TestPartitionsSkipSnapshotsWithoutTheirRecords(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 4)
		cluster.growUntilSplit(model, 3, func() {})
		cluster.truncateLog()
		model.checkCount(cluster.nodes[0])
		time.Sleep(time.Minute)
		model.checkCount(cluster.nodes[0])
		cluster.barrierCount.Store(0)
		cluster.hintCount.Store(0)
		for round := range 20 {
			ids := model.sampleIDs(1, len(model.rows))
			model.writeRows(record.OperationUpdate, ids)
			model.checkGet(cluster.nodes[round%3], allGroups, ids, 0, NoLimit)
			model.checkGet(cluster.nodes[(round+1)%3], round%groupCount, nil, 0, 100)
		}
		if readCount := cluster.barrierCount.Load() + cluster.hintCount.Load(); readCount != 40 {
			t.Errorf("40 queries read the log %d times", readCount)
		}
		// Here the partitions miss snapshots that do hold their records.
		for round := range 20 {
			model.writeRows(record.OperationUpdate, model.sampleIDs(2, len(model.rows)))
			model.checkGet(cluster.nodes[round%3], allGroups, []string{"absent"}, 0, NoLimit)
			model.checkGet(cluster.nodes[(round+1)%3], allGroups, nil, 0, NoLimit)
		}
	})
}

func TestWarmQueriesContinueIfTheObjectStoreFailsDuringASplit(t *testing.T) {
	runClusterTest(t, partitionedOptions, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		model.checkCount(node)
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error {
			return errcode.Errorf(errcode.Unavailable, "the object store is down")
		})))
		checkQueries := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(time.Second) {
				model.checkCount(node)
				cluster.log.Truncate()
			}
		}
		cluster.growUntilSplit(model, 1, func() {
			model.checkCount(node)
			cluster.log.Truncate()
		})
		checkQueries(5 * time.Minute) // This exceeds the timeouts of a split.
		cluster.interceptFetch.Store(nil)
		checkQueries(10 * time.Second)
		if partitionBits := cluster.getManifest(model).PartitionBits; cluster.countHolders(model, collection.HashRange{Bits: partitionBits}) != 2 {
			t.Errorf("the owner or the standby lacks a partition of %d bits after the outage", partitionBits)
		}
	})
}

// The object store is down, so the parents of a split keep answering. The snapshot of a get by ID has only the records of
// that ID's partition, and a parent that folded it would lose those of its other partitions.
func TestGetByIDDuringASplitDoesNotMakeAParentSkipRecords(t *testing.T) {
	options := partitionedOptions
	options.nodeCount = 1
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 4), cluster.nodes[0]
		cluster.growUntilSplit(model, 1, func() {})
		cluster.waitUntilMoved(model)
		parentBits := cluster.getManifest(model).PartitionBits
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error { return errcode.Errorf(errcode.Unavailable, "injected failure") })))
		cluster.growUntilSplit(model, parentBits+1, func() {
			model.checkCount(node)
			cluster.log.Truncate()
		})
		for range 20 {
			model.writeRows(record.OperationUpdate, model.sampleIDs(8, len(model.rows)))
			model.checkGet(node, allGroups, model.sampleIDs(1, len(model.rows)), 0, NoLimit)
			model.checkGet(node, allGroups, nil, 0, NoLimit)
		}
		if cluster.countHolders(model, collection.HashRange{Bits: parentBits}) != 1 {
			t.Error("no parent was answering")
		}
	})
}
