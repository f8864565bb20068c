package gateway

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
)

// holdMemory makes requests of owner hold sizeBytes, up to half of the node's memory.
func (s *testServer) holdMemory(owner testTenant, sizeBytes int) (release func()) {
	var requests [2]*overload.Request
	for index := range requests {
		var err error
		requests[index], err = s.gateway.scheduler.AdmitRequest(s.t.Context(), owner.name)
		requireNoError(s.t, err)
		requireNoError(s.t, requests[index].ReserveMemory(s.t.Context(), sizeBytes/len(requests)))
	}
	return func() {
		for _, request := range requests {
			request.Close()
		}
	}
}

func TestOverloadedNodeRefusesOnlyTheTenantAboveItsShare(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		flooding, other := s.createTenant("flooding"), s.createTenant("other")
		var last *overload.Request
		for {
			request, err := s.gateway.scheduler.AdmitRequest(t.Context(), flooding.name)
			if err != nil {
				break
			}
			last = request
		}
		const write = `{"ids":["new"],"documents":["text"]}`
		for _, route := range []string{"/update", "/query"} {
			// The body is not parsed, so it need not fit the route.
			response := s.requireResponse(flooding.key, "POST", flooding.collectionPath+route, write, http.StatusTooManyRequests, "overloaded")
			if response.header.Get("Retry-After") == "" {
				t.Errorf("route=%s: 429 without Retry-After", route)
			}
		}
		s.requireResponse(other.key, "POST", other.collectionPath+"/update", write, http.StatusOK)
		last.Close()
		for range 3 {
			s.requireResponse(flooding.key, "POST", flooding.collectionPath+"/update", write, http.StatusOK)
		}
	})
}

func TestMemoryBudgetLimitsOneTenant(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		busy, other := s.createTenant("busy"), s.createTenant("other")
		release := s.holdMemory(busy, 512<<20)
		s.requireResponse(busy.key, "POST", busy.collectionPath+"/upsert", formatDocumentWrite(1), 429, "bytes in flight")
		s.requireResponse(other.key, "POST", other.collectionPath+"/upsert", formatDocumentWrite(2<<20), 200)
		startTime := time.Now()
		time.AfterFunc(3*time.Second, release)
		s.requireResponse(busy.key, "POST", busy.collectionPath+"/upsert", formatDocumentWrite(2<<20), 200)
		if duration := time.Since(startTime); duration < 3*time.Second {
			t.Errorf("the write waited %v, expected until the memory was released", duration)
		}
	})
}

func TestDecodedIDsAreReservedBeforeTheyAreParsed(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		busy, other := s.createTenant("busy"), s.createTenant("other")
		defer s.holdMemory(busy, 500<<20)()
		body := `{"ids":[` + strings.Repeat(`"a",`, 99_999) + `"a"]}`
		s.requireResponse(busy.key, "POST", busy.collectionPath+"/get", body, 429, "bytes in flight")
		s.requireResponse(busy.key, "POST", busy.collectionPath+"/get", `{"ids":["a"]}`, 200)
		s.requireResponse(other.key, "POST", other.collectionPath+"/get", body, 200)
	})
}

func TestPooledExchangeKeepsNoLargeBuffer(t *testing.T) {
	g := &Gateway{}
	e := g.acquireExchange()
	e.requestBody, e.responseBody = make([]byte, 900<<10), make([]byte, 900<<10)
	g.finishProcessing(e)
	pooled := e.exchangeBuffers
	g.releaseExchange(e)
	if cap(pooled.requestBody)+cap(pooled.responseBody) > maxOwnedBytes {
		t.Errorf("request_capacity=%d response_capacity=%d, which the next request would hold while it waits",
			cap(pooled.requestBody), cap(pooled.responseBody))
	}
}
