package blobcache

import (
	"bytes"
	"errors"
	"os"
	"testing"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// The disk cache is not synced, so its files may hold anything after a crash.
func FuzzOpenWithIndexFile(f *testing.F) {
	blob, object := []byte("0123456789"), collection.ObjectID{Epoch: 7, Shard: 3}
	f.Add(wire.AppendUint64(wire.AppendUint64(nil, 2), 3), blob)
	f.Add(wire.AppendUint64(wire.AppendUint64(nil, 1<<63-1), 1<<20), []byte{})
	f.Fuzz(func(t *testing.T, index, data []byte) {
		config := Config{Directory: t.TempDir(), CapacityBytes: 1 << 20, Store: objectstore.NewMemory()}
		writer := objectstore.NewBlobWriter(t.Context(), config.Store, object.FormatKey())
		_, writeErr := writer.Write(blob)
		cache, err := Open(config)
		if err != nil {
			t.Fatal(err)
		}
		path := cache.formatPackPath(object)
		err = errors.Join(writeErr, writer.Close(), cache.Close(), os.WriteFile(path+rangeIndexSuffix, index, 0o600), os.WriteFile(path+rangeDataSuffix, data, 0o600))
		if err == nil {
			cache, err = Open(config)
		}
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = cache.Close() }()
		result, err := cache.ReadRange(t.Context(), object, 2, 3, func(candidate []byte) error {
			if !bytes.Equal(candidate, blob[2:5]) {
				return errors.New("checksum mismatch")
			}
			return nil
		})
		if err != nil || !bytes.Equal(result, blob[2:5]) {
			t.Fatalf("result=%q error=%v, expected %q", result, err, blob[2:5])
		}
	})
}
