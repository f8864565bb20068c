package bench

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/valyala/fasthttp"
)

// The first request makes its node silent, as a partition does: neither it nor a later health check gets an answer.
func TestFailedHealthCheckRepeatsAReadOnAnotherEndpoint(t *testing.T) {
	var silentHost atomic.Pointer[string]
	var readCount atomic.Int32
	handler := http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/readyz" {
			readCount.Add(1)
			silentHost.CompareAndSwap(nil, &request.Host)
		}
		if host := silentHost.Load(); host != nil && *host == request.Host {
			<-request.Context().Done()
		}
	})
	var urls []string
	for range 2 {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	client, err := newAPIClient(urls, true)
	if err != nil {
		t.Fatal(err)
	}
	defer client.closeConnections()
	for _, endpoint := range client.endpoints {
		policy := readHealthPolicy
		// A false positive on a busy machine would end the repetition too.
		policy.fallCount = 3
		go endpoint.reads.runHealthChecks(t.Context(), endpoint.origin, policy)
	}

	request := &apiRequest{path: "/count", isRepeatable: true, isRead: true, endpointIndex: -1}
	if err := client.sendRequest(request, &fasthttp.Response{}); err != nil || readCount.Load() != 2 {
		t.Fatalf("error=%v after read_count=%d, expected success after 2", err, readCount.Load())
	}
	if silent := client.endpoints[1-request.endpointIndex]; !silent.reads.isDown.Load() || silent.writes.isDown.Load() {
		t.Errorf("reads_are_down=%t writes_are_down=%t, expected only the reads", silent.reads.isDown.Load(), silent.writes.isDown.Load())
	}
}
