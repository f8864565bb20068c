package atomicfile

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestOverlappingWritesPublishOneWholeFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "notes")
	err := StreamFile(path, func(output io.Writer) error {
		overlapErr := WriteFile(path, []byte("the inner write"))
		_, err := io.WriteString(output, "outer")
		return errors.Join(overlapErr, err)
	})
	content, _ := os.ReadFile(path)
	if files, _ := os.ReadDir(filepath.Dir(path)); err != nil || string(content) != "outer" || len(files) != 1 {
		t.Fatalf("content=%q, files=%v, error = %v", content, files, err)
	}
}
