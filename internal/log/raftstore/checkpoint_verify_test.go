package raftstore

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/nerola/logvec/internal/log/wal/waltest"
)

// createTable returns a store with one table of keyCount keys and a range deletion.
func createTable(t *testing.T, keyCount int) (_ *CheckpointStore, _ *waltest.Disk, path string, sizeBytes int) {
	disk := waltest.NewDisk()
	store, err := OpenCheckpointStore(t.Context(), disk, "/checkpoint", slog.New(slog.DiscardHandler), func(error) {}, func() {})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(store.Close)
	batch := store.db.NewBatch()
	_ = batch.DeleteRange([]byte("a"), []byte("b"), nil) // A batch without an index returns no error.
	for index := range keyCount {
		_ = batch.Set(fmt.Appendf(nil, "key-%08d", index), fmt.Appendf(nil, "%0100x", uint64(index)*0x9e3779b97f4a7c15), nil)
	}
	if err = batch.Commit(pebble.NoSync); err == nil {
		err = store.db.Flush()
	}
	for path, contents := range disk.ReadFiles("/checkpoint") {
		if err == nil && strings.HasSuffix(path, ".sst") {
			return store, disk, path, len(contents)
		}
	}
	t.Fatalf("the store has no table; error=%v", err)
	return nil, nil, "", 0
}

func validateWithPebble(contents []byte) error {
	options := &pebble.Options{}
	options.EnsureDefaults()
	reader, err := sstable.NewMemReader(contents, options.MakeReaderOptions())
	if err != nil {
		return err
	}
	defer func() { _ = reader.Close() }()
	return reader.ValidateBlockChecksums()
}

func TestVerificationFindsEveryFlippedBitThatPebbleFinds(t *testing.T) {
	store, disk, path, sizeBytes := createTable(t, 100)
	damageCount := 0
	for offset := 0; offset < sizeBytes; offset += 13 {
		disk.FlipBit(t, path, offset)
		err, expected := store.verifyTable(path), validateWithPebble(disk.ReadFiles("/checkpoint")[path])
		if (err == nil) != (expected == nil) {
			t.Errorf("offset=%d of size_bytes=%d: error=%v, expected %v", offset, sizeBytes, err, expected)
		} else if err != nil {
			damageCount++
		}
		disk.FlipBit(t, path, offset)
	}
	if err := store.verifyTable(path); err != nil || damageCount < sizeBytes/13*9/10 {
		t.Errorf("damage_count=%d for size_bytes=%d; the intact table has error=%v", damageCount, sizeBytes, err)
	}
}

func TestVerificationAllocatesLessThanItReads(t *testing.T) {
	store, _, path, sizeBytes := createTable(t, 20_000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := store.verifyTable(path)
	runtime.ReadMemStats(&after)
	if allocatedBytes := int(after.TotalAlloc - before.TotalAlloc); err != nil || allocatedBytes > sizeBytes/2 {
		t.Errorf("allocated_bytes=%d for size_bytes=%d; error=%v", allocatedBytes, sizeBytes, err)
	}
}
