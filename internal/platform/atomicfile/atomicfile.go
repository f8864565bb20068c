// Package atomicfile writes private files so that a reader or a crash sees all of a write or none of it.
package atomicfile

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"syscall"
)

// WriteFile replaces path with a durable file of mode 0600. Of concurrent calls, the last to finish wins.
func WriteFile(path string, data []byte) error {
	return StreamFile(path, func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	})
}

// StreamFile is WriteFile for the output of write. After an error, path is unchanged.
func StreamFile(path string, write func(io.Writer) error) error {
	return streamFile(path, write, os.Rename)
}

// StreamFileIf is StreamFile that replaces an existing path only if checkExisting returns nil. Among concurrent calls,
// the check and the replacement are atomic if the file system has hard links.
func StreamFileIf(path string, write func(io.Writer) error, checkExisting func() error) error {
	return streamFile(path, write, func(temporaryPath, path string) error {
		if os.Link(temporaryPath, path) == nil {
			return os.Remove(temporaryPath)
		}
		if existing, err := os.OpenFile(path, os.O_WRONLY, 0); err == nil {
			defer func() { _ = existing.Close() }() // This releases the lock.
			if err := syscall.Flock(int(existing.Fd()), syscall.LOCK_EX); err != nil {
				return fmt.Errorf("lock path=%s: %w", path, err)
			}
		}
		if err := checkExisting(); err != nil {
			return err
		}
		return os.Rename(temporaryPath, path)
	})
}

func streamFile(path string, write func(io.Writer) error, rename func(oldPath, newPath string) error) error {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return fmt.Errorf("%s exists and is not a regular file", path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	if err := errors.Join(write(file), file.Close()); err != nil {
		return err
	}
	return renameDurably(file.Name(), path, rename)
}

// WriteDirectory creates path, which must be absent or empty, with mode 0700 and the given files.
func WriteDirectory(path string, files map[string][]byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	temporaryPath, err := os.MkdirTemp(filepath.Dir(path), filepath.Base(path)+".tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(temporaryPath) }()
	for name, data := range files {
		if err := WriteFile(filepath.Join(temporaryPath, name), data); err != nil {
			return err
		}
	}
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return renameDurably(temporaryPath, path, os.Rename)
}

func renameDurably(oldPath, newPath string, rename func(oldPath, newPath string) error) error {
	if err := syncPath(oldPath); err != nil {
		return err
	}
	if err := rename(oldPath, newPath); err != nil {
		return err
	}
	return syncPath(filepath.Dir(newPath))
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
