package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"testing"

	"github.com/nerola/logvec/internal/platform/clock"
)

// TestReadsBesideExpiredWrites lets several clients add records with the expiry time 1 to one collection, during faults.
// No read may return any of them.
func TestReadsBesideExpiredWrites(t *testing.T) {
	const clientCount = 4
	runSeeds(t, 1, []string{"read beside expired writes"}, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 9))
		runCluster(t, random, totals, func(c *cluster) {
			shared := c.createRewritingClient(deriveRandom(random))
			ctx, cancel := context.WithTimeout(c.t.Context(), c.FaultPeriod)
			defer cancel()
			var clients sync.WaitGroup
			defer clients.Wait()
			for index := range clientCount {
				client := shared.forkClient()
				clients.Go(func() { client.addExpiredRecords(ctx, fmt.Sprint("client-", index)) })
			}
			c.injectFaults(ctx, deriveRandom(random))
		}, func(selected *scenario) { selected.timing = denseTiming })
	})
}

func (r *rewritingClient) addExpiredRecords(ctx context.Context, id string) {
	for clock.SleepFor(ctx, drawDuration(r.random, r.cluster.NetworkLatency+r.cluster.SyncLatency)) {
		_ = r.sendRequest(http.MethodPost, "add", createExpiringBody(id, 1e9), nil) // Requests may fail during faults.
		var answer struct{ IDs []string }
		if r.sendRequest(http.MethodPost, "get", jsonObject{}, &answer) != nil {
			continue
		}
		if r.cluster.counters.addCount("read beside expired writes", 1); len(answer.IDs) > 0 {
			r.cluster.reportViolation("a get returned the expired ids=%v", answer.IDs)
			return
		}
	}
}
