package blobcache

import "context"

// A flush reads the IDs of all segments of its collection, and one block for each row that it overwrites.

const (
	// sparseFetchesPerCore keeps those requests from taking the processors from queries.
	sparseFetchesPerCore = 12
	// Above maxSparseShare of the capacity, closing a sparse file removes it. The next flush would open it again before an eviction could.
	maxSparseShare = 0.95
)

// getExpectedBytes returns the size that an open file will reach. It needs Cache.mutex.
func (f *sharedFile) getExpectedBytes() int64 {
	if f.isNeededWhole() {
		return f.key.length
	}
	return f.storedBytes
}

// isNeededWhole needs Cache.mutex.
func (f *sharedFile) isNeededWhole() bool { return f.sparseCount+f.partialCount < f.referenceCount }

// MarkSparse declares, once, that this reference reads only a small part of the file, so that the cache keeps no space for the rest.
func (f *File) MarkSparse() {
	f.cache.mutex.Lock()
	defer f.cache.mutex.Unlock()
	f.isSparse = true
	f.shared.sparseCount++
}

// FetchRange makes a range of GetBytes valid.
func (f *File) FetchRange(ctx context.Context, position, length int64) error {
	if f.isSparse && !f.HasRange(position, length) {
		if err := f.cache.sparseFetches.Acquire(ctx, 1); err != nil {
			return err
		}
		defer f.cache.sparseFetches.Release(1)
	}
	return f.mapping.FetchRange(ctx, position, length)
}

// ShouldCloseSparseFiles reports whether open files nearly fill the disk cache.
func (c *Cache) ShouldCloseSparseFiles() bool {
	_, capacityBytes := c.GetUsage()
	return capacityBytes > 0 && float64(c.GetOpenBytes()) > maxSparseShare*float64(capacityBytes)
}

func (c *Cache) shouldRemoveSparseFileLocked(file *sharedFile) bool {
	return 2*file.storedBytes < file.key.length && float64(c.usedBytes) > maxSparseShare*float64(c.capacityBytes)
}
