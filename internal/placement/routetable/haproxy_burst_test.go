package routetable

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// A burst delays every handshake of a node, also those of the health checks.
func TestHAProxyServesRequestsWhileAllHandshakesAreSlow(t *testing.T) {
	t.Parallel()
	var isSlow atomic.Bool
	c := &mockCluster{}
	c.startNodes(t, 2, func(handler http.Handler) *httptest.Server {
		server := httptest.NewUnstartedServer(handler)
		server.Config.SetKeepAlivesEnabled(false)
		server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if isSlow.Load() {
				time.Sleep(1700 * time.Millisecond)
			}
			return nil, nil
		}}
		server.StartTLS()
		return server
	}, func(int, *http.Request) {})
	c.table.Store(&Table{Version: 1, Ranges: [][]string{c.names}})
	url := c.startHAProxy(t, "LOGVEC_PROXY_CA_FILE="+c.writeAuthority(t), "LOGVEC_PROXY_CERTIFICATE_NAME=example.com")
	c.waitUntilRouted(t, []string{recordsPath + "/add"}, "", func(path string) string { return (<-startRequest(t, http.MethodPost, url+path, 2)).body })
	isSlow.Store(true)
	// The second round starts when the checks have failed.
	for range 2 {
		responses := map[string]<-chan proxyResponse{}
		for _, path := range []string{recordsPath + "/add", recordsPath + "/query", "/api/v2/tenants"} {
			responses[path] = startRequest(t, http.MethodPost, url+path, 2)
		}
		for path, pending := range responses {
			if response := <-pending; response.status != http.StatusOK {
				t.Errorf("path=%s: response=%v, expected status 200", path, response)
			}
		}
	}
}

// Without a quorum no node is ready, and the owner may be one of the silent ones.
func TestHAProxyAvoidsASilentNodeWhileNoNodeIsReady(t *testing.T) {
	t.Parallel()
	var hasLostQuorum atomic.Bool
	var missedCheckCount atomic.Int64
	c := &mockCluster{}
	c.startNodes(t, 2, httptest.NewServer, func(index int, request *http.Request) {
		if hasLostQuorum.Load() && index == 0 {
			<-t.Context().Done()
		} else if hasLostQuorum.Load() && request.URL.Path == "/readyz" {
			missedCheckCount.Add(1)
			panic(http.ErrAbortHandler)
		}
	})
	c.table.Store(&Table{Version: 1, Ranges: [][]string{c.names}})
	url, paths := c.startHAProxy(t), []string{recordsPath + "/add", recordsPath + "/query"}
	findNode := func(path string) string {
		select {
		case response := <-startRequest(t, http.MethodPost, url+path, 2):
			return response.body
		case <-time.After(time.Second):
			return ""
		}
	}
	c.waitUntilRouted(t, paths, "", findNode)
	hasLostQuorum.Store(true)
	// By then, both backends that check readiness have marked the running node down.
	for deadline := time.Now().Add(time.Minute); missedCheckCount.Load() < 15 && time.Now().Before(deadline); {
		time.Sleep(10 * time.Millisecond)
	}
	c.waitUntilRouted(t, paths, c.names[0], findNode)
}
