package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestUpPassesItsLogLevelToEveryNode(t *testing.T) {
	c := startCluster(t, "--servers=1", "--log-level=warn")
	paths, err := filepath.Glob(filepath.Join(c.dataDirectory, "logs", "*.log"))
	requireNoError(t, err)
	if len(paths) < 2 {
		t.Fatalf("log files = %q, expected those of a server and of the object store", paths)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		requireNoError(t, err)
		if strings.Contains(string(text), "level=INFO") {
			t.Errorf("%s has entries below the level warn:\n%s", path, text)
		}
	}
}
