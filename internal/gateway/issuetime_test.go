package gateway

import (
	"testing"
	"time"
)

func TestRefusalAfterAnExpiredIssueTimeDoesNotDenyTheWrite(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		notes := s.createFilledCollection("notes")
		issueTime := s.sendWithHeaders(notes+"/issue_time", "").getField(t, "issue_time")
		sendKeyed := func(route, body, key string) testResponse {
			return s.sendWithHeaders(notes+"/"+route, body, idempotencyKeyHeader, key, issueTimeHeader, issueTime)
		}
		bodies := map[string]string{"update": formatVersionedUpdate(s.readVersion(notes))}
		sendKeyed("update", bodies["update"], "update").requireContent(t, "update", 200)
		bodies["conditional/commit"] = formatCommit(s.createReadToken(notes))
		bodies["patch"] = `{"ids":["b"],"increment":{"count":9000000000000000000}}`
		for _, route := range []string{"conditional/commit", "patch"} {
			sendKeyed(route, bodies[route], route).requireContent(t, route, 200)
		}
		sendKeyed("cancel", "", "unused").requireContent(t, "cancel of an unused key", 200, `"applied":false`)
		time.Sleep(20 * time.Minute)
		for route, body := range bodies {
			sendKeyed(route, body, route).requireContent(t, route, 412, "issue_time=")
			sendKeyed("cancel", "", route).requireContent(t, "cancel of "+route, 412, "issue_time=")
			sendKeyed(route, body, route).requireContent(t, route+" after its cancellation", 412, "issue_time=")
		}
	})
}
