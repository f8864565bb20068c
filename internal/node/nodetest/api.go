package nodetest

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"testing"
)

// DefaultCollectionsPath is the path of the default database's collections.
const DefaultCollectionsPath = "/tenants/default_tenant/databases/default_database/collections"

// Object is a JSON object.
type Object = map[string]any

// API is a minimal client of one query node's HTTP API. It never retries.
type API struct {
	HTTPClient    *http.Client
	Endpoint, Key string
	// IdempotencyKey, if not empty, is sent with IssueTime in every request.
	IdempotencyKey, IssueTime string
	// SkipsRecycleBin makes deletions permanent.
	SkipsRecycleBin bool
}

// SendRequest sends body, unless nil, to a path below /api/v2, and decodes a successful response into
// result, unless nil. Any other status is also an error. The status is 0 if there was no response.
func (a API) SendRequest(ctx context.Context, method, path string, body, result any) (status int, err error) {
	var encoded []byte
	if body != nil {
		if encoded, err = json.Marshal(body); err != nil {
			return 0, err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, a.Endpoint+"/api/v2"+path, bytes.NewReader(encoded))
	if err != nil {
		return 0, err
	}
	if a.IdempotencyKey != "" {
		request.Header.Set("Idempotency-Key", a.IdempotencyKey)
		request.Header.Set("X-Logvec-Issue-Time", a.IssueTime)
	}
	request.Header.Set("Authorization", "Bearer "+a.Key)
	request.Header.Set("Content-Type", "application/json")
	if a.SkipsRecycleBin {
		request.Header.Set("x-logvec-permanent", "true")
	}
	response, err := a.HTTPClient.Do(request)
	if err != nil {
		return 0, err
	}
	defer func() { _ = response.Body.Close() }()
	data, err := io.ReadAll(response.Body)
	switch {
	case err != nil:
		return 0, err
	case response.StatusCode >= http.StatusMultipleChoices:
		err = fmt.Errorf("%s %s: status=%d body=%s", method, path, response.StatusCode, data)
	case result != nil:
		err = json.Unmarshal(data, result)
	}
	return response.StatusCode, err
}

// RequireSuccess is SendRequest that fails the test on an error.
func (a API) RequireSuccess(t testing.TB, method, path string, body, result any) {
	t.Helper()
	if _, err := a.SendRequest(t.Context(), method, path, body, result); err != nil {
		t.Fatal(err)
	}
}

// DeletePermanently deletes a collection, database or tenant without the recycle bin.
func (a API) DeletePermanently(t testing.TB, path string) {
	t.Helper()
	a.SkipsRecycleBin = true
	a.RequireSuccess(t, http.MethodDelete, path, nil, nil)
}

// GetOrCreateCollection returns the path of a collection in the default database.
func (a API) GetOrCreateCollection(t testing.TB, name string) string {
	t.Helper()
	var created struct{ ID string }
	a.RequireSuccess(t, http.MethodPost, DefaultCollectionsPath, Object{"name": name, "get_or_create": true}, &created)
	return DefaultCollectionsPath + "/" + created.ID
}

// GetIDs returns the IDs of all records of a collection, in insertion order.
func (a API) GetIDs(t testing.TB, collectionPath string) []string {
	t.Helper()
	var records struct{ IDs []string }
	a.RequireSuccess(t, http.MethodPost, collectionPath+"/get", Object{"include": []string{}}, &records)
	return records.IDs
}
