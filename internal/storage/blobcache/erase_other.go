//go:build !linux

package blobcache

import "os"

// eraseFileRange zeroes a range. Its blocks are freed only with the file.
func eraseFileRange(file *os.File, position, length int64) error {
	return overwriteWithZeros(file, position, length)
}
