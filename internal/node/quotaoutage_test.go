package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement"
)

func TestNodeWithoutSystemShardCreatesCollectionsWithinTheQuota(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		current := c.GetMap()
		isInOtherCell := func(member *placement.Member) bool { return member.Cell != current.Shards[0].Cell }
		api := c.getServerAPI(current.LogNodes[slices.IndexFunc(current.LogNodes, isInOtherCell)].Name)
		const maxCollections = 8
		var paths []string
		for index := range 24 {
			name := fmt.Sprint("tenant-", index)
			paths = append(paths, "/tenants/"+name+"/databases/main/collections")
			api.RequireSuccess(c.t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
			api.RequireSuccess(c.t, http.MethodPost, "/tenants/"+name+"/databases", nodetest.Object{"name": "main"}, nil)
			api.RequireSuccess(c.t, http.MethodPut, "/tenants/"+name+"/quota", nodetest.Object{"max_collections": maxCollections}, nil)
		}
		for _, member := range slices.DeleteFunc(slices.Clone(current.LogNodes), isInOtherCell) {
			c.Network.Isolate(member.Name)
		}
		var createdCount atomic.Int64
		var clients sync.WaitGroup
		for _, path := range paths {
			clients.Go(func() {
				if status, _ := api.SendRequest(c.t.Context(), http.MethodGet, path, nil, nil); status != http.StatusOK {
					return // This tenant's catalog is in the system shard's cell.
				}
				for index := range maxCollections + 1 {
					// A collection whose shard is unreachable gets 504, and counts.
					expected := []int{http.StatusOK, http.StatusGatewayTimeout}
					if index == maxCollections {
						expected = []int{http.StatusUnprocessableEntity}
					}
					status, err := api.SendRequest(c.t.Context(), http.MethodPost, path, nodetest.Object{"name": fmt.Sprint("name-", index)}, nil)
					if !slices.Contains(expected, status) {
						c.t.Errorf("path=%s index=%d: status=%d, expected one of %v: %v", path, index, status, expected, err)
					} else if status == http.StatusOK {
						createdCount.Add(1)
					}
				}
			})
		}
		if clients.Wait(); createdCount.Load() == 0 {
			c.t.Error("no creation succeeded without the system shard")
		}
	})
}
