package gateway

import (
	"path"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/state/tenant"
)

// validBodies holds bodies that would succeed on a testTenant's collection, by route name.
var validBodies = map[string][]string{
	"query":  {`{"query_embeddings":[[1]]}`, `{"query_embeddings":[]}`, `{"query_embeddings":[[1]],"n_results":0}`},
	"get":    {`{}`, `{"ids":[]}`, `{"limit":0}`},
	"search": {`{"searches":[]}`, `{"searches":[{"rank":{"$bm25":{"query":"a"}}}]}`, `{"searches":[{"limit":{"limit":0}}]}`},
	"add":    {`{"ids":["new"],"embeddings":[[1]]}`, `{"ids":[],"embeddings":[]}`},
	"upsert": {`{"ids":["new"],"embeddings":[[1]]}`},
	"update": {`{"ids":["secret-other"],"metadatas":[{"k":2}]}`},
	"delete": {`{"ids":["secret-other"]}`, `{"where":{"k":1}}`, `{"where":{"k":1},"limit":0}`, `{}`},

	"patch":          {`{"ids":["secret-other"],"increment":{"k":1}}`, `{"where":{"k":1},"metadata":{"k":2}}`, `{"ids":[]}`},
	snapshotGetRoute: {`{}`, `{"read_token":{read_token}}`},
	commitRoute: {
		`{"operations":[]}`, `{"operations":[{"operation":"delete","payload":{"ids":["secret-other"]}}]}`,
		`{"read_token":{read_token},"operations":[{"operation":"delete","payload":{"ids":["secret-other"]}}]}`,
	},

	"query_collections": {`{"collections":["{collection_id}"],"query_embeddings":[[1]]}`, `{"collections":["{collection_id}"],"query_embeddings":[]}`},
	"fork":              {`{"new_name":"forked"}`},
	"count_matches":     {`{}`, `{"ids":[]}`, `{"where":{"k":1},"group_by":"k"}`},
	"changes":           {`{}`, `{"limit":1,"include":[]}`},
	"update_collection": {`{"new_name":"renamed"}`, `{}`},
	"create_collection": {`{"name":"created"}`, `{"name":"created","get_or_create":true}`, `{"name":"notes"}`},
}

// forEachRequest calls check for each valid request to the routes of owner, with the collection ID of collectionOwner.
func forEachRequest(s *testServer, owner, collectionOwner testTenant, check func(r *route, method, path, body string)) {
	replacer := strings.NewReplacer("{tenant}", owner.name, "{database}", "main", "{name}", "notes", "{key_id}", owner.keyID,
		"{collection_id}", path.Base(collectionOwner.collectionPath), "{read_token}", s.createReadToken(collectionOwner.collectionPath))
	for index := range s.gateway.routes {
		r := &s.gateway.routes[index]
		bodies := validBodies[r.name]
		if bodies == nil {
			bodies = []string{""}
		}
		for _, body := range bodies {
			check(r, strings.Replace(r.method, anyMethod, "POST", 1), replacer.Replace(r.pattern), replacer.Replace(body))
		}
	}
}

func (s *testServer) requireUnchanged(owner testTenant) {
	s.t.Helper()
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/get", `{}`, 200, `"ids":["secret-`+owner.name+`"]`, `[{"k":1}]`)
	s.requireResponse(owner.key, "GET", owner.databasePath+"/collections/notes", "", 200)
	s.requireResponse(owner.key, "GET", owner.databasePath+"/collections_count", "", 200, "1")
}

func TestEveryRouteRefusesMissingUnknownAndForeignKeys(t *testing.T) {
	s := startServer(t, Config{AllowReset: true})
	caller, other := s.createTenant("caller"), s.createTenant("other")
	publicRoutes := "heartbeat version pre_flight_checks readiness api_v1"
	forEachRequest(s, other, other, func(r *route, method, path, body string) {
		if strings.Contains(publicRoutes, r.name) {
			return
		}
		s.requireResponse("", method, path, body, 401, "AuthorizationError")
		s.requireResponse(other.key+"x", method, path, body, 401)
		if r.name != "identity" && !strings.HasPrefix(path, apiPath+"/collections/") {
			s.requireResponse(caller.key, method, path, body, 403, "AuthError")
		}
	})
	s.requireResponse(caller.key, "GET", apiPath+"/tenants/missing", "", 403)
	s.requireResponse(caller.key, "GET", apiPath+"/tenants/caller%2F..%2Fother", "", 403)
	s.requireUnchanged(other)
}

