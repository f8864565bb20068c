package gateway

import (
	"net/http"
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
)

func TestOrdersSearchesAndSchemasWaitForTheClusterVersion(t *testing.T) {
	s := startServerAtVersion(t, version.Base, Config{}, listenOnLoopback(t), &http.Transport{})
	owner := s.createTenant("owner")
	collectionsPath := owner.databasePath + "/collections"
	requests := [][2]string{
		{owner.collectionPath + "/get", `{"order_by":[{"key":"k"}]}`},
		{owner.collectionPath + "/get", `{"cursor":"","limit":1}`},
		{owner.collectionPath + "/delete", `{"where":{"k":{"$lt":"a"}}}`},
		{owner.collectionPath + "/count", `{"group_by":"k"}`},
		{owner.collectionPath + "/search", `{"searches":[{}]}`},
		{owner.collectionPath + "/update", `{"ids":["a"],"metadatas":[{"k":{"indices":[],"values":[]}}]}`},
		{collectionsPath, `{"name":"sparse","schema":{"keys":{"k":{"sparse_vector":{"sparse_vector_index":{}}}}}}`},
	}
	for _, request := range requests {
		s.requireResponse(owner.key, "POST", request[0], request[1], 501, "cluster finalize")
	}
	const schema = `"schema":{"defaults":{"int":{"int_inverted_index":{"enabled":false}}}}`
	s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"before",`+schema+`}`, 200, `"int_inverted_index":{"enabled":true`)
	s.log.RaiseVersion(version.Binary)
	for _, request := range requests {
		s.requireResponse(owner.key, "POST", request[0], request[1], 200)
	}
	s.requireResponse(owner.key, "POST", collectionsPath, `{"name":"after",`+schema+`}`, 200, `"int_inverted_index":{"enabled":false`)
}

func TestTextSearchFoldsCaseFromItsClusterVersion(t *testing.T) {
	s := startServerAtVersion(t, version.StateValidation-1, Config{}, listenOnLoopback(t), &http.Transport{})
	owner := s.createTenant("owner")
	s.requireResponse(owner.key, "POST", owner.collectionPath+"/add", `{"ids":["greek"],"embeddings":[[1]],"documents":["ΚΑΦΕΣ Köln"]}`, 201)
	requireResult := func(query, expectedIDs string) {
		t.Helper()
		s.requireResponse(owner.key, "POST", owner.collectionPath+"/search", `{"searches":[{"rank":{"$bm25":{"query":"`+query+`"}}}]}`, 200, `"ids":[[`+expectedIDs+`]]`)
	}
	requireResult(`k\u00f6ln`, `"greek"`)
	requireResult("καφες", "")
	s.log.RaiseVersion(version.StateValidation)
	for _, query := range []string{"köln", `ko\u0308ln`, "καφες"} {
		requireResult(query, `"greek"`)
	}
}
