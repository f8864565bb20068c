package routetable

import (
	"encoding/pem"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

const recordsPath = collectionsPath + "5c1d0f0e-8a4e-4c43-9a55-1f0f6f6a2b11"

// proxyResponse has status 0 after a broken connection.
type proxyResponse struct {
	status int
	body   string
}

func startRequest(t *testing.T, method, url string, bodyBytes int) <-chan proxyResponse {
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(strings.Repeat(" ", bodyBytes)))
	requireNoError(t, err)
	result := make(chan proxyResponse, 1)
	go func() {
		// On a reused connection, net/http would repeat a GET itself.
		client := http.Client{Timeout: 20 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
		response, err := client.Do(request)
		if err != nil {
			result <- proxyResponse{body: err.Error()}
			return
		}
		defer func() { _ = response.Body.Close() }()
		body, _ := io.ReadAll(response.Body)
		result <- proxyResponse{response.StatusCode, string(body)}
	}()
	return result
}

// startOwnerAndStandby routes everything to server-0, which calls interceptRequest, and otherwise to server-1.
func (c *mockCluster) startOwnerAndStandby(t *testing.T, interceptRequest func(*http.Request), environment ...string) (url string) {
	c.startNodes(t, 2, httptest.NewServer, func(index int, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if index == 0 {
			interceptRequest(request)
		}
	})
	c.table.Store(&Table{Version: 1, Ranges: [][]string{c.names}})
	url = c.startHAProxy(t, environment...)
	c.waitUntilRouted(t, []string{recordsPath + "/add", recordsPath + "/query"}, "", func(path string) string {
		return (<-startRequest(t, http.MethodPost, url+path, 2)).body
	})
	return url
}

func TestHAProxyRepeatsReadsAndNeverWrites(t *testing.T) {
	requests := []struct {
		method, path string
		bodyBytes    int
		isRead       bool
	}{
		{http.MethodPost, recordsPath + "/query", 36_000, true},
		{http.MethodPost, recordsPath + "/get", 2, true},
		{http.MethodGet, recordsPath + "/count", 0, true},
		{http.MethodPost, recordsPath + "/add", 2, false},
		{http.MethodPost, recordsPath + "/delete", 2, false},
		{http.MethodDelete, collectionsPath + "query", 0, false},
	}
	for _, fault := range []string{"pause", "crash"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			var receivedCount atomic.Int64
			resumed := make(chan struct{})
			resumeOwner := sync.OnceFunc(func() { close(resumed) })
			defer resumeOwner()
			url := new(mockCluster).startOwnerAndStandby(t, func(request *http.Request) {
				if request.URL.RawQuery == "crash" {
					panic(http.ErrAbortHandler)
				}
				if request.URL.RawQuery == "pause" || receivedCount.Load() >= int64(len(requests)) {
					receivedCount.Add(1)
					<-resumed
				}
			})
			var responses []<-chan proxyResponse
			for _, request := range requests {
				responses = append(responses, startRequest(t, request.method, url+request.path+"?"+fault, request.bodyBytes))
			}
			for index, request := range requests {
				expected := proxyResponse{http.StatusOK, "server-1"}
				if !request.isRead {
					resumeOwner()
					expected.body = "server-0"
				}
				actual := <-responses[index]
				if fault == "crash" && !request.isRead {
					if actual.status != 0 && actual.status != http.StatusBadGateway {
						t.Errorf("request=%v: response=%v, expected none or 502", request, actual)
					}
				} else if actual != expected {
					t.Errorf("request=%v: response=%v, expected %v", request, actual, expected)
				}
			}
		})
	}
}

func TestHAProxyWaitsForASlowReadOfAHealthyNode(t *testing.T) {
	t.Parallel()
	url := new(mockCluster).startOwnerAndStandby(t, sleepForQueryDuration)
	if response := <-startRequest(t, http.MethodPost, url+recordsPath+"/query?2s", 2); response.body != "server-0" {
		t.Errorf("response=%v, expected that of server-0", response)
	}
}

func sleepForQueryDuration(request *http.Request) {
	duration, _ := time.ParseDuration(request.URL.RawQuery)
	time.Sleep(duration)
}

