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

func TestOneOfConcurrentConditionalWritesSucceeds(t *testing.T) {
	const writerCount = 8
	for round := range 20 {
		path, results := filepath.Join(t.TempDir(), "notes"), make(chan error)
		if round%2 == 1 {
			if err := WriteFile(path, nil); err != nil {
				t.Fatal(err)
			}
		}
		writeContent := func(output io.Writer) error {
			_, err := io.WriteString(output, "content")
			return err
		}
		checkEmpty := func() error {
			if info, err := os.Stat(path); err == nil && info.Size() > 0 {
				return os.ErrExist
			}
			return nil
		}
		for range writerCount {
			go func() { results <- StreamFileIf(path, writeContent, checkEmpty) }()
		}
		successCount := 0
		for range writerCount {
			if <-results == nil {
				successCount++
			}
		}
		if successCount != 1 {
			t.Fatalf("round=%d: success_count=%d, expected 1", round, successCount)
		}
	}
}
