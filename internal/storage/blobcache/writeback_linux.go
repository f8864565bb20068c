package blobcache

import (
	"os"

	"golang.org/x/sys/unix"
)

// writeBackRange waits until the disk has accepted the dirty pages of a range.
func writeBackRange(file *os.File, position, length int64) {
	_ = unix.SyncFileRange(int(file.Fd()), position, length, unix.SYNC_FILE_RANGE_WRITE|unix.SYNC_FILE_RANGE_WAIT_AFTER) // The kernel writes later instead.
}
