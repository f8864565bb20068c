package isolation

import (
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestOnlyLongWorkWaitsForItsTenantsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		if f.requireNeighborIsServed(); f.sumMetric(workMetric) != 0 {
			t.Errorf("small requests have %s=%v, expected 0", workMetric, f.sumMetric(workMetric))
		}
		f.addRecords(2000, strings.Repeat("text ", 400))
		operands, vectors := make([]int, 20_000), make([][]int, 1000)
		for index := range operands {
			operands[index], vectors[index%len(vectors)] = -index, []int{index, 1}
		}
		// On virtual time, the metric grows by one quantum for each yield.
		const quantumSeconds, minYieldCount = 250e-6, 2
		for name, request := range map[string]object{
			"contains": {"query_embeddings": vectors[:1], "where_document": object{"$contains": "absent"}},
			"in":       {"query_embeddings": vectors[:1], "where": object{"user": object{"$in": operands}}},
			"vectors":  {"query_embeddings": vectors, "include": []string{}},
			"results":  {"query_embeddings": vectors[:1], "n_results": 2000},
		} {
			initialWork := f.sumMetric(workMetric)
			f.GetAPI(0).RequireSuccess(t, http.MethodPost, f.path+"/query", request, nil)
			if yieldCount := (f.sumMetric(workMetric) - initialWork) / quantumSeconds; yieldCount < minYieldCount-0.5 {
				t.Errorf("%s: yield_count=%.0f, expected at least %d", name, yieldCount, minYieldCount)
			}
		}
	})
}

// One document alone takes this pattern far longer than the request timeout.
func TestRegexStopsAtTheDeadlineWithAClearRefusal(t *testing.T) {
	f := startFixture(t)
	f.addRecords(1, strings.Repeat("e", 4<<20))
	f.setRequestTimeout(4 * time.Second)
	var requests sync.WaitGroup
	for index := range 32 {
		requests.Go(func() {
			_, err := f.GetAPI(index%2).SendRequest(t.Context(), http.MethodPost, f.path+"/get", object{"where_document": object{"$regex": `e.{0,1000}\d{4}`}}, nil)
			if err == nil || !strings.Contains(err.Error(), "deadline") {
				t.Errorf("error = %v, expected a refusal that names the deadline", err)
			}
		})
	}
	nodetest.WaitUntil(t, "computations wait for their turn", func() bool { return f.sumMetric(waitingMetric) >= 16 })
	f.requireNeighborIsServed()
	requests.Wait()
	finalWork := f.sumMetric(workMetric)
	time.Sleep(time.Second)
	if lateWork := f.sumMetric(workMetric) - finalWork; lateWork > 0.5 || f.sumMetric(waitingMetric) > 0 {
		t.Errorf("after the responses: cpu_seconds=%v, waiting_count=%v", lateWork, f.sumMetric(waitingMetric))
	}
}

func TestFoldOfASmallUpdateIsChargedToItsTenant(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFixture(t)
		f.addRecords(4, strings.Repeat("x", 1<<20))
		initialWork := f.sumMetric(workMetric)
		f.GetAPI(0).RequireSuccess(t, http.MethodPost, f.path+"/update", object{"ids": []string{"0", "1"}, "metadatas": []object{{"k": 1}, {"k": 2}}}, nil)
		if f.GetAPI(0).RequireSuccess(t, http.MethodGet, f.path+"/count", nil, nil); f.sumMetric(workMetric) == initialWork {
			t.Error("the fold of two large rows took no turn")
		}
	})
}
