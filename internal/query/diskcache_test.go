package query

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/query/plan"
	"github.com/nerola/logvec/internal/query/view"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestViewLargerThanTheDiskCacheAnswers(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 6 << 20, shard: shard.Config{LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", 512)
		model.insertRows(12_000)
		cluster.truncateLog()
		cluster.restartNodes()
		node := cluster.nodes[0]
		for range 30 {
			model.checkSearch(node, allGroups, nil, 10)
			time.Sleep(100 * time.Millisecond)
			if usedBytes, capacityBytes := node.config.Blobs.GetUsage(); usedBytes > capacityBytes {
				t.Fatalf("used_bytes=%d exceeds capacity_bytes=%d", usedBytes, capacityBytes)
			}
		}
	})
}

func TestNodeReadsOnlyTheFeedsOfItsShards(t *testing.T) {
	runClusterTest(t, clusterOptions{nodeCount: 2, diskCacheBytes: 8 << 20}, func(t *testing.T, cluster *testCluster) {
		countReads := func() int64 {
			time.Sleep(time.Minute)
			cluster.bulkReadCount.Store(0)
			time.Sleep(time.Minute)
			return cluster.bulkReadCount.Load()
		}
		cluster.nodes[0].stopNode()
		ownerReadCount := countReads()
		cluster.publishNodes(cluster.nodes[:1])
		if readCount := countReads(); ownerReadCount == 0 || readCount > 0 {
			t.Fatalf("feed reads = %d as an owner and %d without a range, expected some and 0", ownerReadCount, readCount)
		}
	})
}

// A page after the end of its file raises the same SIGBUS as one that the disk cannot read.
func TestUnreadablePageFailsNoRequest(t *testing.T) {
	checkRequestsAfterDamage(t, func(path string) error { return os.Truncate(path, 0) })
}

func TestOverwrittenCacheFileFailsNoRequest(t *testing.T) {
	checkRequestsAfterDamage(t, func(path string) error {
		status, err := os.Stat(path)
		if err != nil {
			return err
		}
		defer time.Sleep(time.Millisecond)
		return errors.Join(os.Truncate(path, 0), os.Truncate(path, status.Size()))
	})
}

func checkRequestsAfterDamage(t *testing.T, damageFile func(path string) error) {
	options := clusterOptions{diskCacheBytes: 1 << 30, shard: shard.Config{LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		const rowCount = 40_000
		model := cluster.createCollection("tenant", 64)
		model.insertRows(rowCount)
		cluster.truncateLog()
		cluster.restartNodes()
		node := cluster.nodes[0]
		for _, checkRequest := range []func(){
			func() { model.checkSearch(node, allGroups, nil, 10) },
			func() { model.checkSearch(node, 1, nil, 10) },
			func() { model.checkGet(node, 2, nil, 5, 100) },
			func() { model.checkDeleteWhere(node, 3, nil, 10) },
			func() {
				model.writeRows(record.OperationUpsert, model.sampleIDs(10, rowCount))
				model.checkCount(node)
			},
		} {
			// The first round finds unverified blocks, and the second verified ones.
			for range 2 {
				model.checkCount(node)
				synctest.Wait()
				paths, err := filepath.Glob(filepath.Join(node.cacheDirectory, "*", "*.segment"))
				if len(paths) == 0 {
					t.Fatalf("the disk cache has no segment file; error = %v", err)
				}
				for _, path := range paths {
					requireNoError(t, damageFile(path))
				}
				checkRequest()
			}
		}
	})
}

func TestUpdatesThatReadMoreThanTheDiskCacheAreFolded(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 6 << 20, shard: shard.Config{LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		const rowCount, batchLength = 6000, 100
		model := cluster.createCollection("tenant", 512)
		model.insertRows(rowCount)
		cluster.truncateLog()
		cluster.restartNodes()
		model.checkCount(cluster.nodes[0])
		for ids := range slices.Chunk(formatIDs(0, rowCount), batchLength) {
			builder := record.StartBatch(nil, record.OperationUpdate, nil)
			for _, id := range ids {
				builder.AddRecord(&record.Record{ID: []byte(id)})
			}
			_, err := cluster.shards.Append(t.Context(), model.reference, builder.FinishBatch())
			requireNoError(t, err)
		}
		model.checkCount(cluster.nodes[0])
		model.checkSearch(cluster.nodes[0], allGroups, nil, 10)
	})
}

func TestReadEvictsAsManyIdleViewsAsItNeeds(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 24 << 20, shard: shard.Config{LargeBytes: 1 << 20}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		var references []collection.Reference
		for _, documentCount := range append(slices.Repeat([]int{65}, 10), 700) {
			reference, builder := cluster.createCollection("tenant", 2).reference, record.StartBatch(nil, record.OperationAdd, nil)
			for _, id := range formatIDs(0, documentCount) {
				builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{1, 2}, Document: make([]byte, 64<<10)})
			}
			_, err := cluster.shards.Append(t.Context(), reference, builder.FinishBatch())
			requireNoError(t, err)
			references = append(references, reference)
		}
		cluster.truncateLog()
		cluster.restartNodes()
		selector := Selector{Filter: filter.AppendFilter(nil, filter.NewDocumentContains([]byte("absent")))}
		for _, reference := range references {
			_, err := cluster.nodes[0].executor.executeOperation(t.Context(), &operation{Plan: plan.CountRows(selector), key: view.Key{Collection: reference}})
			requireNoError(t, err)
			time.Sleep(time.Millisecond)
		}
	})
}

func TestViewKeepsItsRowsIfTheStoreFailsDuringADownload(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 1 << 30, shard: shard.Config{FlushAge: 5 * time.Second}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		model, node := cluster.createCollection("tenant", 256), cluster.nodes[0]
		var refusedCount atomic.Int64
		cluster.queryStore = storeWithoutDownloads{cluster.store, &refusedCount}
		cluster.restartNodes()
		model.insertRows(5000)
		for range 20 {
			model.checkCount(node)
			time.Sleep(time.Second)
		}
		cluster.interceptFetch.Store(new(interceptor(func(context.Context) error { return errStoreOutage })))
		if model.checkSearch(node, allGroups, nil, 10); refusedCount.Load() == 0 {
			t.Error("no download was refused")
		}
	})
}

var errStoreOutage = errcode.Errorf(errcode.Unavailable, "the object store is unreachable")

// storeWithoutDownloads answers only the short reads that open a segment.
type storeWithoutDownloads struct {
	objectstore.Store
	refusedCount *atomic.Int64
}

func (s storeWithoutDownloads) ReadRange(ctx context.Context, key string, position int64, destination []byte) error {
	if len(destination) > 2<<20 {
		s.refusedCount.Add(1)
		return errStoreOutage
	}
	return s.Store.ReadRange(ctx, key, position, destination)
}

func TestPartitionsLargerThanTheDiskCacheAnswer(t *testing.T) {
	options := clusterOptions{diskCacheBytes: 12 << 20, shard: shard.Config{LargeBytes: 1 << 20, PartitionRows: 6000}}
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		const rowCount, pageLength = 18_000, 200
		model := cluster.createCollection("tenant", 512)
		model.insertRows(rowCount)
		time.Sleep(time.Minute)
		cluster.truncateLog()
		cluster.restartNodes()
		if partitionBits := cluster.getManifest(model).PartitionBits; partitionBits < 2 {
			t.Fatalf("partition_bits=%d, expected at least 2", partitionBits)
		}
		for offset := 0; offset < 2*rowCount; offset += pageLength {
			model.checkGet(cluster.nodes[0], allGroups, nil, offset%rowCount, pageLength)
		}
	})
}
