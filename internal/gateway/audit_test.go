package gateway

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"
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
	for _, change := range [][3]string{
		{"PATCH", "", `{"resource_name":"changed"}`},
		{"PUT", "/quota", "{}"},
		{"POST", "/keys"},
		{"POST", "/keys/" + owner.keyID + "/rotate"},
		{"DELETE", "/keys/" + owner.keyID},
		{"DELETE"},
	} {
		s.requireResponse(testAdminKey, change[0], owner.path+change[1], change[2], 200)
		if line := lastLine.Load().(string); !strings.Contains(line, "path="+owner.path+change[1]+" ") {
			t.Errorf("change=%v has last_log_line=%q", change, line)
		}
	}
}
