// Package fixturetest opens the data directories of earlier releases, which test/e2e/testdata has.
package fixturetest

import (
	"archive/tar"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"
)

// ExtractArchive writes the files of the .tar.zst archive at path below directory.
func ExtractArchive(t testing.TB, path, directory string) {
	t.Helper()
	if err := extractArchive(path, directory); err != nil {
		t.Fatalf("extract path=%s: %v", path, err)
	}
}

func extractArchive(path, directory string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decompressor, err := zstd.NewReader(bytes.NewReader(data))
	if err != nil {
		return err
	}
	defer decompressor.Close()
	for files := tar.NewReader(decompressor); ; {
		header, err := files.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if target := filepath.Join(directory, header.Name); strings.HasSuffix(header.Name, "/") {
			err = os.MkdirAll(target, 0o700)
		} else {
			content, readErr := io.ReadAll(files)
			err = errors.Join(readErr, os.WriteFile(target, content, 0o600))
		}
		if err != nil {
			return err
		}
	}
}
