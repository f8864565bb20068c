package atomicfile

import (
	"cmp"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// WriteFileInFS replaces path with a durable file, and creates its directory. Only one process may write path at a time.
func WriteFileInFS(fs vfs.FS, path string, data []byte) error {
	if err := CreateDirectory(fs, fs.PathDir(path)); err != nil {
		return err
	}
	return ReplaceFileInFS(fs, path, data)
}

// ReplaceFileInFS is WriteFileInFS for a directory that exists.
func ReplaceFileInFS(fs vfs.FS, path string, data []byte) error {
	temporaryPath := path + ".tmp"
	file, err := fs.Create(temporaryPath, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err := cmp.Or(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := fs.Rename(temporaryPath, path); err != nil {
		return err
	}
	return SyncDirectory(fs, fs.PathDir(path))
}

// CreateDirectory creates path and its parents durably.
func CreateDirectory(fs vfs.FS, path string) error {
	parentPath := fs.PathDir(path)
	if _, err := fs.Stat(parentPath); err != nil && parentPath != path {
		if err := CreateDirectory(fs, parentPath); err != nil {
			return err
		}
	}
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return fmt.Errorf("create directory=%q: %w", path, err)
	}
	return SyncDirectory(fs, parentPath)
}

// SyncDirectory makes the entries of path durable.
func SyncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err == nil {
		err = cmp.Or(directory.Sync(), directory.Close())
	}
	if err != nil {
		return fmt.Errorf("sync directory=%q: %w", path, err)
	}
	return nil
}
