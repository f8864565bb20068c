package blobcache

import (
	"context"
	"errors"
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

const (
	freeSpaceInterval = time.Second
	// The cache leaves maxReservedBytes of its file system free, or a tenth of a small one. That is ten seconds of a
	// log that grows at 200 MB/s on the same disk.
	maxReservedBytes = 2 << 30
	reservedDivisor  = 10
	// minCapacityDivisor keeps a share of the capacity on a disk that other files fill, so that queries still work.
	minCapacityDivisor = 16
)

// DiskSpace describes a file system.
type DiskSpace struct{ AvailableBytes, TotalBytes int64 }

// ReadDiskSpace returns the space of the file system that holds directory.
func ReadDiskSpace(directory string) (DiskSpace, error) {
	var status unix.Statfs_t
	err := unix.Statfs(directory, &status)
	blockSize := uint64(status.Bsize)
	return DiskSpace{AvailableBytes: int64(status.Bavail * blockSize), TotalBytes: int64(status.Blocks * blockSize)}, err
}

// recordStoreError takes the error of a reader's block that did not fit the disk, and whether the reader gets it.
func (c *Cache) recordStoreError(err error, isReturned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if _, isWriteError := errors.AsType[*fs.PathError](err); isWriteError || c.capacityBytes < c.config.CapacityBytes {
		c.diskFullTime = time.Now()
	}
	if isReturned {
		c.readerErrorTime = time.Now()
	}
}

// IsDiskFull reports whether, within diskFullDuration, a reader got ErrFull and the disk itself refused a block. Those
// can be different fetches, because the reservation of a failing write counts against Config.CapacityBytes.
func (c *Cache) IsDiskFull() bool {
	const diskFullDuration = 2 * time.Second
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return max(time.Since(c.diskFullTime), time.Since(c.readerErrorTime)) < diskFullDuration
}

// fitToFreeSpace sets the capacity so that the reserve stays free, and evicts the excess.
func (c *Cache) fitToFreeSpace(context.Context) {
	space, err := c.config.ReadDiskSpace(c.directory)
	if err != nil {
		return // Writes to the directory report the failure.
	}
	configuredBytes, reservedBytes := c.config.CapacityBytes, min(maxReservedBytes, space.TotalBytes/reservedDivisor)
	c.mutex.Lock()
	capacityBytes := min(configuredBytes, max(configuredBytes/minCapacityDivisor, c.usedBytes+space.AvailableBytes-reservedBytes))
	shouldWarn := capacityBytes < min(configuredBytes, c.usedBytes) && !c.hasShrunk
	c.capacityBytes, c.hasShrunk = capacityBytes, c.hasShrunk || shouldWarn
	c.mutex.Unlock()
	if shouldWarn {
		c.config.Logger.Warn("the disk is almost full, so the disk cache shrinks below --disk-cache-bytes",
			"available_bytes", space.AvailableBytes, "capacity_bytes", capacityBytes)
	}
	_ = c.reserveBytes(0) // If open files exceed the capacity, their readers get ErrFull and close some.
}
