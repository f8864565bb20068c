package e2e

import (
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestCommandsOnlyReadCopiedDirectory(t *testing.T) {
	source, copyDirectory := startCluster(t, "--shards=1"), t.TempDir()
	requireCommand(t, "backup", "create", "--data-dir", source.dataDirectory)
	// The copy has lost all its objects.
	requireNoError(t, os.MkdirAll(filepath.Join(copyDirectory, "objectstore-0", "objects-v1"), 0o700))
	for _, name := range []string{"layout.json", "cluster.json", "lock"} {
		requireNoError(t, os.Link(filepath.Join(source.dataDirectory, name), filepath.Join(copyDirectory, name)))
		requireFailure(t, "backup 1 does not exist", "verify", "--backup=1", "--data-dir", copyDirectory)
		if paths, _ := filepath.Glob(filepath.Join(copyDirectory, "*", "*")); len(paths) != 1 {
			t.Errorf("paths=%v, expected no new one", paths)
		}
		requireFailure(t, "no cluster is running", "backup", "delete", "1", "--data-dir", copyDirectory)
	}
	source.supervisor.stopProcess(syscall.SIGKILL)
	source.waitForExit(source.Nodes...)
	requireFailure(t, "no cluster is running", "backup", "delete", "1", "--data-dir", source.dataDirectory)
}

func TestExportToClosedPipeRemovesItsFiles(t *testing.T) {
	c, temporaryDirectory := startCluster(t, "--shards=1"), t.TempDir()
	path, _ := writeLines(t, 10, "first")
	requireCommand(t, "import", path, "--data-dir", c.dataDirectory, "--collection=notes")
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	defer func() { _ = writer.Close() }()
	requireNoError(t, reader.Close())
	export := exec.CommandContext(t.Context(), binaryPath, "export", "-", "--data-dir", c.dataDirectory, "--collection=notes")
	export.Stdout, export.Env = writer, append(os.Environ(), "TMPDIR="+temporaryDirectory)
	err = export.Run()
	if files, _ := os.ReadDir(temporaryDirectory); export.ProcessState.ExitCode() != 1 || len(files) > 0 {
		t.Fatalf("error = %v, remaining files = %v", err, files)
	}
}

func TestImportSkipsExistingRecords(t *testing.T) {
	c, path := startCluster(t, "--shards=1"), filepath.Join(t.TempDir(), "notes.csv")
	for _, rows := range []string{"a,[1],newer\n", "a,[2],older\nb,[3],first\nb,[4],second\n"} {
		requireNoError(t, os.WriteFile(path, []byte("id,embedding,document\n"+rows), 0o600))
		requireCommand(t, "import", path, "--data-dir", c.dataDirectory, "--collection=notes", "--merge", "--skip-existing")
	}
	const expected = `{"id":"a","embedding":[1.0],"document":"newer"}` + "\n" + `{"id":"b","embedding":[3.0],"document":"first"}` + "\n"
	if output := requireCommand(t, "export", "-", "--data-dir", c.dataDirectory, "--collection=notes"); !strings.Contains(output, expected) {
		t.Errorf("records:\n%s", output)
	}
}

func TestRepeatedImportRestoresDeletedRecordsOnlyWithMerge(t *testing.T) {
	c, path := startCluster(t, "--shards=1"), filepath.Join(t.TempDir(), "notes.csv")
	requireNoError(t, os.WriteFile(path, []byte("id,embedding\na,[1]\n"), 0o600))
	api, arguments := c.getAPI(0), []string{"import", path, "--data-dir", c.dataDirectory, "--collection=notes"}
	collectionPath := api.GetOrCreateCollection(t, "notes")
	requireRecordCount := func(expected int) {
		var recordCount int
		if api.RequireSuccess(t, http.MethodGet, collectionPath+"/count", nil, &recordCount); recordCount != expected {
			t.Fatalf("record_count=%d, expected %d", recordCount, expected)
		}
	}
	requireCommand(t, arguments...)
	api.RequireSuccess(t, http.MethodPost, collectionPath+"/delete", map[string]any{"ids": []string{"a"}}, nil)
	requireFailure(t, "set --merge", arguments...)
	requireFailure(t, "set --merge", append(arguments, "--skip-existing")...)
	requireRecordCount(0)
	requireCommand(t, append(arguments, "--merge")...)
	requireRecordCount(1)
}
