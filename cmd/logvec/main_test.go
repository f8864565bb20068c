package main

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/nerola/logvec/internal/platform/version"
)

func executeCommand(t *testing.T, arguments ...string) (string, error) {
	var output bytes.Buffer
	root := newRootCommand()
	root.SetArgs(arguments)
	root.SetOut(&output)
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestMisspelledSubcommandIsAnError(t *testing.T) {
	for _, command := range newRootCommand().Commands() {
		if !command.HasSubCommands() {
			continue
		}
		if _, err := executeCommand(t, command.Name(), "creat"); err == nil || !strings.Contains(err.Error(), `unknown command "creat"`) {
			t.Errorf("%s creat: error = %v", command.Name(), err)
		}
	}
}

func TestVersionNamesTheCommit(t *testing.T) {
	version.Commit = "0123abc"
	defer func() { version.Commit = "" }()
	for _, argument := range []string{"--version", "version"} {
		if output, err := executeCommand(t, argument); err != nil || !strings.Contains(output, "commit 0123abc") {
			t.Errorf("%s: output = %q, error = %v", argument, output, err)
		}
	}
}

func TestExportKeepsAnExistingFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes.jsonl")
	if err := os.WriteFile(path, []byte("{}"), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := executeCommand(t, "export", path, "--collection=notes", "--data-dir", t.TempDir()); err == nil || !strings.Contains(err.Error(), "--overwrite") {
		t.Errorf("error = %v, expected the name of the flag", err)
	}
}
