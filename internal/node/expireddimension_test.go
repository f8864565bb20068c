package node_test

import (
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock/clocktest"
)

func TestWriteOfOnlyExpiredRecordsSetsTheDimensionOfACachedView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		clocktest.AdvanceToValidExpiryTimes()
		api := nodetest.Start(t, nodetest.Options{QueryNodeCount: 1, ShardCount: 1}).GetAPI(0)
		path := api.GetOrCreateCollection(t, "notes")
		query := map[string]any{"query_embeddings": [][]int{{1, 2}}, "n_results": 1}
		api.RequireSuccess(t, http.MethodPost, path+"/query", query, nil)
		write := map[string]any{"ids": []string{"a"}, "embeddings": [][]int{{1, 2, 3}}, "metadatas": []any{map[string]int{"logvec:expires_at": 1e9}}}
		api.RequireSuccess(t, http.MethodPost, path+"/add", write, nil)
		if status, err := api.SendRequest(t.Context(), http.MethodPost, path+"/query", query, nil); status != http.StatusBadRequest {
			t.Errorf("status=%d error=%v, expected 400 for the wrong dimension", status, err)
		}
		delete(write, "metadatas")
		api.RequireSuccess(t, http.MethodPost, path+"/add", write, nil)
		var reply struct{ IDs [][]string }
		if api.RequireSuccess(t, http.MethodPost, path+"/query", map[string]any{"query_embeddings": write["embeddings"]}, &reply); len(reply.IDs[0]) != 1 {
			t.Errorf("ids=%v, expected the added record", reply.IDs)
		}
	})
}
