package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement"
)

func TestNodeWithoutSystemShardCreatesCollectionsWithinTheQuota(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		current := c.GetMap()
		isInOtherCell := func(member *placement.Member) bool { return member.Cell != current.Shards[0].Cell }
		api := c.getServerAPI(current.LogNodes[slices.IndexFunc(current.LogNodes, isInOtherCell)].Name)
		const maxCollections = 9
		existing := nodetest.Object{"name": "existing", "get_or_create": true}
		var paths []string
		for index := range 24 {
			name := fmt.Sprint("tenant-", index)
			paths = append(paths, "/tenants/"+name+"/databases/main/collections")
			api.RequireSuccess(c.t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
			api.RequireSuccess(c.t, http.MethodPost, "/tenants/"+name+"/databases", nodetest.Object{"name": "main"}, nil)
			api.RequireSuccess(c.t, http.MethodPut, "/tenants/"+name+"/quota", nodetest.Object{"max_collections": maxCollections}, nil)
			api.RequireSuccess(c.t, http.MethodPost, paths[index], existing, nil)
		}
		for _, member := range slices.DeleteFunc(slices.Clone(current.LogNodes), isInOtherCell) {
			c.Network.Isolate(member.Name)
		}
		var createdCount, foundCount atomic.Int64
		var clients sync.WaitGroup
		for _, path := range paths {
			clients.Go(func() {
				if status, _ := api.SendRequest(c.t.Context(), http.MethodGet, path+"_count", nil, nil); status != http.StatusOK {
					return // This tenant's catalog is in the system shard's cell.
				}
				// A collection's shard is random, so it takes many tenants to get one that needs only the reachable cell.
				if status, _ := api.SendRequest(c.t.Context(), http.MethodPost, path, existing, nil); status == http.StatusOK {
					foundCount.Add(1)
				}
				for index := 1; index <= maxCollections; index++ {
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
		if foundCount.Load() == 0 {
			c.t.Error("get_or_create of an existing collection failed for every tenant")
		}
		c.Network.Heal()
		time.Sleep(15 * time.Second)
		for index, path := range paths {
			quota := nodetest.Object{"max_collections": maxCollections + 1}
			api.RequireSuccess(c.t, http.MethodPut, fmt.Sprint("/tenants/tenant-", index, "/quota"), quota, nil)
			api.RequireSuccess(c.t, http.MethodPost, path, nodetest.Object{"name": "after-outage"}, nil)
		}
	})
}
