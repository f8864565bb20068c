package query

import (
	"slices"
	"testing"
	"time"
)

func TestUncachedSearchOverlapsTheFetchesOfItsVectors(t *testing.T) {
	const rowCount, dimension = 4200, 256
	runClusterTest(t, smallCacheOptions, func(t *testing.T, cluster *testCluster) {
		model := cluster.createCollection("tenant", dimension)
		model.insertRows(rowCount)
		cluster.truncateLog()
		cluster.restartNodes()
		node := cluster.nodes[0]
		model.checkCount(node)
		cluster.interceptFetch.Store(createDelay(200 * time.Millisecond))
		_, rows := model.selectRows(allGroups, nil)
		checkSearch := func(vectorCount int) {
			request := SearchRequest{Collection: model.reference, ResultCount: 2, Include: IncludeVector}
			for index := range vectorCount {
				request.Vectors = append(request.Vectors, rows[index*rowCount/vectorCount].vector)
			}
			var result Result
			requireNoError(t, node.Search(t.Context(), &request, &result))
			for index, vector := range request.Vectors {
				list, expectedID := result.Lists[index], rows[index*rowCount/vectorCount].id
				if len(list) != request.ResultCount || string(list[0].ID) != expectedID || !slices.Equal(list[0].Vector, vector) || list[0].Distance != 0 {
					t.Fatalf("vector_index=%d has %d rows, expected %d that start with id=%q", index, len(list), request.ResultCount, expectedID)
				}
			}
		}
		checkSearch(100)
		// A search does not depend on the slots, which other requests can hold during an outage of the object store.
		requireNoError(t, node.executor.searchWorkerSlots.Acquire(t.Context(), searchWorkerSlotCount))
		checkSearch(3)
	})
}
