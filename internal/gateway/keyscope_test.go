package gateway

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"
	"time"
)

const (
	collectionKeyRoutes = "identity get_tenant get_database get_collection get_collection_by_id query upsert add update delete get search count " +
		"count_matches changes patch indexing_status issue_time cancel fork_count " + snapshotGetRoute + " " + commitRoute
	databaseKeyRoutes = collectionKeyRoutes + " create_collection list_collections count_collections update_collection delete_collection " +
		"query_collections swap_collections fork list_deleted_collections restore_collection purge_collection"
	applicationKeyRoutes = databaseKeyRoutes + " create_database list_databases get_quota get_usage"

	collectionKeyBody = `{"database":"main","collection":"notes"}`
	databaseKeyBody   = `{"database":"main"}`
)

func (s *testServer) createKey(owner testTenant, body string) string {
	s.t.Helper()
	return s.requireResponse(testAdminKey, "POST", owner.path+"/keys", body, 200).getField(s.t, "key")
}

func TestEachScopeIsRefusedOnEveryRouteOutsideIt(t *testing.T) {
	for keyBody, allowedRoutes := range map[string]string{
		collectionKeyBody: collectionKeyRoutes, databaseKeyBody: databaseKeyRoutes, `{"application":true}`: applicationKeyRoutes,
	} {
		s := startServer(t, Config{AllowReset: true})
		owner := s.createTenant("other")
		key := s.createKey(owner, keyBody)
		isAllowed := func(r *route) bool { return slices.Contains(strings.Fields(allowedRoutes), r.name) }
		forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
			if !isAllowed(r) && r.access != accessPublic && r.method != anyMethod {
				s.requireResponse(key, method, path, body, 403)
			}
		})
		s.requireUnchanged(owner)
		forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
			if !isAllowed(r) {
				return
			}
			if response := s.sendText(key, method, path, body); response.status == 401 || response.status == 403 || response.status >= 500 {
				t.Errorf("key=%s route=%s: status=%d body=%s, expected access", keyBody, r.name, response.status, response.body)
			}
		})
	}
}

func TestScopedKeysReachNoOtherDatabase(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("other")
	s.requireResponse(owner.key, "POST", owner.path+"/databases", `{"name":"scoped"}`, 200)
	ownCollectionID := path.Base(s.createCollection(owner.path + "/databases/scoped"))
	for keyBody, foreignIDStatus := range map[string]int{`{"database":"scoped"}`: 404, `{"database":"scoped","collection":"notes"}`: 403} {
		key := s.createKey(owner, keyBody)
		s.requireUnchanged(owner) // This loads the view, which must not answer for another database.
		forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
			if strings.Contains(r.pattern, "{database}") {
				s.requireResponse(key, method, path, body, 403, "outside the scope")
			}
			if r.hasCollectionID && r.method != anyMethod || r.name == "query_collections" {
				s.requireResponse(key, method, strings.Replace(path, "/main/", "/scoped/", 1), body, foreignIDStatus)
				s.requireResponse(key, method, strings.Replace(path, "/main/", "/*/", 1), body, foreignIDStatus)
			}
		})
		s.requireResponse(key, "GET", apiPath+"/tenants/*/databases/*/collections/notes", "", 200, ownCollectionID)
		s.requireResponse(key, "GET", apiPath+"/auth/identity", "", 200, `"tenant":"other","databases":["scoped"]`)
	}
	s.requireUnchanged(owner)
}

