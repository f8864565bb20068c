package gateway

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
)

// fillRequestLimit makes the next request of tenant wait for admission.
func (s *testServer) fillRequestLimit(tenant string) {
	for {
		if _, err := s.gateway.scheduler.AdmitForwardedRequest(s.t.Context(), tenant); err != nil {
			break
		}
	}
	s.t.Cleanup(func() { time.Sleep(time.Second) }) // The gate's goroutine ends with its next cycle.
}

func TestQueueTimeoutHeaderBoundsTheWaitForAdmission(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("busy")
		sendRequest := func(headerValue string) testResponse {
			request := s.createRequest(owner.key, "POST", owner.collectionPath+"/get", strings.NewReader("{}"))
			request.Header.Set(queueTimeoutHeader, headerValue)
			return s.sendRequest(request)
		}
		sendRequest("50").requireContent(t, "idle node", http.StatusOK, "secret-busy")
		sendRequest("50ms").requireContent(t, "invalid value", http.StatusBadRequest, queueTimeoutHeader)
		s.fillRequestLimit(owner.name)
		startTime := time.Now()
		sendRequest("50").requireContent(t, "busy node", http.StatusTooManyRequests, "overloaded")
		if delay := time.Since(startTime); delay < 50*time.Millisecond || delay > 60*time.Millisecond {
			t.Errorf("delay=%v, expected 50 ms", delay)
		}
	})
}

func TestRequestHoldsNoBuffersWhileItWaitsForAdmission(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.fillRequestLimit("busy")
		e := s.gateway.acquireExchange()
		e.contexts = &requestContexts{}
		e.connection, e.reference = &connection{input: &requestInput{}}, collection.Reference{Tenant: "busy"}
		ctx, cancel := context.WithCancel(t.Context())
		result := make(chan error)
		go func() { result <- s.gateway.admitRequest(ctx, e) }()
		synctest.Wait()
		if e.exchangeBuffers != nil {
			t.Error("the waiting request holds buffers")
		}
		cancel()
		if err := <-result; err == nil || e.exchangeBuffers == nil {
			t.Errorf("error = %v, expected an error and buffers for its response", err)
		}
	})
}

func FuzzParseQueueTimeout(f *testing.F) {
	for _, value := range []string{"", "0", "-1", "50", "10001", "99999999999999999999"} {
		f.Add([]byte(value))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		timeout, err := parseQueueTimeout(value)
		if err == nil && len(value) > 0 && (timeout < time.Millisecond || timeout > 10*time.Second) {
			t.Errorf("value=%q gives timeout=%v", value, timeout)
		}
	})
}
