package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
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

// interruptedLog ends the command during its read, as SIGTERM does.
type interruptedLog struct {
	statemachine.Client
	cancel context.CancelFunc
}

func (l interruptedLog) Read(context.Context, statemachine.Address, []byte) ([]byte, error) {
	l.cancel()
	return nil, errors.New("shard=0 has no reachable leader with a quorum")
}

func TestInterruptedWaitReportsNoLostQuorum(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	err := waitForNode(ctx, membership.NewClient(interruptedLog{cancel: cancel}), "log-d", io.Discard, "active", nil)
	if !errors.Is(err, context.Canceled) || strings.Contains(err.Error(), "quorum") {
		t.Errorf("error = %v, expected only the cancellation", err)
	}
}
