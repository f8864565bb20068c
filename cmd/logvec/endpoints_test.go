package main

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestHTTPCommandsSelectTheSameCluster(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		http.Error(writer, `{"error": "InvalidArgumentError", "message": "reached the server"}`, http.StatusBadRequest)
	}))
	defer server.Close()
	path := filepath.Join(t.TempDir(), "notes.jsonl")
	if err := os.WriteFile(path, []byte(`{"id": "a", "embedding": [1]}`+"\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("LOGVEC_ADMIN_KEY", strings.Repeat("k", 64))
	t.Setenv("LOGVEC_SEEDS", "127.0.0.1:7000")
	for _, command := range [][]string{{"tenant", "list"}, {"key", "list", "acme"}, {"import", path, "--collection=notes"}} {
		for _, test := range []struct{ variable, flag, expected string }{
			{"", "--endpoint=" + server.URL, "reached the server"},
			{server.URL + "," + server.URL, "--", "reached the server"},
			{server.URL, "--data-dir=" + t.TempDir(), "no cluster is running"},
			{"", "--", "set LOGVEC_ENDPOINT"},
		} {
			t.Setenv("LOGVEC_ENDPOINT", test.variable)
			if _, err := executeCommand(t, append(command, test.flag)...); err == nil || !strings.Contains(err.Error(), test.expected) {
				t.Errorf("%s with %+v: error = %v", command[0], test, err)
			}
		}
	}
}
