package gateway

import (
	"net/http"
	"testing"
)

func TestTextSearchFoldsCase(t *testing.T) {
	s := startServerOn(t, Config{}, listenOnLoopback(t), &http.Transport{})
	owner := s.createTenant("owner")
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/add", `{"ids":["greek"],"embeddings":[[1]],"documents":["ΚΑΦΕΣ Köln"]}`, 201)
	requireResult := func(query, expectedIDs string) {
		t.Helper()
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/search", `{"searches":[{"rank":{"$bm25":{"query":"`+query+`"}}}]}`, 200, `"ids":[[`+expectedIDs+`]]`)
	}
	requireResult(`k\u00f6ln`, `"greek"`)
	for _, query := range []string{"köln", `ko\u0308ln`, "καφες"} {
		requireResult(query, `"greek"`)
	}
}
