package gateway

import (
	"context"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
)

// With synchronous commit records, the log applies each command in an outage of the object store, and confirms none.
func TestRepetitionIsAcknowledgedOnlyAfterALoggedCommand(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		notes := s.createFilledCollection("notes")
		for _, write := range []struct{ route, body string }{
			{"update", formatVersionedUpdate(s.readVersion(notes))},
			{"patch", `{"ids":["b"],"increment":{"count":1}}`},
			{"delete", `{"ids":["b"]}`},
		} {
			s.interceptAppends(func(_ context.Context, execute func() ([]byte, error)) ([]byte, error) {
				if _, err := execute(); err != nil {
					return nil, err
				}
				return nil, errcode.Errorf(errcode.UnknownOutcome, "no commit record covers the command")
			})
			for _, description := range []string{"first ", "repeated "} {
				s.sendWithHeaders(notes+"/"+write.route, write.body, idempotencyKeyHeader, write.route).requireContent(t, description+write.route, 504)
			}
			s.log.SetInterceptor(nil)
			s.sendWithHeaders(notes+"/"+write.route, write.body, idempotencyKeyHeader, write.route).requireContent(t, write.route+" after the outage", 200)
		}
	})
}
