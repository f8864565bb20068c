package isolation

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/node"
)

// The neighbor's unflushed record retains the WAL, so every later command stays in it.
func TestNoTenantCanFillTheWAL(t *testing.T) {
	const collectionsPath = "/tenants/default_tenant/databases/default_database/collections"
	text := strings.Repeat("x", 15_000)
	for name, sendWrite := range map[string]func(context.Context, *fixture) (int, error){
		"collection metadata": func(ctx context.Context, f *fixture) (int, error) {
			return f.GetAPI(0).SendRequest(ctx, http.MethodPut, f.path, object{"new_metadata": object{"text": text}}, nil)
		},
		"deleted collections": func(ctx context.Context, f *fixture) (int, error) {
			var created struct{ ID string }
			if status, err := f.GetAPI(0).SendRequest(ctx, http.MethodPost, collectionsPath, object{"name": "temporary"}, &created); err != nil {
				return status, err
			}
			records := object{"ids": []string{"a"}, "embeddings": [][]int{{1}}, "documents": []string{text + text}}
			if status, err := f.GetAPI(0).SendRequest(ctx, http.MethodPost, collectionsPath+"/"+created.ID+"/add", records, nil); err != nil {
				return status, err
			}
			return f.GetAPI(0).SendRequest(ctx, http.MethodDelete, collectionsPath+"/temporary", nil, nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const walBytes = 8 << 20
				f := startFixture(t, func(config *node.LogConfig) { config.WALBytes = walBytes })
				f.ShutDownNode("compactor-0")
				f.requireNeighborIsServed()
				for sentBytes := 0; ; sentBytes += len(text) {
					time.Sleep(10 * time.Millisecond)
					status, err := sendWrite(t.Context(), f)
					if status == http.StatusTooManyRequests && sentBytes > walBytes/4 {
						break
					}
					if err != nil || sentBytes > walBytes {
						t.Fatalf("sent_bytes=%d error = %v, expected 429 near wal_bytes=%d", sentBytes, err, walBytes)
					}
				}
				f.requireNeighborIsServed()
			})
		})
	}
}
