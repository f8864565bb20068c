package blobcache

import (
	"os"

	"golang.org/x/sys/unix"
)

// eraseFileRange frees the whole blocks of a range, and zeroes the rest of it.
func eraseFileRange(file *os.File, position, length int64) error {
	if unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, position, length) != nil {
		return overwriteWithZeros(file, position, length)
	}
	return nil
}
