package chaos

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// TestExternalCluster runs the clients that `logvec check` lacks against a running test cluster, while the caller injects
// faults: large writes, searches with distances and recall, deletes with a limit, and requests with another tenant's key.
func TestExternalCluster(t *testing.T) {
	if *endpointsFlag == "" {
		t.Skip("set -chaos.endpoints and LOGVEC_ADMIN_KEY")
	}
	c := &cluster{t: t, adminKey: os.Getenv("LOGVEC_ADMIN_KEY"), httpClient: &http.Client{Transport: &http.Transport{}, Timeout: 30 * time.Second}}
	var apis []nodetest.API
	for endpoint := range strings.SplitSeq(*endpointsFlag, ",") {
		queryNode := &node{externalEndpoint: endpoint}
		c.queryNodes, apis = append(c.queryNodes, queryNode), append(apis, c.getAPI(queryNode))
	}
	owner, other := c.createIsolatedTenant(fmt.Sprint("owner-", *seedFlag)), c.createIsolatedTenant(fmt.Sprint("other-", *seedFlag))
	limitedPath := apis[0].GetOrCreateCollection(t, fmt.Sprint("limited-", *seedFlag))
	ctx, cancel := context.WithTimeout(t.Context(), *durationFlag)
	defer cancel()
	largeWrites := c.startSnapshotLoad(true)
	var clients sync.WaitGroup
	clients.Go(func() { c.checkTenantIsolation(ctx, apis, owner, other) })
	clients.Go(func() { c.checkLimitedDeletes(ctx, apis, limitedPath) })
	clients.Wait()
	largeWrites.stopClients()
	largeWrites.auditCollections()
}
