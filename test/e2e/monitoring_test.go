package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func readRepositoryFile(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("..", "..", path))
	requireNoError(t, err)
	return string(data)
}

func fetchText(t *testing.T, url, key string) (string, http.Header) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, url, nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+key)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	return string(body), response.Header
}

func TestAlertsDashboardAndManualNameExportedMetrics(t *testing.T) {
	c := startCluster(t, "--flush-age", "100ms")
	load := startLoad(t, c.getAPI)
	var exported string
	nodetest.WaitUntil(t, "a compaction job has committed", func() bool {
		exported = ""
		for _, node := range c.Nodes {
			text, _ := fetchText(t, node.MetricsURL, c.AdminKey)
			exported += text
		}
		return strings.Contains(exported, `outcome="committed"`) && strings.Contains(exported, "\nlogvec_shard_collections{")
	})
	load.stopLoad()

	seriesPattern, matcherPattern := regexp.MustCompile(`\b((?:logvec|process)_\w+)(\{[^}]*\})?`), regexp.MustCompile(`(\w+)="[^"]*"`)
	for _, path := range []string{"deploy/prometheus/alerts.yaml", "deploy/grafana/dashboard.json", "docs/operations/monitoring.md"} {
		references := seriesPattern.FindAllStringSubmatch(strings.ReplaceAll(readRepositoryFile(t, path), `\"`, `"`), -1)
		if len(references) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, reference := range references {
			// The manual names a histogram without a suffix.
			name := reference[1]
			if strings.HasSuffix(path, ".md") {
				name += "(?:_count)?"
			}
			series := strings.Join(regexp.MustCompile(`(?m)^`+name+`[ {].*`).FindAllString(exported, -1), "\n")
			if series == "" {
				t.Errorf("%s names metric=%s, which no node exports", path, reference[1])
			}
			for _, matcher := range matcherPattern.FindAllStringSubmatch(reference[2], -1) {
				if matcher[1] != "job" && !strings.Contains(series, matcher[0]) {
					t.Errorf("%s selects %s, which no series of metric=%s has", path, matcher[0], reference[1])
				}
			}
		}
	}
	if !json.Valid([]byte(readRepositoryFile(t, "deploy/grafana/dashboard.json"))) {
		t.Error("the dashboard is not valid JSON")
	}
}

func TestAlertsFireOnlyAboveTheirThresholds(t *testing.T) {
	promtoolPath, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("promtool is not in PATH")
	}
	testPath := filepath.Join("..", "..", "deploy", "prometheus", "alerts_test.yaml")
	if output, err := exec.CommandContext(t.Context(), promtoolPath, "test", "rules", testPath).CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func TestKubernetesManifestsUseExistingFlags(t *testing.T) {
	environment := strings.ToLower(strings.NewReplacer("LOGVEC_", "--", "_", "-").Replace(
		strings.Join(regexp.MustCompile(`LOGVEC_\w+`).FindAllString(
			readRepositoryFile(t, "deploy/kubernetes/kustomization.yaml")+readRepositoryFile(t, "deploy/Dockerfile"), -1), " ")))
	for _, role := range []string{"log", "query", "compactor"} {
		help := requireCommand(t, role, "--help")
		for _, flag := range regexp.MustCompile(`--[a-z][a-z0-9-]*`).FindAllString(environment+" "+readRepositoryFile(t, "deploy/kubernetes/"+role+".yaml"), -1) {
			if !strings.Contains(help, " "+flag+" ") {
				t.Errorf("logvec %s has no flag %s", role, flag)
			}
		}
	}
}

// startQueryNode adds a query node with extra flags to c, and returns its endpoint and its diagnostics address.
func (c *cluster) startQueryNode(flags ...string) (process *childProcess, endpoint, diagnosticsAddress string) {
	// These are the ports that `up` reserves for its twelfth query node.
	formatAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", c.port+11+offset*12) }
	process = startProcess(c.t, append([]string{
		binaryPath, "query", "--data-dir", "data", "--credentials-dir", c.CredentialsDirectory, "--seeds", strings.Join(c.Seeds, ","),
		"--s3-endpoints", strings.Join(c.ObjectStoreEndpoints, ","),
		"--http-listen", formatAddress(0), "--listen", formatAddress(1), "--metrics-listen", formatAddress(2),
	}, flags...)...)
	nodetest.WaitUntil(c.t, "the added query node is ready", func() bool {
		return getStatus(c.t, http.DefaultClient, "http://"+formatAddress(2)+"/readyz") == http.StatusOK
	})
	return process, "http://" + formatAddress(0), formatAddress(2)
}

