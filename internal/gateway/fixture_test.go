package gateway

import (
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/query"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard"
	"github.com/nerola/logvec/internal/state/shard/shardclient"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/state/usage"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	testAdminKey        = "test-admin-key"
	defaultDatabasePath = apiPath + "/tenants/default_tenant/databases/default_database"
)

// testServer is a Gateway over in-memory services.
type testServer struct {
	t       testing.TB
	gateway *Gateway
	log     *statemachinetest.Cluster
	client  *http.Client
	baseURL string
}

type testResponse struct {
	status int
	header http.Header
	body   string
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

func startServer(t testing.TB, config Config) *testServer {
	return startServerOn(t, config, listenOnLoopback(t), &http.Transport{})
}

func startServerOn(t testing.TB, config Config, listener net.Listener, transport *http.Transport) *testServer {
	return startServerAtVersion(t, version.Binary, config, listener, transport)
}

func startServerAtVersion(t testing.TB, active version.Version, config Config, listener net.Listener, transport *http.Transport) *testServer {
	log := statemachinetest.NewClusterAtVersion(active, 2, shard.NewService(shard.Config{}),
		catalog.NewService(time.Hour), catalog.NewTenantService(time.Hour), usage.NewService())
	blobs, err := blobcache.Open(blobcache.Config{Store: objectstore.NewMemory()})
	requireNoError(t, err)
	config.AdminKey, config.Shards, config.Catalog = testAdminKey, shardclient.NewClient(log), catalog.NewClient(log)
	config.Tenants = tenant.NewClient(tenant.Config{Client: log, GetStoredBytes: config.Catalog.GetStoredBytes})
	config.Usage = usage.NewMeter(log)
	config.Queries = query.NewService(query.Config{Shards: config.Shards, Blobs: blobs})
	if config.Logger == nil {
		config.Logger = slog.New(slog.DiscardHandler)
	}
	gateway, err := New(config)
	requireNoError(t, err)
	served := make(chan error)
	go func() { served <- gateway.Serve(listener) }()
	t.Cleanup(func() {
		transport.CloseIdleConnections()
		requireNoError(t, gateway.Shutdown(context.Background()))
		requireNoError(t, <-served)
		config.Queries.Close()
		config.Tenants.Close()
		requireNoError(t, blobs.Close())
		log.Close()
		if usedBytes := gateway.scheduler.GetReservedBytes(); usedBytes != 0 {
			t.Errorf("in_flight_bytes=%d after shutdown, expected 0", usedBytes)
		}
	})
	return &testServer{t: t, gateway: gateway, log: log, client: &http.Client{Transport: transport}, baseURL: "http://" + listener.Addr().String()}
}

func (s *testServer) createRequest(key, method, path string, body io.Reader) *http.Request {
	request, err := http.NewRequestWithContext(s.t.Context(), method, s.baseURL+path, body)
	requireNoError(s.t, err)
	request.Header.Set("X-Chroma-Token", key)
	return request
}

// sendRequest reports a transport error as status 0.
func (s *testServer) sendRequest(request *http.Request) testResponse {
	s.t.Helper()
	response, err := s.client.Do(request)
	if err != nil {
		return testResponse{body: err.Error()}
	}
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	if err != nil || !json.Valid(body) || response.Header.Get("Chroma-Trace-Id") == "" {
		s.t.Errorf("%s %s: expected JSON and a trace ID, got body=%.200q header=%v err=%v", request.Method, request.URL, body, response.Header, err)
	}
	return testResponse{status: response.StatusCode, header: response.Header, body: string(body)}
}

func (s *testServer) sendText(key, method, path, body string) testResponse {
	s.t.Helper()
	return s.sendRequest(s.createRequest(key, method, path, strings.NewReader(body)))
}

// requireResponse checks the status, and that the body contains each of expectedParts.
func (s *testServer) requireResponse(key, method, path, body string, expectedStatus int, expectedParts ...string) testResponse {
	s.t.Helper()
	response := s.sendText(key, method, path, body)
	response.requireContent(s.t, method+" "+path, expectedStatus, expectedParts...)
	return response
}

func (r testResponse) requireContent(t testing.TB, description string, expectedStatus int, expectedParts ...string) {
	t.Helper()
	isExpected := r.status == expectedStatus
	for _, part := range expectedParts {
		isExpected = isExpected && strings.Contains(r.body, part)
	}
	if !isExpected {
		t.Fatalf("%s: status=%d body=%.500s, expected status=%d with %q", description, r.status, r.body, expectedStatus, expectedParts)
	}
}

func (r testResponse) getField(t testing.TB, name string) string {
	t.Helper()
	var fields map[string]any
	requireNoError(t, json.Unmarshal([]byte(r.body), &fields))
	return fields[name].(string)
}

// createCollection returns the path of a new collection named "notes".
func (s *testServer) createCollection(databasePath string) string {
	s.t.Helper()
	return databasePath + "/collections/" + s.requireResponse(testAdminKey, "POST", databasePath+"/collections", `{"name":"notes"}`, 200).getField(s.t, "id")
}

// testTenant has the database "main", whose collection "notes" has one record with the ID "secret-" and the tenant's name.
type testTenant struct {
	name, path, databasePath, collectionPath string
	key, keyID, readOnlyKey                  string
}

func (s *testServer) createTenant(name string) testTenant {
	s.t.Helper()
	created := testTenant{name: name, path: apiPath + "/tenants/" + name}
	s.requireResponse(testAdminKey, "POST", apiPath+"/tenants", `{"name":"`+name+`"}`, 200)
	key := s.requireResponse(testAdminKey, "POST", created.path+"/keys", "", 200)
	created.key, created.keyID = key.getField(s.t, "key"), key.getField(s.t, "id")
	created.readOnlyKey = s.requireResponse(testAdminKey, "POST", created.path+"/keys", `{"read_only":true}`, 200).getField(s.t, "key")
	s.requireResponse(created.key, "POST", created.path+"/databases", `{"name":"main"}`, 200)
	created.databasePath = created.path + "/databases/main"
	created.collectionPath = s.createCollection(created.databasePath)
	s.requireResponse(created.key, "POST", created.collectionPath+"/add", `{"ids":["secret-`+name+`"],"embeddings":[[1]],"metadatas":[{"k":1}]}`, 201)
	return created
}
