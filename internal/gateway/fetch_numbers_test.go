package gateway

import (
	"strings"
	"testing"
)

func TestLargeFloatsOfJavaScriptAreAcceptedOnlyFromFetch(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		path := s.createCollection(defaultDatabasePath)
		requireFetchResponse := func(route, body string, status int, expected ...string) {
			t.Helper()
			request := s.createRequest(testAdminKey, "POST", path+route, strings.NewReader(body))
			request.Header.Set("Sec-Fetch-Mode", "cors")
			s.sendRequest(request).requireContent(t, body, status, expected...)
		}
		// These are the texts of 2^64, of the next float64, and of -2^64 in JSON.stringify.
		requireFetchResponse("/add", `{"ids":["a","b","c"],"embeddings":[[1],[1],[1]],`+
			`"metadatas":[{"k":18446744073709552000},{"k":18446744073709556000},{"k":[-18446744073709552000]}]}`, 201)
		const selection = `{"where":{"k":18446744073709552000}}`
		requireFetchResponse("/get", selection, 200, `"ids":["a"]`, `"k":1.8446744073709552e`)
		requireFetchResponse("/delete", `{"where":{"k":18446744073709552001}}`, 400, "float64 would round")
		s.requireResponse(testAdminKey, "POST", path+"/delete", selection, 400, "float64 would round")
		// This is the text of 2^62.
		const array = `{"ids":["d"],"embeddings":[[1]],"metadatas":[{"k":[4611686018427388000,0.5]}]}`
		s.requireResponse(testAdminKey, "POST", path+"/add", array, 400, "float64 would round")
		requireFetchResponse("/add", strings.Replace(array, "8000", "8001", 1), 400, "float64 would round")
		// A filter reads that text as an int64, so it would miss the float.
		requireFetchResponse("/add", array, 400, "float64 would round")
		requireFetchResponse("/add", strings.Replace(array, "0.5", "1", 1), 201)
		requireFetchResponse("/get", `{"where":{"k":{"$contains":4611686018427388000}}}`, 200, `"ids":["d"]`)
		requireFetchResponse("/add", `{"ids":["e"],"embeddings":[[1]],"metadatas":[{"k":[18446744073709552000,0.5]}]}`, 201)
		requireFetchResponse("/get", `{"where":{"k":{"$contains":18446744073709552000}}}`, 200, `"ids":["e"]`)
	})
}
