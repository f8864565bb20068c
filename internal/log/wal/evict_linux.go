package wal

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// EvictCachedPages makes the next read of length bytes from offset reach the disk. A length of 0 is the rest of the file.
func EvictCachedPages(file vfs.File, offset, length int64) {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd {
		_ = unix.Fadvise(int(descriptor), offset, length, unix.FADV_DONTNEED) // It is only a hint.
	}
}
