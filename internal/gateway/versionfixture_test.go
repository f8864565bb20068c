package gateway

import (
	"encoding/json"
	"fmt"
	"strconv"
)

type versionedResponse struct {
	Versions   []uint64 `json:"versions"`
	ReadToken  uint64   `json:"read_token"`
	NextCursor string   `json:"next_cursor"`
}

func (s *testServer) readVersioned(path, body string) (decoded versionedResponse) {
	s.t.Helper()
	requireNoError(s.t, json.Unmarshal([]byte(s.requireResponse(testAdminKey, "POST", path, body, 200).body), &decoded))
	return decoded
}

func (s *testServer) createReadToken(collectionPath string) string {
	s.t.Helper()
	return strconv.FormatUint(s.readVersioned(collectionPath+"/conditional/get", `{}`).ReadToken, 10)
}

func (s *testServer) readVersion(collectionPath string) uint64 {
	s.t.Helper()
	return s.readVersioned(collectionPath+"/get", `{"ids":["a"],"include":["versions"]}`).Versions[0]
}

// createFilledCollection returns the path of a collection with the records "a" and "b", at the offsets 0 and 1.
func (s *testServer) createFilledCollection(name string) string {
	s.t.Helper()
	created := s.requireResponse(testAdminKey, "POST", defaultDatabasePath+"/collections", `{"name":"`+name+`"}`, 200)
	collectionPath := defaultDatabasePath + "/collections/" + created.getField(s.t, "id")
	s.requireResponse(testAdminKey, "POST", collectionPath+"/add", `{"ids":["a","b"],"embeddings":[[1],[2]]}`, 201)
	return collectionPath
}

func formatVersionedUpdate(recordVersion uint64) string {
	return fmt.Sprintf(`{"ids":["a"],"documents":["updated"],"if_versions":[%d]}`, recordVersion)
}

func formatCommit(token string) string {
	return `{"read_token":` + token + `,"operations":[{"operation":"delete","payload":{"ids":["a"]}}]}`
}
