package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"path"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/query/accounting"
)

func TestSlowRequestsAreRankedAndLoggedWithoutNames(t *testing.T) {
	var output bytes.Buffer
	runInVirtualTime(t, Config{Logger: slog.New(slog.NewTextHandler(&output, nil))}, func(t *testing.T, s *testServer) {
		const requestCount = 3 * slowLogBurst
		owner := s.createTenant("acme")
		s.interceptAppends(func(_ context.Context, execute func() ([]byte, error)) ([]byte, error) {
			time.Sleep(DefaultSlowRequestThreshold)
			return execute()
		})
		var clients sync.WaitGroup
		for range requestCount {
			clients.Go(func() {
				s.sendText(owner.key, "POST", owner.collectionPath+"/add", `{"ids":["secret"],"embeddings":[[1]]}`)
			})
		}
		clients.Wait()
		synctest.Wait()
		text := output.String()
		if strings.Count(text, `msg="slow request"`) != slowLogBurst || strings.Count(text, path.Base(owner.collectionPath)+"/add") != slowLogBurst ||
			strings.Contains(text, "acme") || strings.Contains(text, "main") || strings.Contains(text, "secret") {
			t.Errorf("expected %d slow requests with the collection ID and no name in:\n%s", slowLogBurst, text)
		}
		rows := s.gateway.config.Queries.GetRecorder().CreateReport().SelectTop(5, accounting.ByLatency).Collections
		if len(rows) != 1 || rows[0].CollectionID != path.Base(owner.collectionPath) || rows[0].SlowCount != requestCount {
			t.Errorf("rows=%+v, expected %d slow requests of %s", rows, requestCount, owner.collectionPath)
		}
	})
}

func TestRefusalsCountOnlyForTheTenantOfTheKey(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		limited, refusalCount := s.createTenant("limited"), int64(0)
		s.requireResponse(testAdminKey, "PUT", limited.path+"/quota", `{"requests_per_second":1}`, 200)
		for range 200 {
			if s.sendText(limited.key, "GET", limited.collectionPath+"/count", "").status == 429 {
				refusalCount++
			}
			foreignPath := strings.Replace(limited.collectionPath, "limited", "foreign", 1) + "/count"
			s.requireResponse(limited.key, "GET", foreignPath, "", 403)
			s.requireResponse("", "GET", foreignPath, "", 401)
		}
		report := s.gateway.config.Queries.GetRecorder().CreateReport()
		for _, rows := range [][]accounting.Row{report.Tenants, report.Collections} {
			if len(rows) != 1 || rows[0].Tenant != "limited" || rows[0].RefusalCount != refusalCount || refusalCount == 0 {
				t.Errorf("rows=%+v, expected only tenant limited with refusal_count=%d", rows, refusalCount)
			}
		}
	})
}