func TestJSONLogHasRequestIDAndNoKey(t *testing.T) {
	c := startCluster(t)
	process, endpoint, _ := c.startQueryNode("--log-format", "json", "--log-level", "debug")
	_, header := fetchText(t, endpoint+"/api/v2/tenants", c.AdminKey)
	var output []byte
	isLogged := false
	// The node writes its log asynchronously, so the entry can follow the response.
	for deadline := time.Now().Add(10 * time.Second); !isLogged && time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		var err error
		output, err = os.ReadFile(process.outputPath)
		requireNoError(t, err)
		isLogged = slices.ContainsFunc(strings.Split(string(output), "\n"), func(line string) bool {
			var entry map[string]any
			return json.Unmarshal([]byte(line), &entry) == nil && entry["request_id"] == header.Get("Chroma-Trace-Id") && entry["route"] == "list_tenants"
		})
	}
	if !isLogged || strings.Contains(string(output), c.AdminKey) {
		t.Errorf("expected an entry with request_id=%s, and no admin key", header.Get("Chroma-Trace-Id"))
	}
}

// renderPage returns the document after Chromium has loaded pageURL and run its scripts.
func renderPage(t *testing.T, browserPath, pageURL string) string {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	// Chromium's helper processes may still write here after it exits, which would fail the cleanup of t.TempDir.
	profileDirectory, err := os.MkdirTemp("", "logvec-chromium-")
	requireNoError(t, err)
	defer func() { _ = os.RemoveAll(profileDirectory) }()
	arguments := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update",
		"--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + profileDirectory, "--dump-dom",
	}
	if os.Geteuid() == 0 {
		arguments = append(arguments, "--no-sandbox")
	}
	document, err := exec.CommandContext(ctx, browserPath, append(arguments, pageURL)...).Output()
	requireNoError(t, err)
	return string(document)
}

func TestStatusPageInBrowser(t *testing.T) {
	browserPath, err := exec.LookPath("chromium")
	if err != nil {
		t.Skip("chromium is not in PATH")
	}
	c := startCluster(t)
	startLoad(t, c.getAPI).waitForProgress()
	_, _, address := c.startQueryNode("--name", `<script>document.title="changed"</script>`, "--zone", "<b>zone</b>")
	if status := getStatus(t, http.DefaultClient, c.GetStatusURL()); status != http.StatusUnauthorized {
		t.Fatalf("status=%d without a key, expected 401", status)
	}
	pageURL := url.URL{Scheme: "http", User: url.UserPassword("admin", c.AdminKey), Host: address, Path: "/status"}
	nodetest.WaitUntil(t, "a heartbeat has reported a write latency", func() bool {
		text, _ := fetchText(t, c.GetStatusURL(), c.AdminKey)
		queryTable, _, _ := strings.Cut(text, "<h2>Shards")
		return strings.Contains(queryTable, " ms</td>")
	})
	document := renderPage(t, browserPath, pageURL.String())
	for _, expected := range []string{
		"<title>logvec status</title>", "&lt;script&gt;document.title", "&lt;b&gt;zone&lt;/b&gt;", "0 (system)", ">log-2<", ">compactor-1<", ">query-1<",
	} {
		if !strings.Contains(document, expected) {
			t.Fatalf("expected %q in:\n%s", expected, document)
		}
	}
}

func TestNodeIgnoresSIGHUP(t *testing.T) {
	process, _, _ := startCluster(t).startQueryNode()
	requireNoError(t, process.Process.Signal(syscall.SIGHUP))
	if process.stopProcess(syscall.SIGTERM); !process.ProcessState.Success() {
		t.Errorf("state=%v, expected the orderly shutdown of SIGTERM", process.ProcessState)
	}
}

func TestKubernetesRestartsNoPodByItself(t *testing.T) {
	for _, role := range []string{"log", "query", "compactor"} {
		if manifest := readRepositoryFile(t, "deploy/kubernetes/"+role+".yaml"); !strings.Contains(manifest, "updateStrategy: {type: OnDelete}") {
			t.Errorf("role=%s has a rolling update, which ignores the order of docs/operations/upgrade.md", role)
		}
	}
}
