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

// IDs are written again after their expiry. Seeds with wrong clocks omit that.
var _ = registerOperation(operation{
	name: "expired-id", percent: 40, effects: []string{"rewritten expired ID"},
	start: func(c *cluster, random *rand.Rand) workload {
		if c.HasWrongClocks {
			return workload{}
		}
		return workload{sendRequests: c.createRewritingClient(random, "rewriting").sendRequests}
	},
})

// rewritingClient gives each new ID a time from 12 s in the past to 2 s in the future, and writes the ID again once that
// record must be absent. It needs right clocks.
type rewritingClient struct {
	*modelClient
	roundCount int
}

func (r *rewritingClient) sendRequests(ctx context.Context) {
	for clock.SleepFor(ctx, drawDuration(r.random, r.cluster.ThinkTime)) {
		r.runRound(ctx)
	}
}

func createExpiringBody(id string, unixSeconds any) jsonObject {
	return jsonObject{"ids": []string{id}, "embeddings": [][]int{{1}}, "metadatas": []jsonObject{{expiryKey: unixSeconds}}}
}

// forkClient returns a client for a concurrent request.
func (r *rewritingClient) forkClient() *rewritingClient {
	return &rewritingClient{modelClient: &modelClient{cluster: r.cluster, random: deriveRandom(r.random), path: r.path}}
}

// runRound does not wait for the first write if its time is already over the tolerance. Either order has the same result.
func (r *rewritingClient) runRound(ctx context.Context) {
	r.roundCount++
	id, expiryTime := fmt.Sprint(r.roundCount), time.Now().Add(2*time.Second-drawDuration(r.random, 14*time.Second))
	if r.random.IntN(4) == 0 {
		expiryTime = time.Now().Add(drawDuration(r.random, 2*time.Second))
	}
	var requests sync.WaitGroup
	writer, reader := r.forkClient(), r.forkClient()
	// The outcome is irrelevant: an add of an expired record has no effect, however late it is applied.
	requests.Go(func() {
		_ = writer.sendRequest(http.MethodPost, "add", createExpiringBody(id, encodeExpiryTime(expiryTime)), nil)
	})
	defer requests.Wait()
	if !clock.SleepFor(ctx, max(time.Until(expiryTime.Add(expiryTolerance)), 0)+drawDuration(r.random, 2*time.Millisecond)) {
		return
	}
	if r.random.IntN(2) == 0 {
		requests.Go(func() { _, _ = reader.readPermanentRecord(id) })
	}
	route, body := pickValue(r.random, "add", "upsert", "update"), jsonObject{"ids": []string{id}, "embeddings": [][]int{{2}}}
	if route == "update" {
		body = createExpiringBody(id, nil)
	}
	if r.sendRequest(http.MethodPost, route, body, nil) != nil {
		return
	}
	requests.Wait()
	if isPresent, err := r.readPermanentRecord(id); err == nil && isPresent != (route != "update") {
		r.cluster.reportViolation("record id=%s with expiry_time=%v has is_present=%t after a later %s", id, expiryTime, isPresent, route)
	} else if err == nil {
		r.cluster.counters.addCount("rewritten expired ID", 1)
	}
}

// readPermanentRecord reports a violation if the record has an expiry time.
func (r *rewritingClient) readPermanentRecord(id string) (isPresent bool, _ error) {
	var answer struct{ Metadatas []jsonObject }
	err := r.sendRequest(http.MethodPost, "get", jsonObject{"ids": []string{id}}, &answer)
	if err == nil && len(answer.Metadatas) > 0 && answer.Metadatas[0][expiryKey] != nil {
		r.cluster.reportViolation("the expired record id=%s was returned with metadata=%v", id, answer.Metadatas[0])
	}
	return len(answer.Metadatas) > 0, err
}

func (c *cluster) createRewritingClient(random *rand.Rand, name string) *rewritingClient {
	return &rewritingClient{modelClient: c.createModelClient(random, name, 0)}
}
