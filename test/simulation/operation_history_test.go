package simulation

import (
	"context"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/tools/history"
)

// Concurrent clients conflict on a few IDs, and everything that they saw must be linearizable.
var _ = registerOperation(operation{
	name: "history", percent: 60, effects: []string{"request of the history"},
	counters: []string{
		"checked operations", "outcome 503", "outcome 504", "feed page success",
		"deletion of collection success", "deletion of database success", "deletion of tenant success",
		"patch success", "expire success", "if_versions success", "if_versions 409", "commit success", "commit 409",
		"family fork success", "family swap success", "family restore success", "family keyed patch success",
	},
	start: func(c *cluster, random *rand.Rand) workload {
		// A history cannot return to an earlier instant, so each period has its own.
		var recorders []*history.Recorder
		auditLatest := func() error {
			ctx, cancel := context.WithTimeout(c.t.Context(), convergenceTimeout)
			defer cancel()
			return recorders[len(recorders)-1].Audit(ctx)
		}
		needsAudit := false
		return workload{
			sendRequests: func(ctx context.Context) {
				recorders, needsAudit = append(recorders, c.createRecorder(random)), !c.isLastPeriod()
				recorders[len(recorders)-1].Run(ctx)
			},
			settle: func() error {
				if !needsAudit {
					return nil
				}
				err := auditLatest()
				needsAudit = err != nil
				return err
			},
			audit: auditLatest,
			checkResult: func(t *testing.T) {
				for _, recorder := range recorders {
					checkHistory(t, recorder, c.counters)
				}
			},
		}
	},
})

// historyTransport counts the successful requests of a history.
type historyTransport struct{ deletionTransport }

func (t historyTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := t.deletionTransport.RoundTrip(request)
	if err == nil && response.StatusCode < http.StatusMultipleChoices {
		t.counters.addCount("request of the history", 1)
	}
	return response, err
}

func (c *cluster) createRecorder(random *rand.Rand) *history.Recorder {
	config := history.Config{
		Endpoints: c.listEndpoints(), Key: nodetest.AdminKey, Transport: historyTransport{deletionTransport{c}}, Seed: uint64(random.Uint32()),
		Dimension: 2, ClientCount: 6, CollectionCount: pickValue(random, 1, 3), ThinkTime: c.ThinkTime,
		RecreateInterval: pickValue(random, c.FaultPeriod/2, time.Minute), IsFinalized: true,
		RecycleAge: c.Policy.GetRecycleAge(), IdempotencyAge: c.getIdempotencyAge(), CursorAge: min(time.Hour, c.Policy.PurgeAge/2),
	}
	if config.RecreateInterval < c.FaultPeriod {
		config.TenantCount = pickValue(random, 1, 2)
	}
	return history.NewRecorder(config)
}

func checkHistory(t *testing.T, recorder *history.Recorder, totals *counters) {
	result := recorder.Check()
	for _, violation := range result.Violations {
		t.Errorf("violation: %s", violation)
	}
	totals.addCount("checked operations", result.CheckedCount)
	for prefix, counts := range map[string]map[string]int{
		"outcome ": result.Outcomes, "": result.ConditionalWrites, "feed page ": result.FeedPages,
		"family ": result.FamilySteps, "deletion of ": result.Deletions,
	} {
		for outcome, count := range counts {
			totals.addCount(prefix+outcome, count)
		}
	}
}