func TestEveryRouteHidesAnotherTenantsCollectionID(t *testing.T) {
	s := startServer(t, Config{})
	caller, other := s.createTenant("caller"), s.createTenant("other")
	s.requireUnchanged(other) // This loads the view, which must not answer the caller either.
	forEachRequest(s, caller, other, func(r *route, method, path, body string) {
		if r.hasCollectionID && r.method != anyMethod || r.name == "query_collections" {
			s.requireResponse(caller.key, method, path, body, 404, "does not exist")
			s.requireResponse(testAdminKey, method, path, body, 404)
		}
	})
	s.requireUnchanged(other)
}

func TestReadOnlyKeyChangesNothing(t *testing.T) {
	s := startServer(t, Config{AllowReset: true})
	owner := s.createTenant("other")
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		switch {
		case r.method == anyMethod:
		case strings.HasPrefix(r.name, "query") || r.name == "get" || r.name == "search" || r.name == "count_matches" || r.name == "changes" || r.name == snapshotGetRoute ||
			(method == "GET" && !strings.HasSuffix(r.name, "_tenants") && r.name != "list_keys" && r.name != "list_usage" &&
				r.name != "routes"):
			s.requireResponse(owner.readOnlyKey, method, path, body, 200)
		default:
			s.requireResponse(owner.readOnlyKey, method, path, body, 403)
		}
	})
	s.requireResponse(owner.readOnlyKey, "POST", owner.databasePath+"/collections", `{"name":"notes","get_or_create":true}`, 200, `"dimension":1`)
	s.requireUnchanged(owner)
}

func TestTenantKeyCannotAdministerItsTenant(t *testing.T) {
	s := startServer(t, Config{AllowReset: true})
	owner := s.createTenant("owner")
	s.requireResponse(owner.key, "POST", owner.path+"/keys", "", 403)
	s.requireResponse(owner.key, "POST", owner.path+"/keys/"+owner.keyID+"/rotate", "", 403)
	s.requireResponse(owner.key, "DELETE", owner.path+"/keys/"+owner.keyID, "", 403)
	s.requireResponse(owner.key, "PUT", owner.path+"/quota", "{}", 403)
	s.requireResponse(owner.key, "DELETE", owner.path, "", 403)
}

func TestIdentityAndBearerToken(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("owner")
	request := s.createRequest("", "GET", apiPath+"/auth/identity", nil)
	request.Header.Set("Authorization", "bearer "+owner.key)
	s.sendRequest(request).requireContent(t, "identity", 200, `"tenant":"owner","databases":["*"]`)
	s.requireResponse(testAdminKey, "GET", apiPath+"/auth/identity", "", 200, `"tenant":"*"`)
	startServer(t, Config{NoAuth: true}).requireResponse("", "GET", apiPath+"/auth/identity", "", 200,
		`{"user_id":"","tenant":"default_tenant","databases":["default_database"]}`)
}

func TestKeyRotationAndRevocation(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("owner")
	keyPath := owner.path + "/keys/" + owner.keyID
	if listing := s.requireResponse(testAdminKey, "GET", owner.path+"/keys", "", 200, owner.keyID, `"read_only":true`); strings.Contains(listing.body, `"key"`) {
		t.Errorf("the listing has a secret: %s", listing.body)
	}
	s.requireResponse(testAdminKey, "POST", owner.path+"/keys", `{"readonly":true}`, 400, "readonly: unknown field")
	rotatedKey := s.requireResponse(testAdminKey, "POST", keyPath+"/rotate", "", 200, owner.keyID).getField(t, "key")
	s.requireResponse(owner.key, "GET", owner.path, "", 401)
	s.requireResponse(rotatedKey, "GET", owner.path, "", 200)
	s.requireResponse(testAdminKey, "DELETE", keyPath, "", 200)
	s.requireResponse(rotatedKey, "GET", owner.path, "", 401)
	s.requireResponse(testAdminKey, "DELETE", keyPath, "", 404)
}

func TestStaleTenantCacheDoesNotReportANewIncarnationAsMissing(t *testing.T) {
	server := startServer(t, Config{})
	acme, config := server.createTenant("acme"), server.gateway.config
	otherNode := tenant.NewClient(tenant.Config{Client: server.log})
	defer otherNode.Close()
	// A closed client keeps its cache, like one that cannot reach the system shard.
	config.Tenants.Close()
	requireNoError(t, config.Catalog.DeleteTenant(t.Context(), otherNode, &tenant.Tenant{Name: "acme"}))
	requireNoError(t, otherNode.CreateTenant(t.Context(), "acme"))
	server.requireResponse(testAdminKey, "GET", acme.path+"/databases", "", 503)
	server.requireResponse(acme.key, "GET", acme.path+"/databases", "", 404)
}