func TestHAProxyQueuesABurstAndRefusesAStandingQueue(t *testing.T) {
	t.Parallel()
	const requestCount = 20
	var slowCount atomic.Int64
	// HAProxy 2.6 does not enforce a server's maxconn atomically, so concurrent threads can exceed it.
	c := &mockCluster{proxyThreadCount: 1}
	url := c.startOwnerAndStandby(t, func(request *http.Request) {
		if request.URL.RawQuery == "3s" {
			slowCount.Add(1)
		}
		sleepForQueryDuration(request)
	}, "LOGVEC_PROXY_NODE_CONNECTIONS=4")
	for duration, expectedCount := range map[string]int{"20ms": requestCount, "3s": 4} {
		var responses []<-chan proxyResponse
		for range requestCount {
			responses = append(responses, startRequest(t, http.MethodPost, url+recordsPath+"/add?"+duration, 2))
		}
		acceptedCount := 0
		for _, pending := range responses {
			response := <-pending
			if response.status == http.StatusOK {
				acceptedCount++
			} else if response.status != http.StatusServiceUnavailable || !strings.Contains(response.body, "not applied") {
				t.Errorf("response=%v, expected 200 or a refusal", response)
			}
		}
		if acceptedCount != expectedCount {
			t.Errorf("duration=%s: accepted_count=%d, expected %d", duration, acceptedCount, expectedCount)
		}
	}
	if slowCount.Load() != 4 {
		t.Errorf("the node received %d slow writes, expected only the 4 accepted ones", slowCount.Load())
	}
}

func TestHAProxySetsAQueueTimeoutOnlyAboveTheBurstLimit(t *testing.T) {
	t.Parallel()
	timeouts, released := make(chan string, 8), make(chan struct{})
	defer close(released)
	url := new(mockCluster).startOwnerAndStandby(t, func(request *http.Request) {
		if request.URL.RawQuery == "blocked" {
			timeouts <- request.Header.Get("X-Logvec-Queue-Timeout-Ms")
			<-released
		}
	}, "LOGVEC_PROXY_BURST_REQUESTS=4")
	var values []string
	for range cap(timeouts) {
		select {
		case response := <-startRequest(t, http.MethodPost, url+recordsPath+"/add?blocked", 2):
			t.Fatalf("response=%v, expected the owner to block the request", response)
		case value := <-timeouts:
			values = append(values, value)
		}
	}
	if values[0] != "" || values[5] != "50" {
		t.Errorf("timeouts=%q, expected none for the first request and 50 for the sixth", values)
	}
}

func TestHAProxyVerifiesTheCertificatesOfNodes(t *testing.T) {
	t.Parallel()
	c := &mockCluster{}
	c.startNodes(t, 3, httptest.NewTLSServer, func(int, *http.Request) {})
	paths := c.publishTable(1, 7)
	authorityPath := c.writeAuthority(t)

	url := c.startHAProxy(t, "LOGVEC_PROXY_CA_FILE="+authorityPath, "LOGVEC_PROXY_CERTIFICATE_NAME=example.com")
	c.waitUntilRouted(t, paths[:20], "", func(path string) string {
		return (<-startRequest(t, http.MethodPost, url+path, 2)).body
	})
	url = c.startHAProxy(t, "LOGVEC_PROXY_CA_FILE="+authorityPath, "LOGVEC_PROXY_CERTIFICATE_NAME=other.test")
	if response := <-startRequest(t, http.MethodPost, url+paths[1], 2); response.status != http.StatusServiceUnavailable {
		t.Errorf("response=%v from a node with another name's certificate, expected 503", response)
	}
}

func TestHAProxySendsTheCertificateNameAsTheSNI(t *testing.T) {
	t.Parallel()
	c := &mockCluster{}
	c.startNodes(t, 3, httptest.NewTLSServer, func(_ int, request *http.Request) {
		if request.Method == http.MethodPost && request.TLS.ServerName != "example.com" {
			t.Errorf("sni=%q host=%q, expected the certificate's name", request.TLS.ServerName, request.Host)
		}
	})
	paths := c.publishTable(1, 7)
	url := c.startHAProxy(t, "LOGVEC_PROXY_CA_FILE="+c.writeAuthority(t), "LOGVEC_PROXY_CERTIFICATE_NAME=example.com")
	c.waitUntilRouted(t, paths[:2], "", func(path string) string { return (<-startRequest(t, http.MethodPost, url+path, 2)).body })
}

// writeAuthority returns the path of a file with the nodes' certificate.
func (c *mockCluster) writeAuthority(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "ca.pem")
	certificate := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: c.servers[0].Certificate().Raw})
	requireNoError(t, os.WriteFile(path, certificate, 0o600))
	return path
}
