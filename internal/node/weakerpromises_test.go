package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestKnownIssueTextSearchOfAReadOnlyKeyRaisesTheStoredBytes(t *testing.T) {
	const rowCount, tenantPath = 4200, "/tenants/default_tenant"
	synctest.Test(t, func(t *testing.T) {
		admin := nodetest.Start(t, nodetest.Options{LogNodeCount: 1, QueryNodeCount: 1, ShardCount: 1, ConfigureLog: func(config *node.LogConfig) {
			config.Policy.FlushAge, config.Policy.LargeBytes = time.Second, 1<<20
		}}).GetAPI(0)
		path := admin.GetOrCreateCollection(t, "notes")
		ids, embeddings, documents := make([]string, rowCount), make([][]int, rowCount), make([]string, rowCount)
		for index := range ids {
			ids[index], embeddings[index], documents[index] = fmt.Sprint(index), []int{index}, fmt.Sprint(index, strings.Repeat(" memorandum", 60))
		}
		admin.RequireSuccess(t, http.MethodPost, path+"/add", map[string]any{"ids": ids, "embeddings": embeddings, "documents": documents}, nil)
		readStoredBytes := func() int64 {
			time.Sleep(15 * time.Second)
			var usage struct {
				StoredBytes int64 `json:"stored_bytes"`
			}
			admin.RequireSuccess(t, http.MethodGet, tenantPath+"/usage", nil, &usage)
			return usage.StoredBytes
		}
		var created struct{ Key string }
		admin.RequireSuccess(t, http.MethodPost, tenantPath+"/keys", map[string]bool{"read_only": true}, &created)
		reader, earlierBytes := admin, readStoredBytes()
		reader.Key = created.Key
		search := map[string]any{"rank": map[string]any{"$bm25": map[string]string{"query": "7"}}}
		reader.RequireSuccess(t, http.MethodPost, path+"/search", map[string]any{"searches": []any{search}}, nil)
		if laterBytes := readStoredBytes(); laterBytes <= earlierBytes {
			t.Errorf("stored_bytes=%d after %d; remove that case of R11 from docs/known-issues.md", laterBytes, earlierBytes)
		}
	})
}
