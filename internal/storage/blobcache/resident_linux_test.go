package blobcache

import (
	"bytes"
	"errors"
	"os"
	"testing"
	"testing/synctest"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

func countResidentBytes(t *testing.T, file *File) int {
	states := make([]byte, len(file.data)/os.Getpagesize())
	if _, _, errno := unix.Syscall(
		unix.SYS_MINCORE, uintptr(unsafe.Pointer(&file.data[0])), uintptr(len(file.data)), uintptr(unsafe.Pointer(&states[0])),
	); errno != 0 {
		t.Fatal(errno)
	}
	return bytes.Count(states, []byte{1}) * os.Getpagesize()
}

func TestRangesBecomeResidentOnlyInSpareMemory(t *testing.T) {
	const length = 2 * residentStepBytes
	synctest.Test(t, func(t *testing.T) {
		store, object := objectstore.NewMemory(), collection.ObjectID{Sequence: 1}
		writer := objectstore.NewBlobWriter(t.Context(), store, object.FormatKey())
		_, writeErr := writer.Write(make([]byte, 2*length))
		cache, err := Open(Config{Directory: t.TempDir(), Store: store})
		if err := errors.Join(writeErr, writer.Close(), err); err != nil {
			t.Fatal(err)
		}
		defer func() { _ = cache.Close() }()
		cache.SetPinLimit(length)
		var files [2]*File
		for index := range files {
			file, err := cache.OpenFile(object, int64(index*length), length)
			if err != nil {
				t.Fatal(err)
			}
			defer func() { _ = file.Close() }()
			if err := errors.Join(file.FetchAll(t.Context()), file.file.Sync(), unix.Fadvise(int(file.file.Fd()), 0, 0, unix.FADV_DONTNEED)); err != nil {
				t.Fatal(err)
			}
			if files[index] = file; countResidentBytes(t, file) > 0 {
				t.Skip("the file system of TMPDIR cannot evict pages")
			}
		}
		requireResidentBytes := func(file *File, expectedBytes int) {
			t.Helper()
			file.MakeResident(0, length)
			if synctest.Wait(); countResidentBytes(t, file) != expectedBytes {
				t.Errorf("resident_bytes=%d, expected %d", countResidentBytes(t, file), expectedBytes)
			}
		}
		requireResidentBytes(files[0], length)
		requireResidentBytes(files[1], 0)
		_ = files[0].Close()
		requireResidentBytes(files[1], length)
	})
}
