package blobcache

import (
	"os"

	"golang.org/x/sys/unix"
)

// startWriteback does not wait for the disk.
func startWriteback(file *os.File, position, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), position, length, unix.SYNC_FILE_RANGE_WRITE) // The kernel writes later instead.
}
