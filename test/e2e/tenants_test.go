package e2e

import (
	"encoding/json"
	"net/http"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

func TestTenantAndKeyCommands(t *testing.T) {
	const databasePath = "/tenants/acme/databases/default_database"
	type apiKey struct{ ID, Key string }
	c := startCluster(t, "--servers", "1")
	requireOutput := func(commandLine, expected string) string {
		t.Helper()
		output, err := runCommand(t, append(strings.Fields(commandLine), "--data-dir", c.dataDirectory)...)
		if !strings.Contains(output, expected) || (err != nil) != strings.HasPrefix(expected, "logvec:") {
			t.Fatalf("logvec %s: output=%q err=%v, expected %q", commandLine, output, err, expected)
		}
		return output
	}
	requireKey := func(commandLine, expected string) (key apiKey) {
		t.Helper()
		requireNoError(t, json.Unmarshal([]byte(requireOutput(commandLine, expected)), &key))
		return key
	}
	requireStatus := func(key apiKey, method, path string, expectedStatus int) {
		t.Helper()
		if status, err := newAPI(c.Endpoints[0], key.Key).SendRequest(t.Context(), method, path, nil, nil); status != expectedStatus {
			t.Fatalf("%s %s: status=%d, expected %d: %v", method, path, status, expectedStatus, err)
		}
	}
	requireOutput("tenant create acme --database x", `logvec: tenant "acme" exists, but is incomplete`)
	requireOutput("tenant create acme", "logvec: Tenant [acme] already exists")
	application := requireKey("tenant create acme --allow-existing --max-stored-bytes 1MiB", `"scope": "application"`)
	requireOutput("tenant quota acme --max-collections 7", `"max_stored_bytes": 1048576`)
	requireOutput("tenant quota acme", `"max_collections": 7`)
	newAPI(c.Endpoints[0], application.Key).RequireSuccess(t, http.MethodPost, databasePath+"/collections", nodetest.Object{"name": "notes"}, nil)
	requireStatus(application, http.MethodDelete, databasePath, http.StatusForbidden)

	requireOutput("key create acme --database=", "logvec: database: expected")
	scoped := requireKey("key create acme --name ci --database default_database --collection notes --expires-in 1h", `"expires_at"`)
	rotated := requireKey("key rotate acme "+scoped.ID, `"scope": "collection"`)
	requireStatus(scoped, http.MethodGet, databasePath, http.StatusUnauthorized)
	requireOutput("key list acme", `"name": "ci"`)
	requireOutput("tenant suspend acme", "")
	requireOutput("tenant list", `"suspended": true`)
	requireStatus(rotated, http.MethodGet, databasePath, http.StatusForbidden)
	requireOutput("tenant resume acme", "")
	requireStatus(rotated, http.MethodGet, databasePath+"/collections/notes", http.StatusOK)
	requireOutput("key revoke acme "+scoped.ID, "")
	requireStatus(rotated, http.MethodGet, databasePath, http.StatusUnauthorized)
	requireOutput("tenant delete acme", "")
	requireStatus(application, http.MethodGet, databasePath, http.StatusUnauthorized)
}
