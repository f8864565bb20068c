package query

import (
	"context"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/shard"
)

func TestSlowSearchEvictsIdleViewsForItsDownload(t *testing.T) {
	const rowCount, dimension, vectorCount = 4200, 256, 100
	runClusterTest(t, clusterOptions{diskCacheBytes: 8 << 20, shard: shard.Config{LargeBytes: 1 << 20}}, func(t *testing.T, cluster *testCluster) {
		idle, searched := cluster.createCollection("tenant", dimension), cluster.createCollection("tenant", dimension)
		idle.insertRows(rowCount)
		searched.insertRows(rowCount)
		cluster.truncateLog()
		cluster.restartNodes()
		node := cluster.nodes[0]
		for _, model := range []*modelCollection{idle, searched} {
			model.checkCount(node)
			time.Sleep(time.Second)
		}
		cluster.interceptFetch.Store(createDelay(300 * time.Millisecond))
		_, rows := searched.selectRows(allGroups, nil)
		request := SearchRequest{Collection: searched.reference, ResultCount: 1}
		for index := range vectorCount {
			request.Vectors = append(request.Vectors, rows[index*rowCount/vectorCount].vector)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var result Result
		requireNoError(t, node.Search(ctx, &request, &result))
		for index := range vectorCount {
			if id, expectedID := string(result.Lists[index][0].ID), rows[index*rowCount/vectorCount].id; id != expectedID {
				t.Errorf("vector_index=%d: id=%q, expected %q", index, id, expectedID)
			}
		}
	})
}
