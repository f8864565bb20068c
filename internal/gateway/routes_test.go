package gateway

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/nerola/logvec/internal/platform/clock/clocktest"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/rpc/rpctest"
	"github.com/nerola/logvec/internal/statemachine"
)

// runInVirtualTime runs test against a server on an in-memory network.
func runInVirtualTime(t *testing.T, config Config, test func(t *testing.T, s *testServer)) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		network := rpctest.NewNetwork()
		listener, err := network.Listen("gateway:80")
		requireNoError(t, err)
		test(t, startServerOn(t, config, listener, &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return network.Dial(ctx, address)
		}}))
	})
}

// interceptAppends calls intercept in place of each command to a collection.
func (s *testServer) interceptAppends(intercept func(ctx context.Context, execute func() ([]byte, error)) ([]byte, error)) {
	s.log.SetInterceptor(func(ctx context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand && address.Service == statemachine.ServiceCollections {
			return intercept(ctx, execute)
		}
		return execute()
	})
}

func TestRecordRoutesReturnExactBodies(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	for _, step := range []struct {
		method, operation, body string
		status                  int
		expected                string
	}{
		{"POST", "add", `{"ids":["a","b"],"embeddings":[[1,0],[0,3e38]],"documents":["",null],"metadatas":[{"n":1.0,"t":[1,2.5]},{}]}`, 201, `{}`},
		{"POST", "update", `{"ids":["a","c"],"embeddings":[null,null],"uris":["u\n","v"],"metadatas":[{"n":null},null]}`, 200, `{}`},
		{"POST", "get", `{"include":["embeddings","uris","documents","metadatas"]}`, 200, `{"ids":["a","b"],"embeddings":[[1.0,0.0],[0.0,3e+38]],` +
			`"documents":["",null],"uris":["u\n",null],"metadatas":[{"t":[1.0,2.5]},null],"include":["embeddings","documents","uris","metadatas"]}`},
		{"POST", "query", `{"query_embeddings":[[0,0]],"include":["distances"]}`, 200,
			`{"ids":[["a","b"]],"embeddings":null,"documents":null,"uris":null,"metadatas":null,"distances":[[1.0,3.4028235e+38]],"include":["distances"]}`},
		{"POST", "query", `{"query_embeddings":[],"include":["uris"]}`, 200, `{"ids":[],"embeddings":null,"documents":null,"uris":[],`},
		{"POST", "query", `{"query_embeddings":[[0,0],[1,1]],"n_results":0}`, 200, `{"ids":[[],[]],`},
		{"POST", "query", `{"query_embeddings":[[0]]}`, 400, `Collection expecting embedding with dimension of 2, got 1`},
		{"POST", "upsert", `{"ids":["a"],"embeddings":[[0]]}`, 400, `dimension mismatch`},
		{"POST", "get", `{"limit":9223372036854775807,"offset":9223372036854775807}`, 200, `{"ids":[],`},
		{"GET", "indexing_status", "", 200, `{"num_indexed_ops":0,"num_unindexed_ops":4,"op_indexing_progress":0,"total_ops":4}`},
		{"POST", "delete", `{"ids":[],"where":{"t":{"$contains":1}}}`, 200, `{"deleted":0}`},
		{"POST", "delete", `{"where":{"#document":{"$not_contains":""}}}`, 200, `{"deleted":1}`},
		{"GET", "count?read_level=index_only", "", 200, `1`},
		{"GET", "count?read_level=stale", "", 400, `read_level`},
		{"POST", "delete", `{"ids":["a","missing"]}`, 200, `{"deleted":2}`},
		{"POST", "functions/attach", `{}`, 501, `"error":"ChromaError"`},
		{"GET", "add", "", 405, `GET`},
		{"GET", "unknown", "", 404, `no route`},
	} {
		s.requireResponse(testAdminKey, step.method, path+"/"+step.operation, step.body, step.status, step.expected)
	}
	if tier := s.requireResponse(testAdminKey, "POST", path+"/get", "{}", 200).header.Get("X-Logvec-Cache"); tier != "memory" {
		t.Errorf("x-logvec-cache=%q, expected memory", tier)
	}
	s.requireResponse(testAdminKey, "GET", defaultDatabasePath+"/collections/notes/count", "", 400, "UUID")
	s.requireResponse("", "GET", "/api/v1/heartbeat", "", 410)
}

