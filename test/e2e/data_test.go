package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/nerola/logvec/internal/node/nodetest"
)

// writeLines writes a file in the form that an export has, and returns its path and its text.
func writeLines(t *testing.T, recordCount int, version string) (path, text string) {
	var lines strings.Builder
	for index := range recordCount {
		fmt.Fprintf(&lines, `{"id":"record-%d","embedding":[%d.5,-0.0],"document":%q,"metadata":{"index":%d}}`+"\n", index, index, version, index)
	}
	path = filepath.Join(t.TempDir(), "records.jsonl")
	requireNoError(t, os.WriteFile(path, []byte(lines.String()), 0o600))
	return path, lines.String()
}

func (c *cluster) requireExport(name, expected string) {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "exported.jsonl")
	requireCommand(c.t, "export", path, "--data-dir", c.dataDirectory, "--collection", name)
	if actual, err := os.ReadFile(path); err != nil || string(actual) != expected {
		c.t.Fatalf("export of collection=%s: error = %v, text starts with %.200s", name, err, actual)
	}
}

func (c *cluster) listSegmentFiles() []string {
	paths, err := filepath.Glob(filepath.Join(c.dataDirectory, "objectstore-0", "*", "ksegments*"))
	requireNoError(c.t, err)
	return paths
}

func requireFailure(t *testing.T, expected string, arguments ...string) {
	t.Helper()
	if output, err := runCommand(t, arguments...); err == nil || !strings.Contains(output, expected) {
		t.Fatalf("logvec %v: error = %v, expected a failure with %q:\n%s", arguments, err, expected, output)
	}
}

func TestRestoreAfterLaterMergesAndDeletions(t *testing.T) {
	flags := []string{"--flush-age=100ms", "--deletion-delay=0s", "--partition-rows=3000", "--large-collection-bytes=64KiB", "--max-backlog-records=5000"}
	source := startCluster(t, flags...)
	importLines := func(c *cluster, name string, recordCount int, version string) string {
		path, text := writeLines(t, recordCount, version)
		requireCommand(t, "import", path, "--data-dir", c.dataDirectory, "--collection", name, "--merge")
		waitUntilIndexed(t, c.getAPI(0), c.getAPI(0).GetOrCreateCollection(t, name))
		return text
	}
	expected := map[string]string{"large": importLines(source, "large", 12_000, "first"), "small": importLines(source, "small", 10, "first")}
	requireCommand(t, "backup", "create", "--data-dir", source.dataDirectory)
	laterText := importLines(source, "large", 13_000, "later")
	source.getAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/small")

	// An object that no backup refers to is still deleted at once.
	isStored := func() bool {
		return slices.ContainsFunc(source.listSegmentFiles(), func(path string) bool {
			data, _ := os.ReadFile(path)
			return strings.Contains(string(data), "temporary-version")
		})
	}
	if importLines(source, "temporary", 2000, "temporary-version"); !isStored() {
		t.Fatal("no object has the temporary collection")
	}
	source.getAPI(0).DeletePermanently(t, nodetest.DefaultCollectionsPath+"/temporary")
	nodetest.WaitUntil(t, "the temporary collection's objects are deleted", func() bool { return !isStored() })

	restored := &cluster{t: t, dataDirectory: t.TempDir(), port: findFreePorts(t)}
	requireFailure(t, "not empty", "restore", "--from-data-dir", source.dataDirectory, "--backup", "latest", "--data-dir", source.dataDirectory)
	requireFailure(t, "ended at or before", "restore", "--from-data-dir", source.dataDirectory, "--backup", "2000-01-01T00:00:00Z", "--data-dir", restored.dataDirectory)
	requireCommand(t, "restore", "--from-data-dir", source.dataDirectory, "--backup", "latest", "--data-dir", restored.dataDirectory)
	requireFailure(t, "--tenant is empty", "restore", "--backup=1", "--tenant=", "--data-dir", source.dataDirectory)
	requireFailure(t, "--collection needs --tenant", "restore", "--backup=1", "--collection=large", "--data-dir", source.dataDirectory)
	requireCommand(t, "restore", "--backup=latest", "--tenant=default_tenant", "--collection=large", "--data-dir", source.dataDirectory)
	source.requireExport("large-restored-1", expected["large"])
	source.requireExport("large", laterText)
	requireCommand(t, "verify", "--data-dir", source.dataDirectory)
	source.supervisor.stopProcess(syscall.SIGTERM)
	requireCommand(t, "verify", "--data-dir", source.dataDirectory, "--backup", "1")
	if output := requireCommand(t, "backup", "list", "--data-dir", source.dataDirectory); strings.Count(output, "\n") != 2 {
		t.Fatalf("backups:\n%s", output)
	}
	requireNoError(t, os.RemoveAll(filepath.Join(source.dataDirectory, "objectstore-0")))

	restored.startSupervisor(flags...)
	for name, text := range expected {
		restored.requireExport(name, text)
	}
	parquetPath := filepath.Join(t.TempDir(), "large.parquet")
	requireCommand(t, "export", parquetPath, "--data-dir", restored.dataDirectory, "--collection", "large")
	requireCommand(t, "import", parquetPath, "--endpoints", restored.Endpoints[1], "--key", restored.AdminKey, "--collection", "copied")
	restored.requireExport("copied", expected["large"])

	restored.supervisor.stopProcess(syscall.SIGTERM)
	for _, path := range restored.listSegmentFiles() {
		requireNoError(t, os.Truncate(path, 1))
	}
	restored.startSupervisor("--compactors=0")
	requireFailure(t, "DAMAGED collection small", "verify", "--data-dir", restored.dataDirectory)
	requireFailure(t, "was written, but the object store is damaged", "backup", "create", "--data-dir", restored.dataDirectory)
	requireFailure(t, "--skip-damaged restores", "restore", "--from-data-dir", restored.dataDirectory, "--backup=latest", "--data-dir", t.TempDir())
	output := requireCommand(t, "restore", "--from-data-dir", restored.dataDirectory, "--backup=latest", "--data-dir", t.TempDir(), "--skip-damaged")
	if !strings.Contains(output, "OMITTED collection small") {
		t.Fatalf("output of the partial restore:\n%s", output)
	}
}
