package blobcache

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestFileThatCannotBeOpenedIsFetchedAgain(t *testing.T) {
	for name, damagePath := range map[string]func(path string) error{
		"unopenable file":   func(path string) error { return os.Mkdir(path, 0o700) },
		"removed directory": func(path string) error { return os.RemoveAll(filepath.Dir(path)) },
		"unusable directory": func(path string) error {
			return errors.Join(os.RemoveAll(filepath.Dir(path)), os.WriteFile(filepath.Dir(path), nil, 0o600))
		},
	} {
		t.Run(name, func(t *testing.T) {
			store, data := objectstore.NewMemory(), bytes.Repeat([]byte("segment"), blockBytes)
			key := rangeKey{collection.ObjectID{Sequence: 1}, 0, int64(len(data))}
			writer := objectstore.NewBlobWriter(t.Context(), store, key.object.FormatKey())
			_, writeErr := writer.Write(data)
			cache, err := Open(Config{Directory: filepath.Join(t.TempDir(), "unmatched["), Store: store})
			if err := errors.Join(writeErr, writer.Close(), err); err != nil {
				t.Fatal(err)
			}
			defer func() { _ = cache.Close() }()
			damageErr := damagePath(filepath.Join(cache.directory, formatFileName(key)))
			file, err := cache.OpenFile(key.object, key.position, key.length)
			if err := errors.Join(damageErr, err); err != nil {
				t.Fatal(err)
			}
			defer func() { _ = file.Close() }()
			if err := file.FetchRange(t.Context(), 0, key.length); err != nil || !bytes.Equal(file.GetBytes(), data) {
				t.Errorf("the file differs from the object; error = %v", err)
			}
		})
	}
}

// A failing write holds its reservation for a moment, so a concurrent fetch can get the error of the capacity instead.
func TestFullCacheBesideAFailedWriteIsAFullDisk(t *testing.T) {
	synctest.Test(t, checkFullCacheBesideAFailedWrite)
}

func checkFullCacheBesideAFailedWrite(t *testing.T) {
	const capacityBytes = 4 * blockBytes
	store, object := objectstore.NewMemory(), collection.ObjectID{Sequence: 1}
	writer := objectstore.NewBlobWriter(t.Context(), store, object.FormatKey())
	_, writeErr := writer.Write(make([]byte, 2*capacityBytes))
	cache, err := Open(Config{Directory: t.TempDir(), Store: store, CapacityBytes: capacityBytes})
	if err := errors.Join(writeErr, writer.Close(), err); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = cache.Close() }()
	damageErr := errors.Join(os.RemoveAll(cache.directory), os.WriteFile(cache.directory, nil, 0o600))
	file, err := cache.OpenFile(object, 0, 2*capacityBytes)
	if err := errors.Join(damageErr, err); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = file.Close() }()
	if err := file.FetchRange(t.Context(), 0, blockBytes); err != nil || cache.IsDiskFull() {
		t.Fatalf("error = %v, is_disk_full=%t within the overflow memory", err, cache.IsDiskFull())
	}
	if err := file.FetchRange(t.Context(), 0, 2*capacityBytes); !errors.Is(err, ErrFull) || !cache.IsDiskFull() {
		t.Errorf("error = %v, is_disk_full=%t, expected ErrFull and true", err, cache.IsDiskFull())
	}
}
