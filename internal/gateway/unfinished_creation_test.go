package gateway

import (
	"context"
	"encoding/json"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestListedCollectionWithUnfinishedCreationIsNeverReportedMissing(t *testing.T) {
	const collectionsPath, upsertBody = defaultDatabasePath + "/collections", `{"ids":["a"],"embeddings":[[1]]}`
	s := startServer(t, Config{})
	s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
		if isCommand && address.Service == statemachine.ServiceCollections {
			return nil, errcode.Errorf(errcode.Unavailable, "the disk is full")
		}
		return execute()
	})
	s.requireResponse(testAdminKey, "POST", collectionsPath, `{"name":"notes"}`, 504)
	var listed []struct{ ID string }
	requireNoError(t, json.Unmarshal([]byte(s.requireResponse(testAdminKey, "GET", collectionsPath, "", 200, `"notes"`).body), &listed))
	s.requireResponse(testAdminKey, "GET", collectionsPath+"_count", "", 200, "1")
	s.requireResponse(testAdminKey, "POST", collectionsPath, `{"name":"notes"}`, 409)
	s.requireResponse(testAdminKey, "GET", collectionsPath+"/notes", "", 503)

	path := collectionsPath + "/" + listed[0].ID
	requireReadStatus := func(expectedStatus int) {
		t.Helper()
		s.requireResponse(testAdminKey, "GET", collectionsPath+"/by-id/"+listed[0].ID, "", expectedStatus)
		s.requireResponse(testAdminKey, "GET", path+"/count", "", expectedStatus)
		s.requireResponse(testAdminKey, "GET", path+"/indexing_status", "", expectedStatus)
		s.requireResponse(testAdminKey, "POST", path+"/get", "{}", expectedStatus)
		s.requireResponse(testAdminKey, "POST", path+"/query", `{"query_embeddings":[[1]]}`, expectedStatus)
	}
	requireReadStatus(503)
	s.log.SetInterceptor(nil)
	s.requireResponse(testAdminKey, "GET", collectionsPath, "", 200, listed[0].ID)
	s.requireResponse(testAdminKey, "POST", path+"/upsert", upsertBody, 200)
	requireReadStatus(200)
	s.requireResponse(testAdminKey, "DELETE", collectionsPath+"/notes", "", 200)
	requireReadStatus(404)
}
