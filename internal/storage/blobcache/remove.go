package blobcache

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// RemoveFiles deletes the cached data of every format version in directory, which no open Cache may use.
func RemoveFiles(directory string) error {
	paths, err := fs.Glob(os.DirFS(directory), "blobs-v*")
	for _, path := range paths {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, path)))
	}
	return err
}
