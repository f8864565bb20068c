package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// Several clients add records with a past expiry time to one collection, as fast as they can. No read may return any of them.
var _ = registerOperation(operation{
	name: "expired-write", percent: 12, effects: []string{"read beside expired writes"},
	start: func(c *cluster, random *rand.Rand) workload {
		const clientCount = 4
		shared := c.createRewritingClient(random, "expired-writes")
		return workload{injectFaults: func(ctx context.Context) {
			clock.SleepFor(ctx, time.Duration(random.Float64()*float64(c.FaultPeriod-denseTiming.FaultPeriod)))
			ctx, cancel := context.WithTimeout(ctx, denseTiming.FaultPeriod)
			defer cancel()
			var clients sync.WaitGroup
			defer clients.Wait()
			for index := range clientCount {
				client := shared.forkClient()
				clients.Go(func() { client.addExpiredRecords(ctx, fmt.Sprint("client-", index)) })
			}
		}}
	},
})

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
