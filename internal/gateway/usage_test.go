package gateway

import (
	"encoding/json"
	"fmt"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/state/usage"
)

func TestRecreatedTenantStartsWithoutUsage(t *testing.T) {
	runInVirtualTime(t, Config{}, func(_ *testing.T, s *testServer) {
		deleted := s.createTenant("reused")
		expectedUsage := s.requireResponse(deleted.key, "GET", deleted.path+"/usage", "", 200, `"collection_count":1,"records_written":1`).body
		s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
		recreated := s.createTenant("reused")
		for range 2 { // before and after the shards remove the deleted collections
			s.requireResponse(recreated.key, "GET", recreated.path+"/usage", "", 200, expectedUsage)
			time.Sleep(5 * time.Second)
		}
	})
}

// listUsage reports the node's counts, and then reads all pages of one record each.
func (s *testServer) listUsage(query string) (records []usageRecord) {
	s.t.Helper()
	s.gateway.config.Usage.ReportCounts(s.t.Context())
	for cursor := ""; ; {
		var page struct {
			Usage      []usageRecord
			NextCursor string `json:"next_cursor"`
		}
		requireNoError(s.t, json.Unmarshal([]byte(s.requireResponse(testAdminKey, "GET", apiPath+"/usage?limit=1&"+query+cursor, "", 200).body), &page))
		if records, cursor = append(records, page.Usage...), "&cursor="+page.NextCursor; page.NextCursor == "" {
			return records
		}
	}
}

func TestUsageCountsEachKindOfRequest(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		read := func(rowCount uint64) usage.Counts { return usage.Counts{ReadCount: 1, ScannedRowCount: rowCount} }
		write := func(recordCount uint64) usage.Counts {
			return usage.Counts{WriteCount: 1, WrittenRecordCount: recordCount}
		}
		for _, request := range []struct {
			route, body string
			expected    usage.Counts
		}{
			{"POST add", `{"ids":["a","b","c","d"],"embeddings":[[1],[2],[3],[4]],"metadatas":[{"k":2},{"k":2},{"k":2},{"k":3}]}`, write(4)},
			{"POST query", `{"query_embeddings":[[1],[2]],"where":{"k":2}}`, read(10)},
			{"POST query", `{"query_embeddings":[[1]],"ids":["a","b"]}`, read(2)},
			{"POST get", `{}`, read(5)},
			{"POST get", `{"offset":1,"limit":2}`, read(3)},
			{"POST get", `{"ids":["a","missing"]}`, read(2)},
			{"POST get", `{"where":{"k":2},"limit":1}`, read(5)},
			{"POST get", `{"order_by":[{"key":"k"}],"limit":1}`, read(5)},
			{"POST conditional/get", `{"ids":["a"]}`, read(1)},
			{"POST search", `{"searches":[{},{}]}`, read(10)},
			{"GET count", "", read(0)},
			{"POST count", `{"group_by":"k"}`, read(5)},
			{"POST upsert", `{"ids":["a"],"embeddings":[[1]]}`, write(1)},
			{"POST update", `{"ids":["a","missing"],"documents":["x","y"]}`, write(2)},
			{"POST patch", `{"ids":["a","missing"],"metadata":{"j":1}}`, write(2)},
			{"POST patch", `{"ids":["missing"],"metadata":{"j":1}}`, write(1)},
			{"POST patch", `{"ids":["a","d"],"where":{"k":2},"metadata":{"j":1}}`, write(1)},
			{"POST delete", `{"where":{"k":2}}`, write(3)},
			{"POST delete", `{"ids":["d"]}`, write(1)},
			{"POST add", `{"ids":["a"],"embeddings":[[1,2]]}`, usage.Counts{}},
			{"POST query", `{"query_embeddings":[[1,2]]}`, usage.Counts{}},
			{"GET indexing_status", "", usage.Counts{}},
		} {
			before := s.listUsage("")[0]
			method, path, _ := strings.Cut(request.route, " ")
			response := s.sendText(owner.key, method, owner.collectionPath+"/"+path, request.body)
			after := s.listUsage("")[0]
			counts := usage.Counts{
				ReadCount: after.ReadCount - before.ReadCount, ScannedRowCount: after.ScannedRowCount - before.ScannedRowCount,
				WriteCount: after.WriteCount - before.WriteCount, WrittenRecordCount: after.WrittenRecordCount - before.WrittenRecordCount,
			}
			if counts != request.expected {
				t.Errorf("request=%+v response=%s: counts=%+v", request, response.body, counts)
			}
		}
	})
}

func TestUsageOutlastsItsTenantWithoutTheName(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		deleted := s.createTenant("a+b")
		s.createTenant("other")
		s.requireResponse(deleted.key, "GET", deleted.collectionPath+"/count", "", 200)
		s.requireResponse(testAdminKey, "DELETE", deleted.path, "", 200)
		s.createTenant(deleted.name)
		records := s.listUsage("tenant=" + url.QueryEscape(deleted.name))
		if len(records) == 2 && records[1].IsDeleted {
			records[0], records[1] = records[1], records[0] // Tenant IDs are random.
		}
		if len(records) != 2 || !records[0].IsDeleted || records[0].Tenant != nil || records[0].ReadCount != 1 || records[0].WriteCount != 1 ||
			records[1].IsDeleted || *records[1].Tenant != deleted.name || records[1].ReadCount != 0 || records[1].WriteCount != 1 {
			t.Fatalf("records=%+v, expected the deleted tenant and its successor", records)
		}
		s.requireResponse(testAdminKey, "GET", tenantBinPath, "", 200, fmt.Sprintf(`"id":%q`, records[0].TenantID))
		for query, expectedCount := range map[string]int{"": 3, "to=2001-12-31": 0, "from=2002-01-01&to=2002-01-01": 3, "tenant=missing": 0} {
			if records := s.listUsage(query); len(records) != expectedCount {
				t.Errorf("query=%q: records=%+v, expected %d", query, records, expectedCount)
			}
		}
		for _, query := range []string{
			"from=2000-1-1", "to=1969-12-31", "from=2002-01-02&to=2002-01-01", "limit=0", "limit=10001", "tenant=", "tenant=%zz", "cursor=00",
			"tenant=other&cursor=" + strings.Repeat("00", 20), "offset=1",
		} {
			s.requireResponse(testAdminKey, "GET", apiPath+"/usage?"+query, "", 400)
		}
	})
}

func TestQueryOfSeveralCollectionsIsOneRead(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		id := s.requireResponse(owner.key, "POST", owner.databasePath+"/collections", `{"name":"team"}`, 200).getField(t, "id")
		s.requireResponse(owner.key, "POST", owner.databasePath+"/collections/"+id+"/add", `{"ids":["a","b"],"embeddings":[[1],[2]]}`, 201)
		_, firstID, _ := strings.Cut(owner.collectionPath, "/collections/")
		s.requireResponse(owner.key, "POST", owner.databasePath+"/query", fmt.Sprintf(`{"collections":[%q,%q],"query_embeddings":[[1]]}`, firstID, id), 200)
		if counts := s.listUsage("")[0].Counts; counts.ReadCount != 1 || counts.ScannedRowCount != 3 {
			t.Errorf("counts=%+v, expected one read of 3 rows", counts)
		}
	})
}
