package query

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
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
