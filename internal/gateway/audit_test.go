package gateway

import (
	"context"
	"log/slog"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/statemachine"
)

// lastLogLine keeps the latest line of a logger.
type lastLogLine struct{ atomic.Value }

func (l *lastLogLine) Write(line []byte) (int, error) {
	l.Store(string(line))
	return len(line), nil
}

func TestEveryChangeOfATenantIsLoggedWithItsPath(t *testing.T) {
	var lastLine lastLogLine
	s := startServer(t, Config{Logger: slog.New(slog.NewTextHandler(&lastLine, nil))})
	owner := s.createTenant("acme")
	loggedPath := apiPath + "/tenants/" + s.gateway.hashName("acme")
	for _, change := range [][3]string{
		{"PATCH", "", `{"resource_name":"changed"}`},
		{"PUT", "/quota", "{}"},
		{"POST", "/keys"},
		{"POST", "/keys/" + owner.keyID + "/rotate"},
		{"DELETE", "/keys/" + owner.keyID},
		{"DELETE"},
	} {
		s.requireResponse(testAdminKey, change[0], owner.path+change[1], change[2], 200)
		if line := lastLine.Load().(string); !strings.Contains(line, "path="+loggedPath+change[1]+" ") {
			t.Errorf("change=%v has last_log_line=%q", change, line)
		}
	}
}

func TestChangeWithAnUnknownOutcomeIsLoggedBeyondTheRateLimit(t *testing.T) {
	var lastLine lastLogLine
	runInVirtualTime(t, Config{Logger: slog.New(slog.NewTextHandler(&lastLine, nil))}, func(t *testing.T, s *testServer) {
		path := s.createTenant("acme").path + "/quota"
		s.log.SetInterceptor(func(_ context.Context, address statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			reply, err := execute()
			if address.Service == statemachine.ServiceTenants && address.OrderKey != 0 {
				return nil, errcode.Errorf(errcode.UnknownOutcome, "shard=%d sent no reply", address.Shard)
			}
			return reply, err
		})
		s.gateway.logLimiter.SetBurst(0)
		s.requireResponse(testAdminKey, "PUT", path, "{}", 504)
		loggedPath := strings.Replace(path, "acme", s.gateway.hashName("acme"), 1)
		if line := lastLine.Load().(string); !strings.Contains(line, "path="+loggedPath+" ") {
			t.Errorf("last_log_line=%q, expected path=%s", line, loggedPath)
		}
	})
}

func TestRequestLogHasNoNameAndNoContent(t *testing.T) {
	var lastLine lastLogLine
	s := startServer(t, Config{Logger: slog.New(slog.NewTextHandler(&lastLine, &slog.HandlerOptions{Level: slog.LevelDebug}))})
	const marker = "private"
	s.createTenant(marker)
	placeholder := regexp.MustCompile(`\{\w+\}`)
	for _, route := range s.gateway.routes {
		path := placeholder.ReplaceAllString(route.pattern, marker)
		for _, request := range [][2]string{{path + "/x/" + marker}, {path + "?" + marker}, {path, marker}, {path}} {
			s.sendText(testAdminKey, strings.Replace(route.method, anyMethod, "POST", 1), request[0], request[1])
			if line := lastLine.Load().(string); strings.Contains(line, marker) {
				t.Errorf("request=%q has log_line=%q", request, line)
			}
		}
	}
	if s.gateway.hashName("acme") == s.gateway.hashName(marker) {
		t.Error("two names have the same hash")
	}
}
