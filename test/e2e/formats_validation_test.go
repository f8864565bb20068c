package e2e

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

const (
	textTenant      = "/tenants/text-tenant"
	textCollections = textTenant + "/databases/main/collections"
	// textRecordCount suffices for a stored text index.
	textRecordCount = 1200
)

// validationExpectation describes the state that 8c53c575 added: case-folded text indexes, encoded versions, swaps by ID, and
// suspensions and deletions in the list of revocations.
type validationExpectation struct {
	TextPath, SwappedID      string
	RecordVersion            uint64
	SuspendedKey, DeletedKey string
}

func searchText(t *testing.T, api nodetest.API, path, query string) []string {
	var result struct{ IDs [][]string }
	search := nodetest.Object{"rank": nodetest.Object{"$bm25": nodetest.Object{"query": query}}}
	api.RequireSuccess(t, http.MethodPost, path+"/search", nodetest.Object{"searches": []any{search}}, &result)
	return result.IDs[0]
}

// writeTextIndex needs the admin key and a compactor.
func (e *validationExpectation) writeTextIndex(t *testing.T, api nodetest.API) {
	var created struct{ ID string }
	api.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": "text-tenant"}, nil)
	api.RequireSuccess(t, http.MethodPost, textTenant+"/databases", nodetest.Object{"name": "main"}, nil)
	api.RequireSuccess(t, http.MethodPost, textCollections, nodetest.Object{"name": "texts"}, &created)
	e.TextPath = textCollections + "/" + created.ID
	var request columns
	for index := range textRecordCount {
		request.IDs, request.Embeddings = append(request.IDs, fmt.Sprint("text-", index)), append(request.Embeddings, []float32{1, 2})
		request.Documents = append(request.Documents, fmt.Sprintf("Straße%d %s", index, strings.Repeat("filler ", 100)))
		request.Metadatas = append(request.Metadatas, fmt.Appendf(nil, `{"terms":{"indices":[%d],"values":[1.5]}}`, index))
	}
	// The search requests the text index, which the flush of the second write stores.
	for range 2 {
		api.RequireSuccess(t, http.MethodPost, e.TextPath+"/upsert", request, nil)
		waitUntilIndexed(t, api, e.TextPath)
		searchText(t, api, e.TextPath, "strasse7")
	}
	api.RequireSuccess(t, http.MethodPost, e.TextPath+"/changes", nodetest.Object{"limit": 1}, nil)
}

// writeLogEntries follows the backup.
func (e *validationExpectation) writeLogEntries(t *testing.T, api nodetest.API) {
	api.RequireSuccess(t, http.MethodPost, e.TextPath+"/delete", nodetest.Object{"ids": []string{"text-8"}}, nil)
	var read struct{ Versions []uint64 }
	api.RequireSuccess(t, http.MethodPost, e.TextPath+"/get", nodetest.Object{"ids": []string{"text-7"}, "include": []string{"versions"}}, &read)
	e.RecordVersion = read.Versions[0]
	var first, second struct{ ID, Key string }
	api.RequireSuccess(t, http.MethodPost, textCollections, nodetest.Object{"name": "first"}, &first)
	api.RequireSuccess(t, http.MethodPost, textCollections, nodetest.Object{"name": "second"}, &second)
	swap := nodetest.Object{"names": []string{"first", "second"}, "ids": []string{first.ID, second.ID}}
	api.RequireSuccess(t, http.MethodPost, textTenant+"/databases/main/swap_collections", swap, nil)
	e.SwappedID = second.ID
	for name, secret := range map[string]*string{"suspended": &e.SuspendedKey, "deleted": &e.DeletedKey} {
		api.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": name}, nil)
		api.RequireSuccess(t, http.MethodPost, "/tenants/"+name+"/keys", nodetest.Object{}, &first)
		*secret = first.Key
	}
	api.RequireSuccess(t, http.MethodPost, "/tenants/suspended/suspend", nodetest.Object{}, nil)
	api.RequireSuccess(t, http.MethodDelete, "/tenants/deleted", nil, nil)
}

// requireState needs the admin key. It changes a record, so it runs once for each cluster.
func (e *validationExpectation) requireState(t *testing.T, api nodetest.API, isRestored bool) {
	if e.TextPath == "" {
		return
	}
	if ids := searchText(t, api, e.TextPath, "STRASSE7"); !slices.Equal(ids, []string{"text-7"}) {
		t.Errorf("the text search has ids=%v, expected text-7", ids)
	}
	update := nodetest.Object{"ids": []string{"text-7"}, "uris": []string{"updated"}, "if_versions": []uint64{e.RecordVersion}}
	expectedStatus := http.StatusOK
	if isRestored {
		expectedStatus = http.StatusConflict
	}
	if status, err := api.SendRequest(t.Context(), http.MethodPost, e.TextPath+"/update", update, nil); status != expectedStatus {
		t.Errorf("the update with version=%d has status=%d error=%v, expected %d", e.RecordVersion, status, err, expectedStatus)
	}
	if isRestored {
		return
	}
	var swapped struct{ ID string }
	if api.RequireSuccess(t, http.MethodGet, textCollections+"/first", nil, &swapped); swapped.ID != e.SwappedID {
		t.Errorf("the swapped name has id=%s, expected %s", swapped.ID, e.SwappedID)
	}
	requireKeyStatus(t, api.Endpoint, e.SuspendedKey, http.StatusForbidden)
	requireKeyStatus(t, api.Endpoint, e.DeletedKey, http.StatusUnauthorized)
}

func requireKeyStatus(t *testing.T, endpoint, key string, expectedStatus int) {
	t.Helper()
	if status, err := newAPI(endpoint, key).SendRequest(t.Context(), http.MethodGet, "/auth/identity", nil, nil); status != expectedStatus {
		t.Errorf("the API key gets status=%d error=%v, expected %d", status, err, expectedStatus)
	}
}
