package main

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestCommandsRefuseRedirectsAndPagesOfAFrontEnd(t *testing.T) {
	t.Setenv("LOGVEC_ADMIN_KEY", "secret")
	otherHost := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		t.Errorf("a redirect was followed to url=%s", request.URL)
		_, _ = fmt.Fprint(writer, "{}")
	}))
	defer otherHost.Close()
	path := filepath.Join(t.TempDir(), "records.jsonl")
	if err := os.WriteFile(path, []byte(`{"id":"a","embedding":[1]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	for _, status := range []int{200, 301, 302, 303, 307, 308} {
		frontEnd := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.Header().Set("Location", otherHost.URL)
			writer.WriteHeader(status)
			_, _ = fmt.Fprint(writer, "<html>Maintenance</html>")
		}))
		expected := otherHost.URL
		if status == http.StatusOK {
			expected = "may come from a proxy"
		}
		for _, command := range []string{
			"tenant create a", "tenant list", "tenant quota a", "tenant quota a --max-collections=5", "tenant suspend a", "tenant resume a",
			"tenant delete a", "tenant usage", "key create a", "key list a", "key rotate a b", "key revoke a b",
			"import --collection=notes " + path, "import --from-chroma=" + frontEnd.URL,
		} {
			flag := "--endpoint="
			if strings.HasPrefix(command, "import") {
				flag = "--endpoints="
			}
			if _, err := executeCommand(t, append(strings.Fields(command), flag+frontEnd.URL)...); err == nil || !strings.Contains(err.Error(), expected) {
				t.Errorf("status=%d command=%q: error = %v, expected %q", status, command, err, expected)
			}
		}
		frontEnd.Close()
	}
}

func TestChangeRefusesTheJSONOfAFrontEnd(t *testing.T) {
	t.Setenv("LOGVEC_ADMIN_KEY", "secret")
	frontEnd := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = fmt.Fprint(writer, `{"status":"maintenance"}`)
	}))
	defer frontEnd.Close()
	for _, command := range []string{"tenant create a", "tenant suspend a", "tenant resume a", "tenant delete a", "key revoke a b"} {
		if _, err := executeCommand(t, append(strings.Fields(command), "--endpoint="+frontEnd.URL)...); err == nil {
			t.Errorf("command=%q has succeeded", command)
		}
	}
}

func TestLoadGeneratorsFailBehindAFrontEnd(t *testing.T) {
	t.Setenv("LOGVEC_ADMIN_KEY", "secret")
	for _, status := range []int{200, 301, 302} {
		frontEnd := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path == "/moved" {
				t.Error("a redirect was followed")
			}
			writer.Header().Set("Location", "/moved")
			writer.WriteHeader(status)
			_, _ = fmt.Fprint(writer, "<html>Maintenance</html>")
		}))
		for _, command := range []string{"check --duration=100ms --audit-timeout=200ms --clients=1 --filler-records=0", "bench agents --scale=0.001 --duration=100ms"} {
			if _, err := executeCommand(t, append(strings.Fields(command), "--endpoint="+frontEnd.URL)...); err == nil || strings.Contains(err.Error(), "flag") {
				t.Errorf("status=%d command=%q: error = %v", status, command, err)
			}
		}
		frontEnd.Close()
	}
}