func TestEmptyIDSelectsNoRecord(t *testing.T) {
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	s.requireResponse(testAdminKey, "POST", path+"/add", `{"ids":["a","b"],"embeddings":[[1],[2]],"metadatas":[{"n":1},{"n":1}]}`, 201)
	for _, step := range []struct{ operation, body, expected string }{
		{"get", `{"ids":[""]}`, `{"ids":[],`},
		{"get", `{"ids":["","a"]}`, `{"ids":["a"],`},
		{"query", `{"ids":[""],"query_embeddings":[[1]]}`, `{"ids":[[]],`},
		{"delete", `{"ids":[""]}`, `{"deleted":1}`},
		{"delete", `{"ids":[""],"where":{"n":1}}`, `{"deleted":0}`},
		{"delete", `{"ids":["","b"]}`, `{"deleted":2}`},
		{"get", `{}`, `{"ids":["a"],`},
	} {
		s.requireResponse(testAdminKey, "POST", path+"/"+step.operation, step.body, 200, step.expected)
	}
}

func TestCatalogRoutes(t *testing.T) {
	s := startServer(t, Config{})
	const escapedTenantPath = apiPath + "/tenants/caf%C3%A9%201"
	s.requireResponse(testAdminKey, "POST", escapedTenantPath+"/databases", `{"name":"main"}`, 404)
	s.requireResponse(testAdminKey, "POST", apiPath+"/tenants", `{"name":"café 1"}`, 200)
	s.requireResponse(testAdminKey, "POST", apiPath+"/tenants", `{"name":"café 1"}`, 409)
	s.requireResponse(testAdminKey, "PATCH", escapedTenantPath, `{"resource_name":"r"}`, 200)
	s.requireResponse(testAdminKey, "GET", apiPath+"/tenants?limit=1", "", 200, `[{"name":"café 1","resource_name":"r"}]`)
	s.requireResponse(testAdminKey, "GET", apiPath+"/tenants?offset=1", "", 200, `[{"name":"default_tenant","resource_name":null}]`)
	s.requireResponse(testAdminKey, "GET", apiPath+"/tenants?limit=-1", "", 400, "limit")
	s.requireResponse(testAdminKey, "GET", escapedTenantPath+"/databases?offset=9", "", 200, `[]`)
	s.requireResponse(testAdminKey, "GET", escapedTenantPath+"/databases/missing/collections", "", 404)
	s.requireResponse(testAdminKey, "POST", escapedTenantPath+"/databases/missing/collections", `{"name":"notes"}`, 404)

	path := s.createCollection(defaultDatabasePath)
	s.requireResponse(testAdminKey, "PUT", path, `{"new_name":"by-id","new_metadata":{"a":1.0},"new_configuration":{"hnsw":{"ef_search":7}}}`, 200)
	s.requireResponse(testAdminKey, "PUT", path, `{"new_name":"other","new_configuration":{"hnsw":{"space":"ip"}}}`, 400, "space")
	s.requireResponse(testAdminKey, "GET", defaultDatabasePath+"/collections/by-id", "", 200, `"metadata":{"a":1.0}`, `"ef_search":7`, `"space":"l2"`)
	s.requireResponse(testAdminKey, "GET", defaultDatabasePath+"/collections?limit=0", "", 200, `[]`)
	s.requireResponse(testAdminKey, "DELETE", defaultDatabasePath, "", 200)
	s.requireResponse(testAdminKey, "GET", path+"/count", "", 404)
}

func TestTenantDeletionAndReset(t *testing.T) {
	s := startServer(t, Config{AllowReset: true})
	deleted, path := s.createTenant("owner"), s.createCollection(defaultDatabasePath)
	s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
	recreated := s.createTenant("owner")
	s.requireResponse(deleted.key, "GET", recreated.path, "", 401)
	s.requireResponse(recreated.key, "GET", deleted.collectionPath+"/count", "", 404)

	s.requireResponse(testAdminKey, "POST", apiPath+"/reset", "", 200, "true")
	s.requireResponse(testAdminKey, "GET", path+"/count", "", 404)
	s.requireResponse(testAdminKey, "GET", recreated.path, "", 404)
	s.createCollection(defaultDatabasePath)
	startServer(t, Config{}).requireResponse(testAdminKey, "POST", apiPath+"/reset", "", 403, "--allow-reset")
}

