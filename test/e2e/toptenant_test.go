package e2e

import (
	"encoding/json"
	"net/http"
	"path"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestTopListsOneTenantsCollectionsByNameAndRoute(t *testing.T) {
	c := startCluster(t, "--servers", "3", "--shards", "3")
	api := c.getAPI(0)
	keptPath, deletedPath := api.GetOrCreateCollection(t, "memories"), api.GetOrCreateCollection(t, "drafts")
	for index := range 3 {
		c.getAPI(index).RequireSuccess(t, http.MethodPost, keptPath+"/query", nodetest.Object{"query_embeddings": [][]int{{1}}}, nil)
	}
	api.RequireSuccess(t, http.MethodGet, deletedPath+"/count", nil, nil)
	api.RequireSuccess(t, http.MethodDelete, nodetest.DefaultCollectionsPath+"/drafts", nil, nil)
	api.RequireSuccess(t, http.MethodPost, "/tenants", nodetest.Object{"name": "idle"}, nil)

	arguments := []string{"top", "--data-dir", c.dataDirectory, "--tenant"}
	pattern := `REFUSED\ndefault_database +memories +` + path.Base(keptPath) + ` +query +3 +≤\S+s +≤\S+s +\d +0\n` +
		`(.*\n)?default_database +- +` + path.Base(deletedPath) + ` +count +1 `
	if output := requireCommand(t, append(arguments, "default_tenant")...); !regexp.MustCompile(pattern).MatchString(output) {
		t.Errorf("expected pattern=%q in:\n%s", pattern, output)
	}
	for tenantName, expectedCount := range map[string]int{"default_tenant": 1, "idle": 0} {
		var report struct {
			Routes []struct {
				Collection string
				P99Seconds float64 `json:"p99_seconds"`
			}
		}
		requireNoError(t, json.Unmarshal([]byte(requireCommand(t, append(arguments, tenantName, "--json", "--rows=1")...)), &report))
		if rows := report.Routes; len(rows) != expectedCount || expectedCount > 0 && (rows[0].Collection != "memories" || rows[0].P99Seconds <= 0) {
			t.Errorf("tenant=%s: rows=%+v, expected %d of the collection memories", tenantName, rows, expectedCount)
		}
	}
	for expectedMessage, invalidArguments := range map[string][]string{
		"absent": {"absent"}, "--tenant is empty": {""}, "--sort=cpu is not available": {"idle", "--sort=cpu"},
	} {
		if output, err := runCommand(t, append(arguments, invalidArguments...)...); err == nil || !strings.Contains(output, expectedMessage) {
			t.Errorf("arguments=%q: output=%q error=%v, expected a failure with %q", invalidArguments, output, err, expectedMessage)
		}
	}
}

func TestSlowRequestThresholdIsAFlagOfTheCluster(t *testing.T) {
	c := startCluster(t, "--servers", "1", "--shards", "1", "--slow-request-threshold", "1ns")
	collectionPath := c.getAPI(0).GetOrCreateCollection(t, "memories")
	c.getAPI(0).RequireSuccess(t, http.MethodGet, collectionPath+"/count", nil, nil)
	logPath := filepath.Join(c.dataDirectory, "logs", "log-0.log")
	pattern := regexp.MustCompile(`msg="slow request" .* route=count .* tenant_hash=\w{16} collection_id=` + path.Base(collectionPath) + ` queue=\S+ log=`)
	nodetest.WaitUntil(t, "the request is logged", func() bool { return pattern.MatchString(readFileTail(logPath)) })

	output, err := runCommand(t, "up", "--data-dir", t.TempDir(), "--port", strconv.Itoa(findFreePorts(t)), "--slow-request-threshold", "-1s")
	if err == nil || !strings.Contains(output, "--slow-request-threshold") || !strings.Contains(output, "expected a positive duration") {
		t.Errorf("output=%q error=%v, expected a refusal of the negative threshold", output, err)
	}
}
