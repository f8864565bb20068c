package blobcache

// Blocks of an open file cannot be evicted, because readers use them without a lock. When the disk has no space for
// a block that a reader needs, the block is mapped from anonymous memory instead. When maxOverflowBytes is used
// up too, readers get ErrFull. They can then retire the files that overflow and open the segments again, which starts
// empty files. A retired file is freed with its last reference. Until then the overflow memory is reserved for
// loads and folds, so that they need not wait for the readers of that file.

import (
	"context"
	"os"
	"path/filepath"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/stages"
)

var systemPageBytes = os.Getpagesize()

// OptionalFetchKey has a non-nil value in the context of a reader that does not depend on its blocks being cached.
type OptionalFetchKey struct{}

// CanFetchAll reports whether the cache has space for FetchAll.
func (m *mapping) CanFetchAll() bool { return m.file == nil || m.cache.hasBackgroundSpace(m.shared) }

// TryClaimSpace precedes a fetch of sizeBytes that a reader can do without, so that it takes no overflow memory. It fails if the
// open files do not all fit, and those bytes would leave other readers less than an eighth of the capacity.
func (m *mapping) TryClaimSpace(sizeBytes int64) (release func(), isClaimed bool) {
	c := m.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	openBytes, storedBytes := int64(0), c.claimedBytes+sizeBytes
	for _, file := range c.files {
		if file.referenceCount > 0 {
			openBytes, storedBytes = openBytes+file.key.length, storedBytes+file.storedBytes
		}
	}
	if m.file != nil && openBytes > c.capacityBytes && storedBytes > c.capacityBytes/8*7 {
		return nil, false
	}
	c.claimedBytes += sizeBytes
	return func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.claimedBytes -= sizeBytes
	}, true
}

// DownloadRange reads a range of the segment from the object store, in parallel requests, and does not cache it.
func (m *mapping) DownloadRange(ctx context.Context, position int64, destination []byte) error {
	defer stages.BeginSpan(ctx, stages.Load).End()
	requests, requestContext := errgroup.WithContext(ctx)
	for start := 0; start < len(destination); start += maxRunBytes {
		chunk := destination[start:min(start+maxRunBytes, len(destination))]
		key := rangeKey{m.shared.key.object, m.shared.key.position + position + int64(start), int64(len(chunk))}
		requests.Go(func() error {
			return m.cache.downloadRange(requestContext, key, priorityForeground, chunk, func(data []byte) error {
				copy(chunk, data)
				return nil
			})
		})
	}
	return requests.Wait()
}

// mapAnonymous replaces the pages of a range, which no reader uses, with zeroed memory.
func (m *mapping) mapAnonymous(position, length int64) error {
	_, err := unix.MmapPtr(-1, 0, unsafe.Pointer(&m.data[position]), uintptr(length), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED)
	return err
}

// storeInMemory returns diskErr, the reason for the call, if there is no overflow memory either.
func (m *mapping) storeInMemory(ctx context.Context, data []byte, position int64, diskErr error) error {
	isOptional := ctx.Value(OptionalFetchKey{}) != nil
	// A page above blockBytes also holds other blocks, which mapAnonymous would zero under their readers.
	if systemPageBytes > blockBytes || !m.cache.reserveOverflow(m.shared, int64(len(data)), isOptional) || m.mapAnonymous(position, int64(len(data))) != nil {
		return diskErr
	}
	copy(m.data[position:], data)
	m.anonymousBlocks.addRange(blockRange{position / blockBytes, countBlocks(position + int64(len(data)))})
	return nil
}

func (c *Cache) reserveOverflow(file *sharedFile, byteCount int64, isOptional bool) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if file.isRetired || isOptional && c.retiredFileCount > 0 || c.overflowBytes+byteCount > min(maxOverflowBytes, c.config.CapacityBytes) {
		return false
	}
	c.overflowBytes += byteCount
	file.overflowBytes += byteCount
	return true
}

// HasRetiredFiles reports whether a retired file is still open.
func (c *Cache) HasRetiredFiles() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.retiredFileCount > 0
}

// RetireOverflowingFiles reports whether there was one. A retired file counts as deleted.
func (c *Cache) RetireOverflowingFiles() (hasRetired bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		if file.overflowBytes > 0 {
			c.retireFileLocked(file)
			hasRetired = true
		}
	}
	return hasRetired
}

func (c *Cache) retireUnreadableFile(file *sharedFile) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.files[file.key] != file {
		return
	}
	c.config.Logger.Error("a page of a cache file is unreadable; the segment is fetched again", "file", formatFileName(file.key))
	// The panic may have closed the last reference.
	if file.referenceCount == 0 {
		c.removeSharedFileLocked(file)
	} else {
		c.retireFileLocked(file)
	}
}

// retireFileLocked takes an open file. Its disk blocks stay charged until it is closed.
func (c *Cache) retireFileLocked(file *sharedFile) {
	file.isRetired, file.isObsolete, file.isDeleted = true, true, true
	c.retiredFileCount++
	c.releaseOverflowLocked(file)
	delete(c.files, file.key)
	delete(c.secondaryFiles, file.key)
	c.removePathsLocked(filepath.Join(c.directory, formatFileName(file.key)))
}

func (c *Cache) releaseOverflowLocked(file *sharedFile) {
	c.overflowBytes -= file.overflowBytes
	file.overflowBytes = 0
}
