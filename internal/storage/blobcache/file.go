package blobcache

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/pagefault"
)

const fileNameFormat = "%x-%x-%x-%x-%x.segment"

func formatFileName(key rangeKey) string {
	return fmt.Sprintf(fileNameFormat, key.object.Shard, key.object.Epoch, key.object.Sequence, key.position, key.length)
}

// sharedFile is the cache's entry for one large segment.
type sharedFile struct {
	key rangeKey
	// Cache.mutex guards the fields below.
	mapping *mapping
	// sparseCount of the references read only a small part of the file, and partialCount omit ranges from its download.
	referenceCount, sparseCount, partialCount int
	storedBytes                               int64
	closedAt                                  time.Time
	// isObsolete removes the file when it is closed.
	isObsolete bool
	// isDeleted is set for an obsolete file whose blob may have left the object store.
	isDeleted bool
	// isRetired is set once the file has left Cache.files while it was open.
	isRetired     bool
	overflowBytes int64
}

// File is a reference to a lazily fetched segment. It is safe for concurrent use, except that no call
// may overlap or follow Close. An open file is never evicted.
type File struct {
	*mapping
	closeOnce sync.Once
	isSparse  bool
	// partialCondition may be nil. Cache.mutex guards isPartial, its last result.
	partialCondition func() bool
	isPartial        bool
}

// OpenFile maps a range of a blob without fetching any of it.
func (c *Cache) OpenFile(object collection.ObjectID, position, length int64) (*File, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	key := rangeKey{object, position, length}
	shared := c.files[key]
	if shared == nil {
		shared = &sharedFile{key: key}
	}
	if shared.mapping == nil {
		opened, err := c.createMappingLocked(shared)
		if err != nil {
			return nil, fmt.Errorf("open cache file for key=%s: %w", object.FormatKey(), err)
		}
		shared.mapping, c.files[key] = opened, shared
	}
	shared.referenceCount++
	return &File{mapping: shared.mapping}, nil
}

func (c *Cache) createMappingLocked(shared *sharedFile) (*mapping, error) {
	opened := newMapping(c, shared)
	if c.directory == "" {
		opened.data = make([]byte, shared.key.length)
		return opened, nil
	}
	path := filepath.Join(c.directory, formatFileName(shared.key))
	storedBytes, err := opened.mapFile(path)
	if err != nil {
		c.config.Logger.Warn("cannot open a cache file; the segment is fetched again", "error", errors.Join(err, os.RemoveAll(path), os.MkdirAll(c.directory, 0o700)))
		storedBytes, err = opened.mapFile(path)
	}
	if err != nil && opened.mapWithoutDisk() != nil {
		return nil, err
	}
	opened.unregister = pagefault.RegisterRegion(opened.data, func() { c.retireUnreadableFile(shared) })
	// Without this advice, the page fault for one vector reads its neighbours too.
	_ = unix.Madvise(opened.data, unix.MADV_RANDOM)
	c.usedBytes += storedBytes - shared.storedBytes
	shared.storedBytes = storedBytes
	return opened, nil
}

// mapFile sets file and data, and returns the size of the blocks that are present.
func (m *mapping) mapFile(path string) (storedBytes int64, err error) {
	if m.file, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600); err != nil {
		return 0, err
	}
	if err = m.file.Truncate(m.shared.key.length); err == nil {
		m.data, err = unix.Mmap(int(m.file.Fd()), 0, int(m.shared.key.length), unix.PROT_READ, unix.MAP_SHARED)
	}
	if err != nil {
		return 0, errors.Join(err, m.file.Close())
	}
	return m.findStoredBlocks(), nil
}

// mapWithoutDisk sets a file to which every write fails, so that blocks go to the overflow memory as on a full disk.
func (m *mapping) mapWithoutDisk() (err error) {
	if m.file, err = os.Open(os.DevNull); err != nil {
		return err
	}
	if m.data, err = unix.Mmap(-1, 0, int(m.shared.key.length), unix.PROT_READ, unix.MAP_PRIVATE|unix.MAP_ANON); err != nil {
		return errors.Join(err, m.file.Close())
	}
	return nil
}

// Close releases the reference. The bytes from GetBytes become invalid.
func (f *File) Close() error {
	f.closeOnce.Do(func() {
		if f.cache.releaseFile(f) && f.file != nil {
			f.cache.goroutines.Go(f.unmapFile)
		}
	})
	return nil
}

