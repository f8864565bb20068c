package main

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestImportNamesTheVariableThatItLacks(t *testing.T) {
	t.Setenv("LOGVEC_KEY", "")
	path := filepath.Join(t.TempDir(), "notes.jsonl")
	if err := os.WriteFile(path, []byte(`{"id":"a","embedding":[1]}`), 0o600); err != nil {
		t.Fatal(err)
	}
	refuse := http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) })
	for variable, server := range map[string]*httptest.Server{"LOGVEC_KEY": httptest.NewServer(refuse), "SSL_CERT_FILE": httptest.NewTLSServer(refuse)} {
		t.Cleanup(server.Close)
		command := newImportCommand()
		command.SetArgs([]string{path, "--collection=notes", "--endpoints=" + server.URL})
		command.SetOut(io.Discard)
		command.SetErr(io.Discard)
		if err := command.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "set "+variable) {
			t.Errorf("error = %v, expected it to name %s", err, variable)
		}
	}
}
