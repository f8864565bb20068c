package gateway

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/catalog"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/state/tenant"
	"github.com/nerola/logvec/internal/statemachine"
)

func formatExpiringRecord(id string, lifetime time.Duration) string {
	return fmt.Sprintf(`{"ids":[%q],"embeddings":[[1]],"metadatas":[{"logvec:expires_at":%d}]}`, id, time.Now().Add(lifetime).Unix())
}

func TestTransactionConflictsOnlyWithTheExpiryOfARecordThatItRead(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("short", time.Minute), 201)
		s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("long", time.Hour), 201)
		token := s.createReadToken(path)
		time.Sleep(90 * time.Second)
		commitFormat := `{"read_token":` + token + `,"read_ids":%s,"operations":[{"operation":"delete","payload":{"ids":["other"]}}]}`
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", fmt.Sprintf(commitFormat, `["short"]`), 409)
		s.requireResponse(owner.key, "POST", path+"/conditional/commit", fmt.Sprintf(commitFormat, `["long","absent"]`), 200)
		s.requireResponse(owner.key, "POST", path+"/conditional/get", `{"read_token":`+token+`}`, 200, `"ids":["short","long"]`)
		s.requireResponse(owner.key, "POST", path+"/get", `{}`, 200, `"ids":["long"]`)
	})
}

func TestChunkedWriteExpiresAfterARestart(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		documents := `{"documents":["` + strings.Repeat("x", shardproto.MaxChunkBytes) + `"],`
		s.requireResponse(owner.key, "POST", path+"/add", documents+formatExpiringRecord("a", time.Minute)[1:], 201)
		s.log.Restart()
		if response := s.requireResponse(owner.key, "POST", path+"/get", `{"include":["metadatas"]}`, 200, `["a"]`); strings.Contains(response.body, "#") {
			t.Errorf("body=%s has the hidden key", response.body)
		}
		time.Sleep(time.Minute + 2*time.Second)
		s.requireResponse(owner.readOnlyKey, "POST", path+"/get", `{}`, 200, `"ids":[]`)
	})
}

func TestPatchesAndDeletesCompleteWhileRecordsExpire(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("expired", 0), 201)
		// An expiry then becomes due during most rounds.
		s.log.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(150 * time.Millisecond)
			return execute()
		})
		for range 10 {
			s.requireResponse(owner.key, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]],"metadatas":[{"k":0}]}`, 201)
			s.requireResponse(owner.key, "POST", path+"/patch", `{"where":{"k":{"$lt":1}},"increment":{"k":1}}`, 200, `"patched":1`)
			s.requireResponse(owner.key, "POST", path+"/delete", `{"where":{"k":{"$ne":0}}}`, 200, `"deleted":1`)
		}
		s.log.SetInterceptor(nil)
		time.Sleep(time.Second) // A canceled read of the last delete's change feed may still sleep in the interceptor.
	})
}

func TestFailedUpdateDoesNotActivateTheTTLKeyOfAnEarlierRelease(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const collectionsPath = "/api/v2/tenants/default_tenant/databases/default_database/collections"
		owner := &tenant.Tenant{Name: tenant.DefaultName, Incarnation: tenant.DefaultIncarnation}
		created, err := s.gateway.config.Catalog.CreateCollection(t.Context(), owner, catalog.DefaultDatabaseName,
			catalog.CreateRequest{Name: "earlier", Metadata: []byte(`{"logvec:ttl_seconds":1}`)})
		requireNoError(t, err)
		path := collectionsPath + "/" + created.ID.String()
		s.requireResponse(testAdminKey, "POST", collectionsPath, `{"name":"taken"}`, 200)
		s.requireResponse(testAdminKey, "PUT", path, `{"new_name":"taken","new_metadata":{"logvec:ttl_seconds":3600}}`, 409)
		s.requireResponse(testAdminKey, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]]}`, 201)
		time.Sleep(time.Minute)
		s.requireResponse(testAdminKey, "POST", path+"/get", `{}`, 200, `"ids":["a"]`)
	})
}

func (s *testServer) createEmptyCollection(owner testTenant) (path string) {
	path = owner.databasePath + "/collections"
	return path + "/" + s.requireResponse(owner.key, "POST", path, `{"name":"empty"}`, 200).getField(s.t, "id")
}
