package query

import (
	"testing"
	"time"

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
