package gateway

import (
	"bufio"
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

// sendHeader returns once the request is authorized. The result sends the body.
func (s *testServer) sendHeader(key, method, path, body string) func() testResponse {
	socket, reservedBytes := s.openSocket(), s.gateway.scheduler.GetReservedBytes()
	_, err := fmt.Fprintf(socket, "%s %s HTTP/1.1\r\nHost: test\r\nX-Chroma-Token: %s\r\nContent-Length: %d\r\n\r\n", method, path, key, len(body))
	requireNoError(s.t, err)
	waitUntil(s.t.(*testing.T), "the body is awaited", func() bool { return s.gateway.scheduler.GetReservedBytes() > reservedBytes })
	return func() testResponse {
		_, err := socket.Write([]byte(body))
		requireNoError(s.t, err)
		return readSocketResponse(s.t, bufio.NewReader(socket))
	}
}

func TestKeyThatIsRevokedBeforeTheBodyArrivesIsRefusedOnEveryRoute(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("other")
	sendersByRequest := map[string]func() testResponse{}
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		// A request releases its memory after its response, and forEachRequest begins with one.
		if len(sendersByRequest) == 0 {
			waitUntil(t, "earlier requests have ended", func() bool { return s.gateway.scheduler.GetReservedBytes() == 0 })
		}
		if r.hasBody && r.access != accessAdmin {
			sendersByRequest[r.name+" "+body] = s.sendHeader(owner.key, method, path, body+" ")
		}
	})
	s.requireResponse(testAdminKey, "DELETE", owner.path+"/keys/"+owner.keyID, "", 200)
	for description, sendBody := range sendersByRequest {
		sendBody().requireContent(t, description, 401)
	}
	owner.key = owner.readOnlyKey
	s.requireUnchanged(owner)
}

// separatedLog is a node's client of the system shard, whose reads fail once isSeparated is set.
type separatedLog struct {
	statemachine.Client
	isSeparated atomic.Bool
}

func (l *separatedLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	reply, err := l.Client.Read(ctx, address, body)
	if l.isSeparated.Load() {
		return nil, errcode.Errorf(errcode.Unavailable, "the system shard is unreachable")
	}
	return reply, err
}

// startSecondNode returns a gateway with a tenant cache of its own.
func (s *testServer) startSecondNode() (*testServer, *separatedLog) {
	config, log, listener := s.gateway.config, &separatedLog{Client: s.log}, listenOnLoopback(s.t)
	config.Tenants = tenant.NewClient(tenant.Config{Client: log})
	gateway, err := New(config)
	requireNoError(s.t, err)
	go func() { _ = gateway.Serve(listener) }()
	s.t.Cleanup(func() {
		requireNoError(s.t, gateway.Shutdown(context.Background()))
		config.Tenants.Close()
	})
	return &testServer{t: s.t, gateway: gateway, log: s.log, client: s.client, baseURL: "http://" + listener.Addr().String()}, log
}

// Only the catalog and the data shard have the other incarnation, as after a rollback of the system shard.
func TestTenantReachesNoCollectionOfALostTenantWithItsName(t *testing.T) {
	s := startServer(t, Config{})
	successor, names := s.createTenant("other"), s.gateway.config.Catalog
	lost := &tenant.Tenant{Name: "other", Incarnation: 1000}
	requireNoError(t, names.CreateDatabase(t.Context(), lost, "main"))
	created, err := names.CreateCollection(t.Context(), lost, "main", catalog.CreateRequest{Name: "lost"})
	requireNoError(t, err)
	lostPath := successor.databasePath + "/collections/" + created.ID.String()
	s.requireResponse(testAdminKey, "POST", lostPath+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
	s.requireResponse(successor.key, "POST", lostPath+"/get", "{}", 404)
	s.requireResponse(successor.key, "POST", lostPath+"/delete", `{"ids":["a"]}`, 404)
	s.requireResponse(successor.key, "GET", lostPath+"/count", "", 404)
	s.requireUnchanged(successor)
}

func TestKeyOfADeletedTenantReachesNothingOfItsSuccessor(t *testing.T) {
	s := startServer(t, Config{})
	stale, log := s.startSecondNode()
	deleted := s.createTenant("other")
	stale.requireUnchanged(deleted)
	log.isSeparated.Store(true)
	created := stale.requireResponse(deleted.key, "POST", deleted.databasePath+"/collections", `{"name":"created"}`, 200).getField(t, "id")
	stale.requireResponse(deleted.key, "GET", deleted.databasePath+"/collections/"+created+"/count", "", 200)
	s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
	successor := s.createTenant("other")
	s.requireResponse(successor.key, "PATCH", successor.path, `{"resource_name":"secret"}`, 200)
	forEachRequest(stale, successor, successor, func(r *route, method, path, body string) {
		if r.name == "update_tenant" {
			body = `{"resource_name":"changed"}`
		}
		response := stale.sendText(deleted.key, method, path, body)
		if r.hasTenant && r.name != "get_tenant" && response.status < 400 || strings.Contains(response.body, "secret") {
			t.Errorf("%s %s: status=%d body=%.200s, expected a refusal", r.name, body, response.status, response.body)
		}
	})
	s.requireUnchanged(successor)
	s.requireResponse(successor.key, "GET", successor.path, "", 200, "secret")
	log.isSeparated.Store(false)
	if response := stale.sendText(deleted.key, "GET", successor.path+"/quota", ""); response.status != 401 && response.status != 404 {
		t.Errorf("get_quota has status=%d, expected 401 or 404", response.status)
	}
}

// runBeforeNextTenantCommand calls action once, before the system shard admits the next command of a request.
func (s *testServer) runBeforeNextTenantCommand(action func()) {
	var hasRun atomic.Bool
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
		if address.Service == statemachine.ServiceTenants && address.OrderKey != 0 && !hasRun.Swap(true) {
			action()
		}
		return execute()
	})
}

func TestDelayedAdministrationDoesNotChangeTheNextTenantOfItsName(t *testing.T) {
	s := startServer(t, Config{RequestTimeout: time.Minute})
	path := s.createTenant("acme").path
	for _, change := range [][3]string{{"POST", "/keys"}, {"PUT", "/quota", `{"max_collections":5}`}, {"DELETE"}} {
		s.runBeforeNextTenantCommand(func() {
			s.sendText(testAdminKey, "DELETE", path, "")
			s.sendText(testAdminKey, "POST", apiPath+"/tenants", `{"name":"acme"}`)
		})
		s.requireResponse(testAdminKey, change[0], path+change[1], change[2], 404)
		s.requireResponse(testAdminKey, "GET", path+"/keys", "", 200, "[]")
		s.requireResponse(testAdminKey, "GET", path+"/quota", "", 200, `"max_collections":0`)
	}
}

// The creation is in the log, and commits only together with the next command.
func TestWriteToAMissingTenantFollowsItsUncommittedCreation(t *testing.T) {
	s := startServer(t, Config{})
	for index, write := range [][3]string{{"DELETE"}, {"POST", "/keys"}, {"PUT", "/quota", `{}`}, {"POST", "/databases", `{"name":"main"}`}} {
		name := fmt.Sprint("tenant-", index)
		commitCreation := sync.OnceValue(func() error { return s.gateway.config.Tenants.CreateTenant(t.Context(), name) })
		s.runBeforeNextTenantCommand(func() { _ = commitCreation() })
		s.requireResponse(testAdminKey, write[0], apiPath+"/tenants/"+name+write[1], write[2], 200)
		requireNoError(t, commitCreation())
	}
	s.requireResponse(testAdminKey, "DELETE", apiPath+"/tenants/tenant-0", "", 404)
}