func TestCollectionKeyReachesNoOtherCollection(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("other")
	collectionsPath := owner.databasePath + "/collections"
	ownID := s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"scoped"}`, 200).getField(t, "id")
	key := s.createKey(owner, `{"database":"main","collection":"scoped"}`)
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		if strings.Contains(r.pattern, "{database}/") {
			s.requireResponse(key, method, path, body, 403, "outside the scope")
		}
	})
	for name, expectedStatus := range map[string]int{"scoped": 200, "notes": 403, "missing": 403} {
		s.requireResponse(key, "GET", collectionsPath+"/"+name, "", expectedStatus, ownID)
		s.requireResponse(key, "POST", collectionsPath, `{"get_or_create":true,"name":"`+name+`"}`, expectedStatus, ownID)
	}
	s.requireResponse(owner.key, "POST", owner.databasePath+"/swap_collections", `{"names":["notes","scoped"]}`, 200)
	s.requireResponse(key, "GET", collectionsPath+"/scoped", "", 403)
	s.requireResponse(key, "GET", collectionsPath+"/notes", "", 200, ownID)
}

func TestCollectionKeyCoversUndeletesAndNoFork(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("other")
		collectionsPath := owner.databasePath + "/collections"
		// undelete deletes path, and restores the only entry of the bin at binPath.
		undelete := func(path, binPath, body string) {
			s.requireResponse(testAdminKey, "DELETE", path, "", 200)
			entry := s.requireResponse(testAdminKey, "GET", binPath, "", 200)
			entry.body = entry.body[1 : len(entry.body)-1]
			s.requireResponse(testAdminKey, "POST", binPath+"/"+entry.getField(t, "id")+"/restore", body, 200)
		}
		var keys []string
		for index, paths := range [][3]string{
			{collectionsPath + "/notes", owner.databasePath + "/deleted_collections", "{}"},
			{owner.databasePath, owner.path + "/deleted_databases", "{}"},
			{owner.path, apiPath + "/deleted_tenants", `{"restore_keys":true}`},
		} {
			keys = append(keys, s.createKey(owner, collectionKeyBody))
			undelete(paths[0], paths[1], paths[2])
			for keyIndex, key := range keys {
				ownPath := collectionsPath + "/" + s.requireResponse(key, "GET", collectionsPath+"/notes", "", 200).getField(t, "id")
				s.requireResponse(key, "POST", ownPath+"/get", "{}", 200, "secret-other")
				forkName := fmt.Sprintf("fork-%d-%d", index, keyIndex)
				forkID := s.requireResponse(owner.key, "POST", ownPath+"/fork", `{"new_name":"`+forkName+`"}`, 200).getField(t, "id")
				s.requireResponse(key, "POST", collectionsPath+"/"+forkID+"/get", "{}", 403, "outside the scope")
				s.requireResponse(key, "GET", collectionsPath+"/"+forkName, "", 403, "outside the scope")
			}
		}
	})
}

func TestRotatedKeyKeepsItsRestrictionsAndExpires(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner, expiryField := s.createTenant("owner"), `"expires_at":"`+time.Now().Add(time.Minute).UTC().Format(time.RFC3339)+`"`
		created := s.requireResponse(testAdminKey, "POST", owner.path+"/keys", `{"name":"ci","database":"main","read_only":true,`+expiryField+`}`, 200, `"key":"lvr_`)
		key := s.requireResponse(testAdminKey, "POST", owner.path+"/keys/"+created.getField(t, "id")+"/rotate", "", 200,
			`"key":"lvr_`, `"name":"ci","scope":"database","database":"main",`+expiryField).getField(t, "key")
		time.Sleep(58 * time.Second)
		s.requireResponse(key, "GET", owner.collectionPath+"/count", "", 200)
		s.requireResponse(key, "POST", owner.collectionPath+"/delete", `{"ids":["a"]}`, 403, "read-only")
		s.requireResponse(key, "GET", owner.path+"/databases", "", 403, "outside the scope")
		time.Sleep(2 * time.Second)
		s.requireResponse(key, "GET", owner.collectionPath+"/count", "", 401, "expired at")
	})
}

func TestInvalidKeyRequestsCreateNoKey(t *testing.T) {
	s := startServer(t, Config{})
	keysPath := apiPath + "/tenants/default_tenant/keys"
	for body, expectedStatus := range map[string]int{
		`{"database":""}`: 400, `{"database":"*"}`: 400, `{"collection":"notes"}`: 400, `{"database":"default_database","collection":""}`: 400,
		`{"expires_at":"2001-01-01T00:00:00Z"}`: 400, `{"expires_at":"9999-12-31T23:00:00-05:00"}`: 400, `{"expires_at":5}`: 400,
		`{"name":"a\u001b"}`: 400, `{"name":"` + strings.Repeat("a", 129) + `"}`: 400,
		`{"database":"missing"}`: 404, `{"database":"default_database","collection":"missing"}`: 404,
	} {
		s.requireResponse(testAdminKey, "POST", keysPath, body, expectedStatus)
	}
	s.requireResponse(testAdminKey, "GET", keysPath, "", 200, "[]")
}

func TestSuspendedTenantIsRefusedOnEveryRoute(t *testing.T) {
	s := startServer(t, Config{})
	owner, neighbor := s.createTenant("other"), s.createTenant("neighbor")
	s.requireResponse(testAdminKey, "POST", owner.path+"/suspend", "", 200)
	forEachRequest(s, owner, owner, func(r *route, method, path, body string) {
		if r.access != accessPublic {
			s.requireResponse(owner.key, method, path, body, 403, "Tenant [other] is suspended")
		}
	})
	s.requireUnchanged(neighbor)
	s.requireResponse(testAdminKey, "GET", owner.path, "", 200, `"suspended":true`)
	s.requireResponse(testAdminKey, "POST", owner.collectionPath+"/get", "{}", 200, "secret-other")
	s.requireResponse(testAdminKey, "POST", owner.path+"/resume", "", 200)
	s.requireUnchanged(owner)
}
