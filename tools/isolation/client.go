package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// clientTimeout exceeds the server's request timeout of 10 s. A request that reaches it has the status 0.
const clientTimeout = 12 * time.Second

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}, Timeout: clientTimeout}

type object = map[string]any

type request struct {
	method, path string
	body         []byte
}

func newPost(path string, body any) request {
	encoded, _ := json.Marshal(body) // Every body is built from encodable values.
	return request{http.MethodPost, path, encoded}
}

// tenant is a client with one database and one collection.
type tenant struct {
	Endpoints                            []string
	Key, CollectionsPath, CollectionPath string

	mutex    sync.Mutex // guards setupErr
	setupErr error
}

func createTenant(ctx context.Context, server *cluster, name string) *tenant {
	path := "/tenants/" + name
	t := &tenant{Endpoints: server.Endpoints, Key: server.AdminKey, CollectionsPath: path + "/databases/main/collections"}
	var created struct{ ID, Key string }
	t.postSetup(ctx, "/tenants", object{"name": name}, &created)
	t.postSetup(ctx, path+"/keys", object{}, &created)
	t.postSetup(ctx, path+"/databases", object{"name": "main"}, &created)
	t.postSetup(ctx, t.CollectionsPath, object{"name": "notes"}, &created)
	t.Key, t.CollectionPath = created.Key, t.CollectionsPath+"/"+created.ID
	return t
}

// sendRequest copies the response to output. It returns the status 0 after a transport error.
func (t *tenant) sendRequest(ctx context.Context, sent request, output io.Writer) (status int) {
	httpRequest, err := http.NewRequestWithContext(ctx, sent.method, t.Endpoints[rand.IntN(len(t.Endpoints))]+"/api/v2"+sent.path, bytes.NewReader(sent.body))
	if err != nil {
		return 0
	}
	httpRequest.Header.Set("X-Chroma-Token", t.Key)
	response, err := httpClient.Do(httpRequest)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	if _, err := io.Copy(output, response.Body); err != nil {
		return 0
	}
	return response.StatusCode
}

// postSetup records a failure in setupErr.
func (t *tenant) postSetup(ctx context.Context, path string, body, result any) {
	var response bytes.Buffer
	status := t.sendRequest(ctx, newPost(path, body), &response)
	if status != http.StatusOK || json.Unmarshal(response.Bytes(), result) != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.setupErr = fmt.Errorf("POST %s: status=%d body=%.300s", path, status, response.Bytes())
	}
}

// addRecords writes records whose ID and metadata key "user" are their index.
func (t *tenant) addRecords(ctx context.Context, recordCount, documentBytes int) {
	const alphabet, maxBatchBytes = "etaoinshrdlu  ", 16 << 20
	batchSize := min(20_000, max(1, maxBatchBytes/max(1, documentBytes)))
	for start := 0; start < recordCount; start += batchSize {
		columns, document := map[string][]any{}, make([]byte, documentBytes)
		for index := start; index < min(start+batchSize, recordCount); index++ {
			for position := range document {
				document[position] = alphabet[rand.IntN(len(alphabet))]
			}
			for name, cell := range (object{"ids": fmt.Sprint(index), "embeddings": generateVector(), "documents": string(document), "metadatas": object{"user": index}}) {
				columns[name] = append(columns[name], cell)
			}
		}
		t.postSetup(ctx, t.CollectionPath+"/upsert", columns, &object{})
	}
	t.postSetup(ctx, t.CollectionPath+"/get", object{"limit": 1, "include": []string{}}, &object{})
}

func generateVector() []float32 {
	return []float32{rand.Float32(), rand.Float32(), rand.Float32(), rand.Float32()}
}

// summary describes the requests of one tenant, successful or not.
type summary struct {
	P99, Max       time.Duration
	CountsByStatus map[int]int
}

func (s summary) hasOnlySuccesses() bool {
	return len(s.CountsByStatus) == 1 && s.CountsByStatus[http.StatusOK] > 0
}

// recorder is safe for concurrent use.
type recorder struct {
	mutex     sync.Mutex
	latencies []time.Duration
	statuses  []int
}

func (r *recorder) recordResponse(startTime time.Time, status int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.latencies, r.statuses = append(r.latencies, time.Since(startTime).Round(time.Millisecond)), append(r.statuses, status)
}

func (r *recorder) createSummary() summary {
	slices.Sort(r.latencies)
	created := summary{P99: r.latencies[len(r.latencies)*99/100], Max: slices.Max(r.latencies), CountsByStatus: map[int]int{}}
	for _, status := range r.statuses {
		created.CountsByStatus[status]++
	}
	return created
}
