package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// A server reuses the buffers that carry records between its roles.
func TestConcurrentStepsOnAServerSeeOnlyTheirOwnRecords(t *testing.T) {
	const collectionCount, stepCount = 32, 30
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{ServerCount: 3, ShardCount: 3})
		var clients sync.WaitGroup
		for collectionIndex := range collectionCount {
			api := cluster.GetAPI(collectionIndex % 3)
			path := api.GetOrCreateCollection(t, fmt.Sprint("notes-", collectionIndex))
			clients.Go(func() {
				var expected []string
				for stepIndex := range stepCount {
					expected = append(expected, fmt.Sprintf("%02d-%02d", collectionIndex, stepIndex))
					write := map[string]any{"ids": expected[stepIndex:], "embeddings": [][]float32{make([]float32, 384)}}
					api.RequireSuccess(t, http.MethodPost, path+"/add", write, nil)
					if actual := api.GetIDs(t, path); !slices.Equal(actual, expected) {
						t.Errorf("ids=%v, expected %v", actual, expected)
						return
					}
				}
			})
		}
		clients.Wait()
	})
}
