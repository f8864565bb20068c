package gateway

import (
	"bytes"
	"encoding/json"
	"io"
	"runtime"
	"strings"
	"testing"
)

func TestResponseThatEscapesMakeLargeIsStreamed(t *testing.T) {
	const vectorCount, documentBytes = 200, 60_000
	s := startServer(t, Config{})
	path := s.createCollection(defaultDatabasePath)
	document := strings.Repeat(`\u0001`, documentBytes)
	s.requireResponse(testAdminKey, "POST", path+"/add", `{"ids":["a"],"embeddings":[[1]],"documents":["`+document+`"]}`, 201)
	requestBody := `{"query_embeddings":[` + strings.Repeat("[1],", vectorCount-1) + `[1]]}`
	text := bytes.NewBuffer(make([]byte, 0, (vectorCount+1)*len(document)))
	for _, readBytes := range []int64{1000, 1 << 30} { // The first client leaves early.
		var before, after runtime.MemStats
		text.Reset()
		runtime.ReadMemStats(&before)
		response, err := s.client.Do(s.createRequest(testAdminKey, "POST", path+"/query", strings.NewReader(requestBody)))
		requireNoError(t, err)
		_, err = text.ReadFrom(io.LimitReader(response.Body, readBytes))
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		if runtime.ReadMemStats(&after); after.TotalAlloc-before.TotalAlloc > 3*vectorCount*documentBytes {
			t.Errorf("allocated_bytes=%d, expected less than half of the response", after.TotalAlloc-before.TotalAlloc)
		}
	}
	remainders := bytes.Split(text.Bytes(), []byte(document))
	if len(remainders) != vectorCount+1 || !json.Valid(bytes.Join(remainders, nil)) {
		t.Errorf("the response of %d bytes is not JSON with %d documents", text.Len(), vectorCount)
	}
}
