package gateway

import (
	"net/http"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/query/admission"
)

func TestOverloadedNodeRefusesOnlyTheTenantAboveItsShare(t *testing.T) {
	server := startServer(t, Config{})
	flooding, other := server.createTenant("flooding"), server.createTenant("other")
	var tickets []admission.Ticket
	for ticket, err := server.gateway.gate.AdmitRequest(flooding.name); err == nil; ticket, err = server.gateway.gate.AdmitRequest(flooding.name) {
		tickets = append(tickets, ticket)
	}
	const write = `{"ids":["new"],"documents":["text"]}`
	for _, route := range []string{"/update", "/query"} {
		// The body is not parsed, so it need not fit the route.
		response := server.requireResponse(flooding.key, "POST", flooding.collectionPath+route, write, http.StatusTooManyRequests, "overloaded")
		if response.header.Get("Retry-After") == "" {
			t.Errorf("route=%s: 429 without Retry-After", route)
		}
	}
	server.requireResponse(other.key, "POST", other.collectionPath+"/update", write, http.StatusOK)
	server.gateway.gate.FinishRequest(tickets[0], time.Now(), -1)
	for range 3 {
		server.requireResponse(flooding.key, "POST", flooding.collectionPath+"/update", write, http.StatusOK)
	}
}
