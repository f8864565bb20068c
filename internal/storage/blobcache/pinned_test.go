package blobcache

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"testing"
	"testing/synctest"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func TestPinnedRangesAreSharedBoundedAndFreed(t *testing.T) {
	const position, length = 100, hugePageBytes + 5
	synctest.Test(t, func(t *testing.T) {
		store, object, data := objectstore.NewMemory(), collection.ObjectID{Sequence: 1}, make([]byte, 2*length)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		writer := objectstore.NewBlobWriter(t.Context(), store, object.FormatKey())
		_, writeErr := writer.Write(data)
		cache, err := Open(Config{Directory: t.TempDir(), Store: store})
		if err := errors.Join(writeErr, writer.Close(), err); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = cache.Close() }()
		cache.SetPinLimit(length)
		openFile := func() *File {
			file, err := cache.OpenFile(object, 0, int64(len(data)))
			if err != nil || file.FetchAll(t.Context()) != nil {
				t.Fatalf("cannot fetch the file: open_error=%v", err)
			}
			return file
		}
		for range 2 {
			first, second := openFile(), openFile()
			pinned := first.PinRange(position, length)
			if &pinned[0] == &first.GetBytes()[position] || &pinned[0] != &second.PinRange(position, length)[0] {
				t.Error("two references do not share one copy")
			}
			if &second.PinRange(length, length)[0] != &second.GetBytes()[length] {
				t.Error("a range beyond the limit was copied")
			}
			if _ = first.Close(); !bytes.Equal(pinned, data[position:][:length]) {
				t.Error("the copy differs from the object")
			}
			_ = second.Close()
			if synctest.Wait(); cache.GetPinnedBytes() != 0 {
				t.Errorf("pinned_bytes=%d after the file was closed", cache.GetPinnedBytes())
			}
		}
	})
}

func TestUnreadablePageReleasesTheCopySlotAndTheBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cache, err := Open(Config{Directory: t.TempDir(), Store: objectstore.NewMemory()})
		if err != nil {
			t.Fatal(err)
		}
		defer func() { _ = cache.Close() }()
		cache.SetPinLimit(hugePageBytes)
		file, err := cache.OpenFile(collection.ObjectID{Sequence: 1}, 0, hugePageBytes)
		if err != nil || file.file.Truncate(0) != nil {
			t.Fatalf("cannot truncate the file: open_error=%v", err)
		}
		defer func() { _ = file.Close() }()
		func() {
			defer pagefault.Recover(pagefault.Enable(), &err)
			file.PinRange(0, hugePageBytes)
		}()
		if !errors.Is(err, pagefault.ErrUnreadable) || len(cache.pinBudget.copySlots) != 0 || cache.GetPinnedBytes() != 0 {
			t.Errorf("error = %v, used_slot_count=%d, pinned_bytes=%d", err, len(cache.pinBudget.copySlots), cache.GetPinnedBytes())
		}
	})
}