// unmapFile is slow, so it does not run on the goroutine of the last query.
func (m *mapping) unmapFile() {
	m.unregister()
	if err := errors.Join(m.unpinRanges(), unmapMemory(m.data), m.file.Close()); err != nil {
		m.cache.config.Logger.Warn("cannot close cache file", "error", err)
	}
}

// MarkObsolete removes the file when its last reference is closed. During a bulk load most segments are
// merged within seconds, and a file that is removed so soon is never written to the disk.
func (f *File) MarkObsolete() {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.shared.isObsolete = true
}

// IsObsolete reports whether the file is removed when its last reference is closed.
func (f *File) IsObsolete() bool {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	return f.shared.isObsolete
}

// IsDeleted reports whether the file may be the last copy of a deleted blob, so that it must be closed soon.
func (f *File) IsDeleted() bool {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	return f.shared.isDeleted
}

// releaseFile reports whether it dropped the last reference.
func (c *Cache) releaseFile(file *File) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	shared, isSparse := file.shared, file.isSparse
	if file.setPartialLocked(false); isSparse {
		shared.sparseCount--
	}
	if shared.referenceCount--; shared.referenceCount > 0 {
		return false
	}
	shared.mapping.releaseResidentBytesLocked()
	shared.mapping, shared.closedAt = nil, time.Now()
	c.releaseOverflowLocked(shared)
	if shared.isRetired {
		c.retiredFileCount--
	}
	switch {
	case c.directory == "":
		delete(c.files, shared.key)
	case shared.isRetired:
		c.usedBytes -= shared.storedBytes
	case shared.isObsolete || shared.storedBytes == 0 || isSparse && c.shouldRemoveSparseFileLocked(shared):
		c.removeSharedFileLocked(shared)
	}
	return true
}

// FetchFile copies a range to the disk, from which a later OpenFile reads it, at about 110 MB/s from S3. More
// connections would take the network from the log reads that queries wait for (journal/measurements/bulk-load-latency.md).
func (c *Cache) FetchFile(ctx context.Context, object collection.ObjectID, position, length int64) error {
	file, err := c.OpenFile(object, position, length)
	if err != nil {
		return err
	}
	const concurrency = 2
	return errors.Join(file.fetchAll(ctx, concurrency), file.Close())
}

// GetOpenBytes returns the size that the open files have once they are fetched whole.
func (c *Cache) GetOpenBytes() (sizeBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, file := range c.files {
		if file.referenceCount > 0 {
			sizeBytes += file.getExpectedBytes()
		}
	}
	return sizeBytes
}

// hasBackgroundSpace reports whether an open file may be fetched whole. If not all open files fit, which cannot be
// evicted, half of the capacity is left for the blocks that readers need.
func (c *Cache) hasBackgroundSpace(fetched *sharedFile) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	openBytes, storedBytes := int64(0), fetched.key.length-fetched.storedBytes
	if storedBytes <= 0 {
		return true
	}
	for _, file := range c.files {
		if file.referenceCount > 0 {
			openBytes, storedBytes = openBytes+file.getExpectedBytes(), storedBytes+file.storedBytes
		}
	}
	return !fetched.isRetired && (openBytes <= c.capacityBytes || storedBytes <= c.capacityBytes/2)
}

// findOldestClosedFile needs Cache.mutex.
func findOldestClosedFile(files map[rangeKey]*sharedFile) (oldest *sharedFile) {
	for _, file := range files {
		if file.referenceCount == 0 && (oldest == nil || file.closedAt.Before(oldest.closedAt)) {
			oldest = file
		}
	}
	return oldest
}

func (c *Cache) removeSharedFileLocked(file *sharedFile) {
	delete(c.files, file.key)
	delete(c.secondaryFiles, file.key)
	c.usedBytes -= file.storedBytes
	c.removePathsLocked(filepath.Join(c.directory, formatFileName(file.key)))
}

// loadSharedFiles runs before the cache is shared.
func (c *Cache) loadSharedFiles() error {
	entries, err := os.ReadDir(c.directory)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		var key rangeKey
		if _, err := fmt.Sscanf(entry.Name(), fileNameFormat, &key.object.Shard, &key.object.Epoch, &key.object.Sequence, &key.position, &key.length); err != nil {
			continue
		}
		var status unix.Stat_t
		if err := unix.Stat(filepath.Join(c.directory, entry.Name()), &status); err != nil {
			return err
		}
		const statBlockBytes = 512
		file := &sharedFile{key: key, storedBytes: min(status.Blocks*statBlockBytes, key.length), closedAt: time.Unix(status.Mtim.Unix())}
		c.files[key] = file
		c.usedBytes += file.storedBytes
	}
	return nil
}
