package gateway

import (
	"encoding/json"
	"fmt"
	"testing"
	"time"
)

func TestFeedServesAReadOnlyKeyAndReportsExpiry(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		owner := s.createTenant("acme")
		path := s.createEmptyCollection(owner)
		readPage := func(cursor string, status int, expected ...string) (nextCursor string) {
			var page struct {
				NextCursor string `json:"next_cursor"`
			}
			response := s.requireResponse(owner.readOnlyKey, "POST", path+"/changes", fmt.Sprintf(`{"cursor":%q}`, cursor), status, expected...)
			requireNoError(t, json.Unmarshal([]byte(response.body), &page))
			return page.NextCursor
		}
		s.requireResponse(s.createTenant("other").key, "POST", path+"/changes", `{}`, 403)
		firstCursor := readPage("", 200, `"ids":[]`)
		s.requireResponse(owner.key, "POST", path+"/add", formatExpiringRecord("a", time.Second), 201)
		time.Sleep(3 * time.Second)
		cursor := readPage(firstCursor, 200, `{"ids":[]`, `"deleted_ids":["a"]`, `"has_more":false`)
		for range 2 {
			time.Sleep(40 * time.Minute)
			readPage(cursor, 200, `"deleted_ids":[]`)
		}
		readPage(firstCursor, 410, `"ChromaError"`)
	})
}
