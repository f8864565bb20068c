package gateway

import (
	"net/http"
	"strings"
	"testing"
)

func TestEveryRouteRefusesUnknownFieldsAndParameters(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	replacer := strings.NewReplacer(collectionPath, owner.collectionPath, databasePath, owner.databasePath,
		tenantPath, owner.path, "{key_id}", owner.keyID, "{name}", "notes",
		"{collection_id}", owner.collectionPath[strings.LastIndex(owner.collectionPath, "/")+1:])
	for _, route := range s.gateway.routes {
		if route.method == anyMethod {
			continue
		}
		path := replacer.Replace(route.pattern)
		s.requireResponse(testAdminKey, route.method, path+"?dry_run=1", "", 400, "dry_run")
		if route.method != http.MethodGet || route.hasTenant {
			s.requireResponse(testAdminKey, route.method, path, `{"dry_run":true}`, 400, "dry_run: unknown field")
		}
	}
	s.requireUnchanged(owner)
}

func TestQueryParametersOfOfficialClientsAreValid(t *testing.T) {
	s := startServer(t, Config{})
	const body = `{"query_embeddings":[[1]],"n_results":3}`
	queryPath := s.createCollection(defaultDatabasePath) + "/query"
	s.requireResponse(testAdminKey, "GET", defaultDatabasePath+"?tenant=default_tenant", "", 200)
	s.requireResponse(testAdminKey, "POST", queryPath+"?", body, 200)
	s.requireResponse(testAdminKey, "POST", queryPath+"?limit=3&", body, 200)
	s.requireResponse(testAdminKey, "POST", queryPath+"?limit=2", body, 400, "differs from n_results=3")
	s.requireResponse(testAdminKey, "POST", queryPath+"?limit=3&limit=2", body, 400, "occurs twice")
	s.requireResponse(testAdminKey, "POST", queryPath+"?offset=2", body, 400, "expected limit")
}

func TestMisspelledNestedSettingIsRefused(t *testing.T) {
	s := startServer(t, Config{})
	const config = `{"space":"cosine"}`
	for fields, expected := range map[string]string{
		`"schema":{"defaults":{"float_list":{"vector_index":{"Config":` + config + `}}}}`: "expected enabled or config",
		`"schema":{"defaults":{"float_list":{"vectorIndex":{"config":` + config + `}}}}`:  "vectorIndex: the index",
		`"configuration":{"embedding_function":{"type":"known","name":"e","Config":{}}}`:  "type, name or config",
	} {
		body := `{"name":"abc",` + fields + "}"
		s.requireResponse(testAdminKey, "POST", defaultDatabasePath+"/collections", body, 400, expected)
	}
}
