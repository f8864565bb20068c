package gateway

import (
	"bytes"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestAPIRootIsTheHeartbeat(t *testing.T) {
	startServer(t, Config{}).requireResponse("", "GET", apiPath, "", 200, "nanosecond heartbeat")
}

func TestHeadIsAGetWithoutABody(t *testing.T) {
	s := startServer(t, Config{})
	for path, expectedStatus := range map[string]int{"/readyz": 200, "/healthz": 200, defaultDatabasePath: 401, apiPath + "/reset": 405} {
		response, err := s.client.Do(s.createRequest("", http.MethodHead, path, nil))
		requireNoError(t, err)
		if requireNoError(t, response.Body.Close()); response.StatusCode != expectedStatus {
			t.Errorf("HEAD %s: status=%d, expected %d", path, response.StatusCode, expectedStatus)
		}
	}
}

func TestExpectHeaderIsCaseInsensitive(t *testing.T) {
	s := startServer(t, Config{})
	socket, reader := s.dialServer()
	requireNoError(t, socket.SetDeadline(time.Now().Add(20*time.Second)))
	const body = `{"name":"notes","get_or_create":true}`
	for _, expectation := range []string{"100-continue", "100-Continue"} {
		_, err := fmt.Fprintf(socket, "POST %s/collections HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: %s\r\nExpect: %s\r\nContent-Length: %d\r\n\r\n",
			defaultDatabasePath, testAdminKey, expectation, len(body))
		requireNoError(t, err)
		requireStatus(t, reader, http.StatusContinue)
		_, err = socket.Write([]byte(body))
		requireNoError(t, err)
		requireStatus(t, reader, http.StatusOK)
	}
}

// Spring AI compares these messages for equality before it creates the missing resource.
func TestMessagesOfMissingAndExistingResourcesAreChromas(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	for _, testCase := range []struct {
		method, path, body string
		status             int
		message            string
	}{
		{"GET", apiPath + "/tenants/absent", "", 404, "Tenant [absent] not found"},
		{"GET", owner.path + "/databases/absent", "", 404, "Database [absent] not found. Are you sure it exists?"},
		{"GET", owner.databasePath + "/collections/absent", "", 404, "Collection [absent] does not exist"},
		{"POST", apiPath + "/tenants", `{"name":"acme"}`, 409, "Tenant [acme] already exists"},
		{"POST", owner.path + "/databases", `{"name":"main"}`, 409, "Database [main] already exists"},
		{"POST", owner.databasePath + "/collections", `{"name":"notes"}`, 409, "Collection [notes] already exists"},
	} {
		s.requireResponse(testAdminKey, testCase.method, testCase.path, testCase.body, testCase.status, `"message":"`+testCase.message+`"`)
	}
}

// The Rust client puts the wildcards of /auth/identity into its paths.
func TestWildcardsOfTheIdentitySelectTheDefaults(t *testing.T) {
	s := startServer(t, Config{})
	owner := s.createTenant("acme")
	const path = apiPath + "/tenants/*/databases/*"
	s.requireResponse(testAdminKey, "POST", path+"/collections", `{"name":"abc"}`, 200, `"tenant":"default_tenant","database":"default_database"`)
	s.requireResponse(owner.key, "GET", path+"/collections/notes", "", 200, `"tenant":"acme","database":"main"`)
	s.requireResponse(owner.key, "DELETE", path, "", 404)
	s.requireResponse(testAdminKey, "DELETE", apiPath+"/tenants/*", "", 404)
	s.requireUnchanged(owner)
	s.requireResponse(owner.key, "POST", apiPath+"/tenants/*/databases", `{"name":"second"}`, 200)
	s.requireResponse(owner.key, "GET", path+"/collections", "", 400, "name one in the client")
}

func TestAdministrativeChangesAreLogged(t *testing.T) {
	var logOutput bytes.Buffer
	var owner testTenant
	runInVirtualTime(t, Config{Logger: slog.New(slog.NewTextHandler(&logOutput, nil))}, func(_ *testing.T, s *testServer) {
		owner = s.createTenant("acme")
		s.requireResponse(owner.key, "DELETE", owner.databasePath, "", 200)
		s.requireResponse(testAdminKey, "DELETE", owner.path+"/keys/"+owner.keyID, "", 200)
		s.requireResponse(testAdminKey, "DELETE", owner.path, "", 200)
	})
	output, hasher := logOutput.String(), Gateway{config: Config{AdminKey: testAdminKey}}
	nameReplacer := strings.NewReplacer("acme", hasher.hashName("acme"), "main", hasher.hashName("main"))
	for _, expected := range []string{
		"route=create_key", "route=delete_database path=" + owner.databasePath + " key_id=" + owner.keyID,
		"route=revoke_key path=" + owner.path + "/keys/" + owner.keyID, "route=delete_tenant path=" + owner.path,
	} {
		expected = nameReplacer.Replace(expected)
		if !strings.Contains(output, expected) {
			t.Errorf("the log lacks %q:\n%s", expected, output)
		}
	}
	if strings.Contains(output, owner.key) || strings.Contains(output, "route=add") {
		t.Errorf("the log has a secret or a write of records:\n%s", output)
	}
}
