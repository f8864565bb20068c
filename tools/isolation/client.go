package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

var httpClient = &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}

type object = map[string]any

type request struct {
	method, path string
	body         []byte
	// createVariant, if not nil, replaces the request each time that a client sends it.
	createVariant func(clientIndex, requestIndex int) request
}

// getTimeout is 2 s more than the server's deadline, which starts again after the upload of a body above 1 MiB, and
// grows with each 64 MiB.
func (r request) getTimeout() time.Duration {
	return 2*time.Second + statemachine.RequestTimeout*time.Duration(1+min(1, len(r.body)>>20)+len(r.body)>>26)
}

func newPost(path string, body any) request { return newRequest(http.MethodPost, path, body) }

func newRequest(method, path string, body any) request {
	encoded, _ := json.Marshal(body) // Every body is built from encodable values.
	return request{method: method, path: path, body: encoded}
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

// sendRequest copies the response to output. It returns the status 0 after a transport error or a timeout.
func (t *tenant) sendRequest(ctx context.Context, sent request, output io.Writer) (status int) {
	ctx, cancel := context.WithTimeout(ctx, sent.getTimeout())
	defer cancel()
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
	sent, status := newPost(path, body), http.StatusTooManyRequests
	for attemptCount := 0; status == http.StatusTooManyRequests && attemptCount < 10 && clock.SleepFor(ctx, time.Duration(attemptCount)*time.Second); attemptCount++ {
		response.Reset()
		status = t.sendRequest(ctx, sent, &response)
	}
	if status != http.StatusOK || json.Unmarshal(response.Bytes(), result) != nil {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.setupErr = fmt.Errorf("POST %s: status=%d body=%.300s", path, status, response.Bytes())
	}
}

// dataset describes records whose ID and metadata key "user" are their index.
type dataset struct {
	recordCount, documentBytes int
	// vector, if not nil, sets all but the first four values of each record's vector.
	vector []float32
	// metadata is added to each record.
	metadata object
}

func (t *tenant) addRecords(ctx context.Context, collectionPath string, data dataset) {
	const alphabet, maxBatchBytes = "etaoinshrdlu  ", 16 << 20
	recordBytes := data.documentBytes + 4*len(data.vector) + len(newPost("", data.metadata).body)
	batchSize := min(20_000, max(1, maxBatchBytes/recordBytes))
	for start := 0; start < data.recordCount; start += batchSize {
		columns, document := map[string][]any{}, make([]byte, data.documentBytes)
		for index := start; index < min(start+batchSize, data.recordCount); index++ {
			for position := range document {
				document[position] = alphabet[rand.IntN(len(alphabet))]
			}
			metadata, vector := object{"user": index}, append(generateVector(), data.vector[min(4, len(data.vector)):]...)
			maps.Copy(metadata, data.metadata)
			for name, cell := range (object{"ids": fmt.Sprint(index), "embeddings": wire.CastToBytes(vector), "documents": string(document), "metadatas": metadata}) {
				columns[name] = append(columns[name], cell)
			}
		}
		t.postSetup(ctx, collectionPath+"/upsert", columns, &object{})
	}
	t.postSetup(ctx, collectionPath+"/get", object{"limit": 1, "include": []string{}}, &object{})
}

func generateVector() []float32 {
	return []float32{rand.Float32(), rand.Float32(), rand.Float32(), rand.Float32()}
}

// summary describes the requests of one tenant, successful or not.
type summary struct {
	P99, Max       time.Duration
	CountsByStatus map[int]int
}

func (s summary) hasOnlyStatuses(expected ...int) bool {
	return !slices.ContainsFunc(slices.Collect(maps.Keys(s.CountsByStatus)), func(status int) bool { return !slices.Contains(expected, status) })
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
