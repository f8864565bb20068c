package e2e

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// TestRolesStartAloneAndLogNodeIsReplaced follows the multi-host guide in docs/operations/deployment.md.
func TestRolesStartAloneAndLogNodeIsReplaced(t *testing.T) {
	port, credentialsDirectory := findFreePorts(t), filepath.Join(t.TempDir(), "credentials")
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	requireCommand(t, "init", "--credentials-dir", credentialsDirectory)
	adminKey, err := os.ReadFile(filepath.Join(credentialsDirectory, "admin-key"))
	requireNoError(t, err)
	t.Setenv("LOGVEC_CREDENTIALS_DIR", credentialsDirectory)
	t.Setenv("LOGVEC_S3_ENDPOINTS", "http://"+formatAddress(9))
	t.Setenv("LOGVEC_DATA_DIR", "data")
	t.Setenv("LOGVEC_FLUSH_AGE", "100ms")
	t.Setenv("LOGVEC_SEEDS", formatAddress(1)+","+formatAddress(2))

	// The roles start in the reverse order of their dependencies.
	certificatePath, keyPath, httpsClient := createServerCertificate(t)
	startProcess(t, binaryPath, "query", "--listen", formatAddress(10), "--http-listen", formatAddress(11), "--tls-cert", certificatePath, "--tls-key", keyPath)
	startProcess(t, binaryPath, "compactor")
	founders := fmt.Sprintf("log-a=%s@a,log-b=%s@b,log-c=%s@c", formatAddress(0), formatAddress(1), formatAddress(2))
	var logNodes []*childProcess
	for index, name := range []string{"log-a", "log-b", "log-c"} {
		logNodes = append(logNodes, startProcess(t, binaryPath, "log", "--name", name, "--listen", formatAddress(index), "--initial-cluster", founders))
	}
	startProcess(t, binaryPath, "objectstore", "--listen", formatAddress(9), "--latency=none")
	api := nodetest.API{HTTPClient: httpsClient, Endpoint: "https://" + formatAddress(11), Key: strings.TrimSpace(string(adminKey))}
	nodetest.WaitUntil(t, "the query node is ready", func() bool { return getStatus(t, httpsClient, api.Endpoint+"/readyz") == http.StatusOK })
	load := startLoad(t, func(int) nodetest.API { return api })
	load.waitForProgress()

	startProcess(t, binaryPath, "log", "--name=log-d", "--zone=a", "--listen", formatAddress(3))
	requireCommand(t, "cluster", "add", "log-d")
	requireCommand(t, "cluster", "drain", "log-a")
	if logNodes[0].stopProcess(syscall.SIGTERM); !logNodes[0].ProcessState.Success() {
		t.Fatalf("log-a ended with %s", logNodes[0].ProcessState)
	}
	requireCommand(t, "cluster", "remove", "log-a")
	if status := requireCommand(t, "cluster", "status"); strings.Contains(status, "log-a") || !strings.Contains(status, "log-d") {
		t.Fatalf("status:\n%s", status)
	}
	// From here on every write needs the new node.
	logNodes[1].stopProcess(syscall.SIGKILL)
	load.waitForProgress()
	load.auditRecords(api)
	load.requireNoFailure()
}

// createServerCertificate writes httptest's certificate for 127.0.0.1, and returns a client that trusts it.
func createServerCertificate(t *testing.T) (certificatePath, keyPath string, client *http.Client) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	key, err := x509.MarshalPKCS8PrivateKey(server.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	certificatePath, keyPath = filepath.Join(t.TempDir(), "server.crt"), filepath.Join(t.TempDir(), "server.key")
	requireNoError(t, os.WriteFile(certificatePath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	requireNoError(t, os.WriteFile(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	authorities := x509.NewCertPool()
	authorities.AddCert(server.Certificate())
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}, MaxIdleConnsPerHost: writerCount}
	return certificatePath, keyPath, &http.Client{Transport: transport}
}
