package gateway

import (
	"path"
	"testing"
)

func TestCommonMistakesGetTheirRemedy(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	for _, method := range []string{"GET", "DELETE"} {
		s.requireResponse(owner.key, method, owner.collectionPath, "", 404, "it is the ID of collection [notes]")
		const unusedID = "00000000-0000-4000-8000-000000000000"
		s.requireResponse(owner.key, method, path.Dir(owner.collectionPath)+"/"+unusedID, "", 404, `does not exist"`)
	}
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/query", `{"query_texts":["a"]}`, 400, "the server has no embedding model")
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/functions/attach", `{}`, 501, "changes route")
	s.requireUnchanged(owner)
}

func TestStorageQuotaAdmitsAnUpdateThatOnlyRemovesKeys(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		s.requireResponse(testAdminKey, "PUT", owner.path+"/quota", `{"max_stored_bytes":1}`, 200)
		s.measureStoredBytes(owner.collectionPath)
		for fields, expectedStatus := range map[string]int{
			`"metadatas":[{"k":null}]`: 200, `"metadatas":[{"k":null,"j":1}]`: 422, `"documents":["a"]`: 422, `"uris":["a"]`: 422, `"embeddings":[[1]]`: 422,
		} {
			s.requireResponse(owner.key, "POST", owner.collectionPath+"/update", `{"ids":["secret-acme"],`+fields+"}", expectedStatus)
		}
	})
}
