package node_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestStatusPageReportsAPausedObjectStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := nodetest.Start(t, nodetest.Options{})
		requireReport := func(isExpected bool) {
			t.Helper()
			recorder := httptest.NewRecorder()
			cluster.GetNode("query-0").GetStatusPage().ServeHTTP(recorder, httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/", nil))
			if page := recorder.Body.String(); strings.Contains(page, "object store failed") != isExpected {
				t.Errorf("expected a report of the object store: %t; page:\n%s", isExpected, page)
			}
		}
		requireReport(false)
		resumed := make(chan struct{})
		cluster.Store.SetInterceptor(func(ctx context.Context, _ objectstore.Method, _ string, execute func() error) error {
			select {
			case <-resumed:
				return execute()
			case <-ctx.Done():
				return ctx.Err()
			}
		})
		requireReport(true)
		close(resumed)
		requireReport(false)
	})
}
