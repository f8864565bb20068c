package chaos

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// isolatedTenant has one collection, whose only record has the tenant's name as its ID.
type isolatedTenant struct{ name, key, collectionsPath, collectionID string }

func (c *cluster) createIsolatedTenant(name string) isolatedTenant {
	api, tenantPath := c.getAPI(c.queryNodes[0]), "/tenants/"+name
	collectionsPath := tenantPath + "/databases/main/collections"
	var key, created struct{ ID, Key string }
	api.RequireSuccess(c.t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
	api.RequireSuccess(c.t, http.MethodPost, tenantPath+"/databases", nodetest.Object{"name": "main"}, nil)
	api.RequireSuccess(c.t, http.MethodPost, tenantPath+"/keys", nodetest.Object{}, &key)
	api.RequireSuccess(c.t, http.MethodPost, collectionsPath, nodetest.Object{"name": "private"}, &created)
	_, err := sendWrite(api, collectionsPath+"/"+created.ID, name, 1)
	requireNoError(c.t, err)
	return isolatedTenant{name, key.Key, collectionsPath, created.ID}
}

// checkTenantIsolation addresses the collection of owner with the key of other until ctx ends, through both tenants'
// paths. No such request may succeed, and owner must always read its record.
func (c *cluster) checkTenantIsolation(ctx context.Context, apis []nodetest.API, owner, other isolatedTenant) {
	random, refusedCount := rand.New(rand.NewPCG(*seedFlag, 2)), 0
	requests := map[string]nodetest.Object{
		"/get": {}, "/query": {"query_embeddings": [][]int{{0, 0}}},
		"/delete": {"ids": []string{owner.name}}, "/upsert": {"ids": []string{other.name}, "embeddings": [][]int{{0, 0}}},
	}
	for clock.SleepFor(ctx, pollInterval) {
		api := apis[random.IntN(len(apis))]
		api.Key = other.key
		for route, body := range requests {
			path := []string{owner.collectionsPath, other.collectionsPath}[random.IntN(2)] + "/" + owner.collectionID + route
			if status, _ := api.SendRequest(ctx, http.MethodPost, path, body, nil); status == http.StatusForbidden || status == http.StatusNotFound {
				refusedCount++
			} else if !isUnavailable(status) {
				c.t.Errorf("path=%s with another tenant's key has status=%d", path, status)
			}
		}
		var answer struct{ IDs []string }
		api.Key = owner.key
		status, _ := api.SendRequest(ctx, http.MethodPost, owner.collectionsPath+"/"+owner.collectionID+"/get", nodetest.Object{}, &answer)
		if !isUnavailable(status) && !slices.Equal(answer.IDs, []string{owner.name}) {
			c.t.Errorf("tenant=%s read status=%d and ids=%v, expected only its own record", owner.name, status, answer.IDs)
		}
	}
	c.logEvent("refused_foreign_requests=%d", refusedCount)
}

// isUnavailable reports whether a fault may cause status. It is 0 without a response.
func isUnavailable(status int) bool {
	return slices.Contains([]int{0, http.StatusTooManyRequests, http.StatusServiceUnavailable, http.StatusGatewayTimeout}, status)
}
