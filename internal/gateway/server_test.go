package gateway

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/gateway/payload"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/routetable"
)

func formatDocumentWrite(documentBytes int) string {
	return `{"ids":["a"],"embeddings":[[1]],"documents":["` + strings.Repeat("x", documentBytes) + `"]}`
}

func (s *testServer) dialServer() (net.Conn, *bufio.Reader) {
	socket, err := new(net.Dialer).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.Close() })
	return socket, bufio.NewReader(socket)
}

func requireStatus(t *testing.T, reader *bufio.Reader, expectedStatus int) {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	if body, _ := io.ReadAll(response.Body); response.StatusCode != expectedStatus {
		t.Fatalf("status=%d body=%s, expected %d", response.StatusCode, body, expectedStatus)
	}
}

func TestRefusedBodyIsNotReadAsARequest(t *testing.T) {
	socket, reader := startServer(t, Config{}).dialServer()
	body := strings.Repeat("GET /api/v1 HTTP/1.1\r\nHost: h\r\n\r\n", 1000)
	for _, methodAndPath := range []string{"POST /api/v2/tenants", "GET /api/v2/tenants"} {
		_, err := fmt.Fprintf(socket, "%s HTTP/1.1\r\nHost: h\r\nContent-Length: %d\r\n\r\n%sGET /healthz HTTP/1.1\r\nHost: h\r\n\r\n", methodAndPath, len(body), body)
		requireNoError(t, err)
		requireStatus(t, reader, 401)
		requireStatus(t, reader, 200)
	}
}

// Chroma's Python client sends the whole body before it reads.
func TestOversizedBodyReceivesItsError(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	socket, reader := s.dialServer()
	_, err := fmt.Fprintf(socket, "POST %s/add HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: %s\r\nContent-Length: %d\r\n\r\n", path, testAdminKey, payload.MaxBodyBytes+1)
	requireNoError(t, err)
	_, err = socket.Write(make([]byte, 16<<20))
	requireNoError(t, err)
	requireStatus(t, reader, 413)
}

func TestChunkedBodies(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	for _, testCase := range []struct{ documentBytes, status int }{{1, 200}, {16<<10 - len(formatDocumentWrite(0)), 200}, {3 << 20, 200}, {payload.MaxBodyBytes, 413}} {
		body := io.MultiReader(strings.NewReader(formatDocumentWrite(testCase.documentBytes)))
		s.sendRequest(s.createRequest(testAdminKey, "POST", path+"/upsert", body)).requireContent(t, "chunked upsert", testCase.status)
		if response := s.requireResponse(testAdminKey, "POST", path+"/get", "{}", 200); testCase.status == 200 && strings.Count(response.body, "x") != testCase.documentBytes {
			t.Errorf("document_bytes=%d did not round-trip", testCase.documentBytes)
		}
	}
}

func TestMalformedHTTPIsRejected(t *testing.T) {
	s := startServer(t, Config{})
	for text, expectedStatus := range map[string]int{
		"NONSENSE\r\n\r\n": 400,
		"GET /api/v2/tenants/%zz HTTP/1.1\r\nHost: h\r\n\r\n":                                                                                  400,
		"GET / HTTP/1.1\r\nHost: h\r\nX: " + strings.Repeat("x", connectionBufferBytes) + "\r\n\r\n":                                           431,
		"POST /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + testAdminKey + "\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n":         400,
		"POST /api/v2/tenants/default_tenant/keys HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + testAdminKey + "\r\n\r\n":                         200,
		"POST /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + testAdminKey + "\r\nContent-Length: 2\r\nContent-Length: 3\r\n\r\n{}": 400,
	} {
		socket, reader := s.dialServer()
		_, err := io.WriteString(socket, text)
		requireNoError(t, err)
		requireStatus(t, reader, expectedStatus)
	}
}

func TestTLS(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	s := startServerOn(t, Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}},
		listenOnLoopback(t), certificateSource.Client().Transport.(*http.Transport))
	if response := s.sendText("", "GET", "/healthz", ""); response.status != 400 || !strings.Contains(response.body, "use https://") {
		t.Errorf("plain HTTP received status=%d body=%s", response.status, response.body)
	}
	s.baseURL = strings.Replace(s.baseURL, "http", "https", 1)
	s.requireResponse(testAdminKey, "POST", s.createCollection(defaultDatabasePath)+"/add", formatDocumentWrite(100_000), 201)
}

func TestIdleConnectionOutlivesClientKeepAlive(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		s.requireResponse("", "GET", "/healthz", "", 200)
		for _, expectedCount := range []int{1, 0} {
			time.Sleep(61 * time.Second)
			if count := len(s.gateway.server.connectionSlots); count != expectedCount {
				t.Errorf("connection_count=%d, expected %d", count, expectedCount)
			}
		}
	})
}

// A client may send a valid request on a pooled connection just as it times out. It retries a 408, but not a 400.
func TestHeaderTimeoutIsNotAMalformedRequest(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		for _, prefix := range []string{"", "GET /healthz HTTP/1.1\r\n"} {
			socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", "gateway:80")
			requireNoError(t, err)
			_, err = io.WriteString(socket, prefix)
			requireNoError(t, err)
			requireStatus(t, bufio.NewReader(socket), http.StatusRequestTimeout)
			requireNoError(t, socket.Close())
		}
	})
}

// startSlowWrite sends a write whose append takes duration.
func (s *testServer) startSlowWrite(owner testTenant, body string, duration time.Duration) <-chan testResponse {
	var isDelayed atomic.Bool
	s.interceptAppends(func(_ context.Context, execute func() ([]byte, error)) ([]byte, error) {
		if !isDelayed.Swap(true) {
			time.Sleep(duration)
		}
		return execute()
	})
	responses := make(chan testResponse, 1)
	go func() { responses <- s.sendText(owner.key, "POST", owner.collectionPath+"/upsert", body) }()
	synctest.Wait()
	return responses
}

