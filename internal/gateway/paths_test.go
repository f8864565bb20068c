package gateway

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"github.com/google/uuid"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestUnescapedNameDoesNotDeleteItsParent(t *testing.T) {
	for name, testCase := range map[string]struct {
		suffix         string
		expectedStatus int
	}{
		"collection ..":    {"/databases/main/", 404},
		"database ..":      {"/", 404},
		"last name main?2": {"/databases/main?2", 400},
		"last name main?":  {"/databases/main?", 400},
		"tenant acme?2":    {"?2/databases/main", 400},
		"database main?2":  {"/databases/main?2/collections/notes", 400},
	} {
		t.Run(name, func(t *testing.T) {
			runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
				owner := s.createTenant("acme")
				request := s.createRequest(testAdminKey, "DELETE", owner.path+testCase.suffix, nil)
				s.sendRequest(request).requireContent(t, name, testCase.expectedStatus)
				s.requireUnchanged(owner)
				s.requireResponse(owner.key, "GET", owner.databasePath+"/", "", 200)
			})
		})
	}
}

func TestTenantNameWithURLSyntaxIsRefused(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		for _, name := range []string{"acme#2", "acme?2", `acme\2`, "acm%65"} {
			s.requireResponse(testAdminKey, "POST", apiPath+"/tenants", `{"name":`+strconv.Quote(name)+`}`, 400)
		}
		s.requireResponse(testAdminKey, "POST", apiPath+"/tenants", `{"name":"100% acme"}`, 200)
	})
}

func TestNilUUIDNamesNoCollection(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		const writeBody = `{"ids":["a"],"embeddings":[[1]]}`
		bodiesByRoute := map[string]string{
			"add": writeBody, "upsert": writeBody, "update": writeBody, "get": `{"ids":["a"]}`, "delete": `{"ids":["a"]}`,
			"query": `{"query_embeddings":[[1]]}`, "update_collection": `{"new_name":"notes","new_metadata":{"a":1}}`,
			"fork": `{"new_name":"forked"}`, "count_matches": `{"group_by":"a"}`, "search": `{"searches":[{}]}`, "changes": `{}`,
			"patch": `{"ids":["a"]}`, snapshotGetRoute: `{}`, commitRoute: `{"operations":[]}`,
		}
		parameters := strings.NewReplacer("{tenant}", owner.name, "{database}", "main", "{collection_id}", uuid.Nil.String())
		for index := range s.gateway.routes {
			if r := &s.gateway.routes[index]; r.hasCollectionID && r.method != anyMethod {
				s.requireResponse(owner.key, r.method, parameters.Replace(r.pattern), bodiesByRoute[r.name], 404, uuid.Nil.String())
			}
		}
		s.requireResponse(owner.key, "GET", owner.databasePath+"/collections/notes", "", 200, `"metadata":null`)
	})
}

func TestFilterOnReservedKeyDeletesNothing(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		for _, operation := range []string{"/delete", "/get"} {
			s.requireResponse(owner.key, "POST", owner.collectionPath+operation, `{"where":{"chroma:document":{"$ne":"x"}}}`, 400, "reserved")
		}
		s.requireUnchanged(owner)
	})
}

func TestInvalidNameInPathIsRefusedBeforeTheLog(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		longestName := strings.Repeat("x", 512)
		s.requireResponse(owner.key, "POST", owner.path+"/databases", `{"name":"`+longestName+`"}`, 200)
		s.createCollection(owner.path + "/databases/" + longestName)
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			if isCommand {
				t.Errorf("unexpected command to address=%+v", address)
			}
			return execute()
		})
		defer s.log.SetInterceptor(nil)
		for _, name := range []string{longestName + "x", "abc%ff"} {
			s.requireResponse(owner.key, "POST", owner.path+"/databases/"+name+"/collections", `{"name":"notes"}`, 400)
			s.requireResponse(owner.key, "POST", strings.Replace(owner.collectionPath, "main", name, 1)+"/delete", `{"ids":["a"]}`, 400)
			for _, parentPath := range []string{apiPath + "/tenants/", owner.path + "/keys/", owner.path + "/databases/", owner.databasePath + "/collections/"} {
				s.requireResponse(testAdminKey, "DELETE", parentPath+name, "", 400)
			}
		}
	})
}

func TestWildcardIsTheOnlyDatabaseForAKeyOfTheDefaultTenant(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const path, wildcardPath = apiPath + "/tenants/default_tenant", apiPath + "/tenants/*/databases/*"
		key := s.requireResponse(testAdminKey, "POST", path+"/keys", "", 200).getField(t, "key")
		s.requireResponse(key, "POST", path+"/databases", `{"name":"main"}`, 200)
		s.requireResponse(key, "GET", wildcardPath, "", 200, `"name":"default_database"`)
		s.requireResponse(key, "DELETE", defaultDatabasePath, "", 200)
		s.requireResponse(key, "GET", wildcardPath, "", 200, `"name":"main"`)
		s.requireResponse(testAdminKey, "GET", wildcardPath, "", 404, "default_database")
	})
}

func TestWildcardNeedsNoCatalogForACollectionOfTheDefaultDatabase(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		const path, wildcardPath = apiPath + "/tenants/default_tenant", apiPath + "/tenants/*/databases/*/collections"
		key := s.requireResponse(testAdminKey, "POST", path+"/keys", "", 200).getField(t, "key")
		id := s.requireResponse(key, "POST", wildcardPath, `{"name":"notes"}`, 200).getField(t, "id")
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			if address.Service == statemachine.ServiceCatalog {
				return nil, errcode.Errorf(errcode.Unavailable, "shard=%d has no leader", address.Shard)
			}
			return execute()
		})
		s.requireResponse(key, "GET", wildcardPath+"/"+id+"/count", "", 200)
		s.log.SetInterceptor(nil)
		s.requireResponse(key, "POST", path+"/databases", `{"name":"main"}`, 200)
		id = s.requireResponse(key, "POST", path+"/databases/main/collections", `{"name":"notes"}`, 200).getField(t, "id")
		s.requireResponse(key, "GET", wildcardPath+"/"+id+"/count", "", 404)
		s.requireResponse(key, "DELETE", defaultDatabasePath, "", 200)
		s.requireResponse(key, "GET", wildcardPath+"/"+id+"/count", "", 200)
	})
}