func TestQuotasRefuseOnlyTheTenantAtFault(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		limited, other := s.createTenant("limited"), s.createTenant("other")
		s.requireResponse(testAdminKey, "PUT", limited.path+"/quota", `{"requests_per_second":5}`, 200)
		for range 5 {
			s.requireResponse(limited.key, "GET", limited.collectionPath+"/count", "", 200)
		}
		refusal := s.requireResponse(limited.key, "POST", limited.collectionPath+"/get", "{}", 429, "RateLimitError", "Quota exceeded")
		if retryAfter := refusal.header.Get("Retry-After"); retryAfter != "1" {
			t.Errorf("Retry-After=%q, expected 1", retryAfter)
		}
		s.requireUnchanged(other)

		s.requireResponse(testAdminKey, "PUT", limited.path+"/quota", `{"max_collections":1,"max_stored_bytes":1}`, 200)
		s.requireResponse(limited.key, "GET", limited.path+"/quota", "", 200, `"max_collections":1`)
		s.requireResponse(limited.key, "GET", limited.path+"/usage", "", 200, `"collection_count":1,"records_written":1`)
		s.requireResponse(limited.key, "POST", limited.databasePath+"/collections", `{"name":"second"}`, 422, `"QuotaError","message":"Quota exceeded`)
		const write = `{"ids":["a"],"embeddings":[[1]]}`
		s.sendText(limited.key, "POST", limited.collectionPath+"/upsert", write) // This starts the measurement.
		time.Sleep(time.Second)
		s.requireResponse(limited.key, "POST", limited.collectionPath+"/upsert", write, 422, "max_stored_bytes")
		s.requireResponse(limited.key, "POST", limited.collectionPath+"/delete", `{"ids":["a"]}`, 200)
		s.requireResponse(other.key, "POST", other.collectionPath+"/upsert", write, 200)
	})
}

func TestLogFailuresKeepTheirMeaning(t *testing.T) {
	var logOutput bytes.Buffer
	registry := prometheus.NewRegistry()
	runInVirtualTime(t, Config{Logger: slog.New(slog.NewJSONHandler(&logOutput, nil)), Registerer: registry}, func(t *testing.T, s *testServer) {
		path := s.createCollection(defaultDatabasePath) + "/add"
		for _, testCase := range []struct {
			createError func(ctx context.Context) error
			status      int
			retryAfter  string
		}{
			{func(context.Context) error {
				return &errcode.Error{Code: errcode.Overloaded, Message: "m", RetryAfter: 2100 * time.Millisecond}
			}, 429, "3"},
			{func(context.Context) error { return errcode.Errorf(errcode.Unavailable, "m") }, 503, "1"},
			{func(context.Context) error { return errcode.Errorf(errcode.UnknownOutcome, "m") }, 504, ""},
			{func(ctx context.Context) error { <-ctx.Done(); return ctx.Err() }, 504, ""},
			{func(context.Context) error { return errors.New("private detail") }, 500, ""},
			{func(context.Context) error { panic("private detail") }, 500, ""},
		} {
			s.interceptAppends(func(ctx context.Context, _ func() ([]byte, error)) ([]byte, error) {
				return nil, testCase.createError(ctx)
			})
			startTime := time.Now()
			response := s.requireResponse(testAdminKey, "POST", path, `{"ids":["a"],"embeddings":[[1]]}`, testCase.status)
			isLogged := strings.Contains(logOutput.String(), `"request_id":"`+response.header.Get("Chroma-Trace-Id"))
			if response.header.Get("Retry-After") != testCase.retryAfter || strings.Contains(response.body, "private") ||
				isLogged != (testCase.status >= 500) || time.Since(startTime) > 10*time.Second {
				t.Errorf("response=%v is_logged=%t duration=%v", response, isLogged, time.Since(startTime))
			}
		}
		recorder := httptest.NewRecorder()
		promhttp.HandlerFor(registry, promhttp.HandlerOpts{}).ServeHTTP(recorder, s.createRequest("", "GET", "/metrics", nil))
		if expected := `logvec_http_requests_total{route="add",status="504"} 2`; !strings.Contains(recorder.Body.String(), expected) {
			t.Errorf("the metrics lack %s", expected)
		}
	})
}

func TestOpenAPIDescribesExactlyTheImplementedRoutes(t *testing.T) {
	specification, err := os.ReadFile("../../docs/openapi.yaml")
	requireNoError(t, err)
	var documented, implemented []string
	var path string
	for _, match := range regexp.MustCompile(`(?m)^  (/.*):$|^    (get|post|put|patch|delete):$`).FindAllStringSubmatch(string(specification), -1) {
		if match[1] != "" {
			path = match[1]
		} else {
			documented = append(documented, strings.ToUpper(match[2])+" "+path)
		}
	}
	for _, r := range startServer(t, Config{}).gateway.routes {
		if r.method != anyMethod {
			// OpenAPI requires one template for paths that differ only in a parameter name.
			implemented = append(implemented, r.method+" "+regexp.MustCompile(`/collections/\{\w+\}$`).ReplaceAllString(r.pattern, "/collections/{collection}"))
		}
	}
	slices.Sort(documented)
	if slices.Sort(implemented); !slices.Equal(documented, implemented) {
		t.Errorf("documented routes:\n%s\nimplemented routes:\n%s", strings.Join(documented, "\n"), strings.Join(implemented, "\n"))
	}
}
