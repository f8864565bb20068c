package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

// unavailabilityLimit is the promise of docs/guide/guarantees.md.
const unavailabilityLimit = 2 * time.Second

// TestFailoverOnVirtualTime is TestFailoverTime of test/chaos without a dependence on the machine's load. It kills or
// isolates one log node and one query node in turn.
func TestFailoverOnVirtualTime(t *testing.T) {
	runSeeds(t, 1, []string{"kill during probes", "isolation during probes", "successful probe"}, func(t *testing.T, seed uint64, totals *counters) {
		random := rand.New(rand.NewPCG(seed, 8))
		runCluster(t, random, totals, func(c *cluster) {
			var paths []string
			for index := range 3 {
				paths = append(paths, c.getAPI(random).GetOrCreateCollection(c.t, fmt.Sprint("probed-", index)))
			}
			for _, role := range []membership.Role{membership.RoleLog, membership.RoleQuery} {
				c.waitUntil(c.checkReadiness)
				c.waitUntil(c.checkReplication)
				c.probeDuringFault(random, paths, pickValue(random, c.listHosts(role)...))
			}
		}, func(selected *scenario) {
			// The promise excludes overload.
			selected.WALBytes, selected.QueryMemoryBytes, selected.ReplacementDelay = 8<<20, 64<<20, time.Hour
			selected.Policy.MaxBacklogRecords, selected.Policy.CompactionRate = 100_000, 0
		})
	})
}

// probeDuringFault sends no request to target, whose clients must choose another node.
func (c *cluster) probeDuringFault(random *rand.Rand, paths []string, target *host) {
	const faultDuration = 2 * unavailabilityLimit
	c.transport.CloseIdleConnections() // A crashed process never answers on its connections.
	gateways := slices.DeleteFunc(c.listHosts(membership.RoleQuery), func(h *host) bool { return h == target })
	ctx, stopProbes := context.WithCancel(c.t.Context())
	var probes sync.WaitGroup
	for _, path := range paths {
		for route, body := range map[string]jsonObject{
			"/upsert": {"ids": []string{"probe"}, "embeddings": [][]int{{1}}},
			"/query":  {"query_embeddings": [][]int{{1}}, "n_results": 1},
		} {
			endpoint := "http://" + pickValue(random, gateways...).name
			probes.Go(func() { c.sendProbes(ctx, endpoint, path+route, body) })
		}
	}
	time.Sleep(time.Second + drawDuration(random, time.Second))
	if random.IntN(2) == 0 {
		c.recordEvent("kill during probes", "node", target)
		target.stopProcess(outage{isKill: true, duration: faultDuration})
		time.Sleep(faultDuration)
	} else {
		isolation := &fault{injector: &injector{cluster: c}, ctx: ctx, name: "isolation during probes", duration: faultDuration / 2}
		isolation.blockPairs([]*host{target}, slices.DeleteFunc(c.listHosts(""), func(h *host) bool { return h == target }), true)
	}
	c.waitUntil(c.checkReadiness)
	time.Sleep(unavailabilityLimit)
	stopProbes()
	probes.Wait()
}

func (c *cluster) sendProbes(ctx context.Context, endpoint, path string, body jsonObject) {
	api := c.getAPI(c.noise)
	api.Endpoint = endpoint
	for clock.SleepFor(ctx, 100*time.Millisecond) {
		startTime := time.Now()
		_, err := api.SendRequest(context.Background(), http.MethodPost, path, body, nil)
		if latency := time.Since(startTime); err != nil || latency > unavailabilityLimit {
			c.reportViolation("path=%s on endpoint=%s has latency=%s and error=%v", path, endpoint, latency, err)
			return
		}
		c.counters.addCount("successful probe", 1)
		if time.Since(startTime) > unavailabilityLimit/2 {
			c.counters.addCount("probe above half of the limit", 1)
		}
	}
}
