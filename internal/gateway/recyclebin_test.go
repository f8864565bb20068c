package gateway

import (
	"path"
	"testing"
	"time"
)

func (s *testServer) deleteWithHeader(key, path, permanentValue string, expectedStatus int) {
	s.t.Helper()
	request := s.createRequest(key, "DELETE", path, nil)
	request.Header.Set(permanentHeader, permanentValue)
	s.sendRequest(request).requireContent(s.t, "DELETE "+path, expectedStatus)
}

func TestUnknownValueOfThePermanentHeaderDeletesNothing(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		for _, deletedPath := range []string{owner.databasePath + "/collections/notes", owner.databasePath, owner.path} {
			s.deleteWithHeader(testAdminKey, deletedPath, "yes", 400)
		}
		s.requireUnchanged(owner)
	})
}

func TestBinCountsInTheStorageQuotaUntilItIsPurged(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		binPath := owner.databasePath + "/deleted_collections/"
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/upsert", formatUpsert(6000), 200)
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1000,"max_collections":1}`, 200)
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/fork", `{"new_name":"fork"}`, 422, "max_stored_bytes")
		s.deleteWithHeader(owner.key, owner.databasePath+"/collections/notes", "false", 200)
		restored := s.requireResponse(owner.key, "POST", binPath+path.Base(owner.collectionPath)+"/restore", "", 200)
		s.requireResponse(owner.key, "DELETE", owner.databasePath+"/collections/notes", "", 200)
		entryPath, successorPath := binPath+restored.getField(t, "id"), s.createCollection(owner.databasePath)
		s.requireResponse(owner.key, "POST", entryPath+"/restore", `{"name":"second"}`, 422, "max_collections")
		s.requireResponse(owner.key, "POST", successorPath+"/upsert", formatUpsert(1), 422, "max_stored_bytes")
		s.requireResponse(owner.key, "POST", entryPath+"/purge", "{}", 200)
		time.Sleep(3 * time.Second)
		s.requireResponse(owner.key, "POST", successorPath+"/upsert", formatUpsert(1), 200)
	})
}

func TestEntryOfAnotherBinIsNotFound(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		caller, other := s.createTenant("caller"), s.createTenant("other")
		s.requireResponse(other.key, "POST", other.path+"/databases", `{"name":"second"}`, 200)
		s.requireResponse(other.key, "DELETE", other.databasePath+"/collections/notes", "", 200)
		for _, binPath := range []string{
			caller.databasePath + "/deleted_collections/", other.path + "/databases/second/deleted_collections/",
			other.path + "/deleted_databases/", tenantBinPath + "/",
		} {
			for _, id := range []string{path.Base(other.collectionPath), "notes", "1"} {
				s.requireResponse(testAdminKey, "POST", binPath+id+"/restore", "{}", 404, "recycle bin")
				s.requireResponse(testAdminKey, "POST", binPath+id+"/purge", "{}", 404, "recycle bin")
			}
		}
		s.requireResponse(other.key, "GET", other.databasePath+"/deleted_collections", "", 200, `"name":"notes"`)
	})
}
