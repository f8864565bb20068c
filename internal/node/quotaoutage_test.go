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

func TestNodeWithoutSystemShardCreatesNoCollection(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		current := c.GetMap()
		isInOtherCell := func(member *placement.Member) bool { return member.Cell != current.Shards[0].Cell }
		api := c.getServerAPI(current.LogNodes[slices.IndexFunc(current.LogNodes, isInOtherCell)].Name)
		existing := nodetest.Object{"name": "existing", "get_or_create": true}
		var paths []string
		for index := range 24 {
			name := fmt.Sprint("tenant-", index)
			paths = append(paths, "/tenants/"+name+"/databases/main/collections")
			api.RequireSuccess(c.t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
			api.RequireSuccess(c.t, http.MethodPost, "/tenants/"+name+"/databases", nodetest.Object{"name": "main"}, nil)
			api.RequireSuccess(c.t, http.MethodPost, paths[index], existing, nil)
		}
		for _, member := range slices.DeleteFunc(slices.Clone(current.LogNodes), isInOtherCell) {
			c.Network.Isolate(member.Name)
		}
		// A collection's shard is random, so it takes many tenants to get one that needs only the reachable cell.
		var availableCount atomic.Int64
		var clients sync.WaitGroup
		for _, path := range paths {
			clients.Go(func() {
				if status, _ := api.SendRequest(c.t.Context(), http.MethodPost, path, existing, nil); status != http.StatusOK {
					return // This tenant's catalog or collection is in the system shard's cell.
				}
				availableCount.Add(1)
				if status, err := api.SendRequest(c.t.Context(), http.MethodPost, path, nodetest.Object{"name": "refused"}, nil); status != http.StatusServiceUnavailable {
					c.t.Errorf("path=%s: status=%d, expected 503: %v", path, status, err)
				}
			})
		}
		clients.Wait()
		if availableCount.Load() == 0 {
			c.t.Error("get_or_create of an existing collection failed for every tenant")
		}
		c.Network.Heal()
		time.Sleep(15 * time.Second)
		api.RequireSuccess(c.t, http.MethodPost, paths[0], nodetest.Object{"name": "refused"}, nil)
	})
}
