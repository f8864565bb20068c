package node_test

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement"
)

const defaultTenantPath = "/tenants/default_tenant"

func (c *cellCluster) getServerAPI(name string) nodetest.API {
	index, _ := strconv.Atoi(strings.TrimPrefix(name, "server-"))
	return c.GetAPI(index)
}

func TestAcknowledgedTenantChangesApplyOnOtherNodes(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 3, 2, func(c *cellCluster) {
		administration, other := c.GetAPI(0), c.GetAPI(1)
		for limit := 1; limit <= 3; limit++ {
			administration.RequireSuccess(c.t, http.MethodPut, defaultTenantPath+"/quota", nodetest.Object{"max_collections": limit}, nil)
			other.GetOrCreateCollection(c.t, fmt.Sprint("allowed-", limit))
			status, err := other.SendRequest(c.t.Context(), http.MethodPost, defaultTenantPath+"/databases/default_database/collections", nodetest.Object{"name": "refused"}, nil)
			if status != http.StatusUnprocessableEntity {
				c.t.Errorf("max_collections=%d: status=%d, expected 422: %v", limit, status, err)
			}
			var read nodetest.Object
			administration.RequireSuccess(c.t, http.MethodPatch, defaultTenantPath, nodetest.Object{"resource_name": fmt.Sprint("name-", limit)}, nil)
			if other.RequireSuccess(c.t, http.MethodGet, defaultTenantPath, nil, &read); read["resource_name"] != fmt.Sprint("name-", limit) {
				c.t.Errorf("tenant=%v, expected resource_name=name-%d", read, limit)
			}
		}
	})
}

func TestSilentAggregatorDoesNotDelayARevocation(t *testing.T) {
	t.Parallel()
	runCellCluster(t, 6, 6, func(c *cellCluster) {
		time.Sleep(15 * time.Second)
		current := c.GetMap()
		cell := slices.DeleteFunc(slices.Clone(current.LogNodes), func(member *placement.Member) bool { return member.Cell == current.Shards[0].Cell })
		administration := c.getServerAPI(current.Shards[0].Leader.Name)
		for index, silent := range cell {
			var created struct{ ID, Key string }
			administration.RequireSuccess(c.t, http.MethodPost, defaultTenantPath+"/keys", nil, &created)
			observer := c.getServerAPI(cell[(index+1)%len(cell)].Name)
			observer.Key = created.Key
			observer.RequireSuccess(c.t, http.MethodGet, "/auth/identity", nil, nil)
			c.Network.Isolate(silent.Name)
			administration.RequireSuccess(c.t, http.MethodDelete, defaultTenantPath+"/keys/"+created.ID, nil, nil)
			time.Sleep(210 * time.Millisecond)
			if status, _ := observer.SendRequest(c.t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != http.StatusUnauthorized {
				c.t.Errorf("silent_server=%s: status=%d, expected 401", silent.Name, status)
			}
			c.Network.Heal()
			time.Sleep(20 * time.Second)
		}
	})
}
