package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictCachedPages makes the next read of the first length bytes of file reach the disk. A length of 0 is the whole file.
func EvictCachedPages(file vfs.File, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), 0, length, unix.FADV_DONTNEED) // It is only a hint.
	}
}