func TestShutdownFinishesRequestsInProgress(t *testing.T) {
	var isReady atomic.Bool
	runInVirtualTime(t, Config{IsReady: isReady.Load}, func(t *testing.T, s *testServer) {
		s.requireResponse("", "GET", "/readyz", "", 503)
		isReady.Store(true)
		responses := s.startSlowWrite(s.createTenant("owner"), formatDocumentWrite(1), 3*time.Second)
		s.requireResponse("", "GET", apiPath+"/healthcheck", "", 200) // This leaves a second connection idle.
		startTime := time.Now()
		requireNoError(t, s.gateway.Shutdown(t.Context()))
		if duration := time.Since(startTime); duration != 3*time.Second {
			t.Errorf("shutdown took %v, expected the 3s of the write", duration)
		}
		(<-responses).requireContent(t, "write during shutdown", 200)
	})
}

func TestShutdownTimeoutClosesConnections(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		responses := s.startSlowWrite(s.createTenant("owner"), formatDocumentWrite(1), 3*time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if err := s.gateway.Shutdown(ctx); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("err=%v, expected DeadlineExceeded", err)
		}
		(<-responses).requireContent(t, "interrupted write", 0)
	})
}

func FuzzMatchRoute(f *testing.F) {
	for _, seed := range []string{defaultDatabasePath + "/collections/by-id/x", apiPath + "/tenants/%2F/", "", "//", "/api/v1/%zz", strings.Repeat("/a", 20)} {
		f.Add("GET", seed, "limit=1&offset=x")
	}
	g := &Gateway{}
	g.metrics = newMetrics(g)
	g.routes = g.createRoutes()
	f.Fuzz(func(t *testing.T, method, path, rawQuery string) {
		e := &exchange{request: request{method: method, path: path, rawQuery: rawQuery}}
		if _, err := g.matchRoute(e); (err == nil) != (e.route != nil) {
			t.Fatalf("path=%q: route=%v err=%v", path, e.route, err)
		}
		if offset, limit, _ := e.parsePage(); offset < 0 || limit < -1 {
			t.Fatalf("query=%q: offset=%d limit=%d", rawQuery, offset, limit)
		}
	})
}

// Each response must end exactly where the next one starts.
func TestPipelinedRequestsKeepTheirFraming(t *testing.T) {
	placementMap := &placement.Map{}
	placementMap.Version, placementMap.Ranges = 7, make([]placement.Range, 1)
	s := startServer(t, Config{GetMap: func() *placement.Map { return placementMap }})
	const fields, create = "Host: h\r\nX-Chroma-Token: " + testAdminKey + "\r\n", "POST /api/v2/tenants HTTP/1.1\r\n"
	testCases := []struct {
		text   string
		status int
	}{
		{"HEAD /healthz HTTP/1.1\r\n" + fields + "\r\n", 200},
		{"GET " + routetable.Path + "?version=7 HTTP/1.1\r\n" + fields + "\r\n", 204},
		{create + fields + "Content-Length: 14\r\n\r\n" + `{"name":"one"}`, 200},
		{create + fields + "Transfer-Encoding: chunked\r\n\r\n8\r\n{\"name\":\r\n6\r\n\"two\"}\r\n0\r\nX-Checksum: 1\r\n\r\n", 200},
		{"GET http://h/api/v2/tenants/two HTTP/1.1\r\n" + fields + "\r\n", 200},
		{"GET /healthz HTTP/1.0\r\nConnection: keep-alive\r\n\r\n", 200},
		{"GET /healthz HTTP/1.0\r\n\r\n", 200},
	}
	var requests strings.Builder
	for _, testCase := range testCases {
		requests.WriteString(testCase.text)
	}
	socket, reader := s.dialServer()
	requireNoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	_, err := io.WriteString(socket, requests.String())
	requireNoError(t, err)
	for index, testCase := range testCases {
		response, err := http.ReadResponse(reader, &http.Request{Method: strings.Fields(testCase.text)[0]})
		requireNoError(t, err)
		_, err = io.ReadAll(response.Body)
		requireNoError(t, errors.Join(err, response.Body.Close()))
		if response.StatusCode != testCase.status || response.Close != (index == len(testCases)-1) {
			t.Fatalf("request=%q: status=%d close=%t, expected status %d", testCase.text, response.StatusCode, response.Close, testCase.status)
		}
	}
	if rest, err := io.ReadAll(reader); err != nil || len(rest) > 0 {
		t.Errorf("rest=%q err=%v, expected the end of the connection", rest, err)
	}
}

func TestTruncatedBodyIsNotApplied(t *testing.T) {
	s := startServer(t, Config{})
	const body = `{"name":"one"}`
	for _, rest := range []string{
		"Content-Length: 15\r\n\r\n" + body, "Transfer-Encoding: chunked\r\n\r\nf\r\n" + body,
		"Transfer-Encoding: chunked\r\n\r\ne\r\n" + body + "\r\n", "Transfer-Encoding: chunked\r\n\r\ne\r\n" + body + "\r\n0\r\n",
	} {
		socket, reader := s.dialServer()
		_, err := io.WriteString(socket, "POST /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: "+testAdminKey+"\r\n"+rest)
		requireNoError(t, errors.Join(err, socket.(*net.TCPConn).CloseWrite()))
		requireStatus(t, reader, http.StatusBadRequest)
	}
	s.requireResponse(testAdminKey, "GET", apiPath+"/tenants/one", "", 404)
}
