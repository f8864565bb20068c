package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestDryRunRefusesSettingsThatTheCreationWould(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.jsonl")
	for _, test := range []struct{ settings, flag, expected string }{
		{`{}`, "--space=manhattan", "expected one of"},
		{`{}`, "--collection=a b", "name: expected"},
		{`{"metadata":{"logvec:ttl_seconds":0}}`, "--space=l2", "seconds above 0"},
	} {
		if err := os.WriteFile(path, fmt.Appendf(nil, `{"id":"a","embedding":[1],"logvec.settings":%q}`, test.settings), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := executeCommand(t, "import", "--dry-run", path, test.flag); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("%+v: error = %v", test, err)
		}
	}
}

func TestExportRefusesTheSuffixOfGzip(t *testing.T) {
	_, err := executeCommand(t, "export", filepath.Join(t.TempDir(), "notes.jsonl.gz"), "--format=jsonl", "--collection=notes")
	if !strings.Contains(fmt.Sprint(err), "an export is not compressed") {
		t.Errorf("error = %v", err)
	}
}

func TestImportRefusesOrCountsRepeatedIDs(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records.jsonl")
	if err := os.WriteFile(path, []byte(strings.Repeat(`{"id":"a","embedding":[1],"metadata":{"loc":{"from":1}}}`+"\n", 3)), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := executeCommand(t, "import", "--dry-run", path); !strings.Contains(fmt.Sprint(err), `line 2: id: "a" repeats`) {
		t.Errorf("error = %v, expected the repeated ID", err)
	}
	output, err := executeCommand(t, "import", "--dry-run", "--merge", path)
	if err != nil || !strings.Contains(output, "Validated 1 records") || !strings.Contains(output, "2 further rows repeat the ID") {
		t.Errorf("output=%q error=%v", output, err)
	}
}

func TestImportNamesThePartitionAboveItsFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "user=ann", "records.jsonl")
	if err := errors.Join(os.Mkdir(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(`{"id":"a","embedding":[1]}`), 0o600)); err != nil {
		t.Fatal(err)
	}
	var output strings.Builder
	root := newRootCommand()
	root.SetArgs([]string{"import", "--dry-run", path})
	root.SetErr(&output)
	if err := root.ExecuteContext(t.Context()); err != nil || !strings.Contains(output.String(), `"user=ann", which is not imported`) {
		t.Errorf("output=%q error=%v", output.String(), err)
	}
}
