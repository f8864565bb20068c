package e2e

import (
	"fmt"
	"net/http"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestPublicPortAnswersDuringTheStart(t *testing.T) {
	credentialsDirectory, port := filepath.Join(t.TempDir(), "credentials"), findFreePorts(t)
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	requireCommand(t, "init", "--credentials-dir", credentialsDirectory)
	query := startProcess(t, binaryPath, "query", "--data-dir=data", "--credentials-dir="+credentialsDirectory,
		"--http-listen="+formatAddress(0), "--listen="+formatAddress(1), "--seeds="+formatAddress(2), "--s3-endpoints=http://"+formatAddress(3))
	nodetest.WaitUntil(t, "the query node waits", func() bool { return strings.Contains(query.readOutput(), "waiting for a log node") })
	for path, expected := range map[string]int{"/healthz": 200, "/readyz": 503, "/api/v2/healthcheck": 503} {
		if status := getStatus(t, &http.Client{Timeout: 10 * time.Second}, "http://"+formatAddress(0)+path); status != expected {
			t.Errorf("path=%s has status=%d, expected %d", path, status, expected)
		}
	}
}
