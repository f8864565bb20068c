package blobcache

import (
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

// mapping is the memory of an open segment, and the state of each of its blocks.
type mapping struct {
	cache  *Cache
	shared *sharedFile
	// file is nil if data is on the heap.
	file *os.File
	data []byte
	// anonymousBlocks are mapped from memory instead of file.
	presentBlocks, anonymousBlocks blockSet
	pinned                         pinnedRanges
	unregister                     func()
	damageLogOnce                  sync.Once
	isResident                     atomic.Bool
	// Cache.mutex guards these two.
	residentBytes      int64
	isBecomingResident bool

	mutex sync.Mutex // guards fetches
	// fetches holds the request of each block that is being fetched.
	fetches map[int64]*blockRun
}

func newMapping(cache *Cache, shared *sharedFile) *mapping {
	return &mapping{
		cache: cache, shared: shared, fetches: map[int64]*blockRun{},
		presentBlocks: newBlockSet(shared.key.length), anonymousBlocks: newBlockSet(shared.key.length),
	}
}

// HasRange reports whether a range has been fetched.
func (m *mapping) HasRange(position, length int64) bool {
	for block := position / blockBytes; block*blockBytes < position+length; block++ {
		if !m.presentBlocks.hasBlock(block) {
			return false
		}
	}
	return true
}

// findStoredBlocks marks the blocks that lie wholly between the holes of the file, and returns their size.
func (m *mapping) findStoredBlocks() (storedBytes int64) {
	for end := int64(0); ; {
		start, err := m.file.Seek(end, unix.SEEK_DATA)
		if err == nil {
			end, err = m.file.Seek(start, unix.SEEK_HOLE)
		}
		if err != nil {
			return storedBytes
		}
		blocks := blockRange{countBlocks(start), end / blockBytes}
		if end >= int64(len(m.data)) {
			blocks.end = countBlocks(int64(len(m.data)))
		}
		if blocks.first < blocks.end {
			m.presentBlocks.addRange(blocks)
			storedBytes += m.getSpan(blocks).length
		}
	}
}

func (m *mapping) getSpan(blocks blockRange) span {
	return span{blocks.first * blockBytes, min(blocks.end*blockBytes, int64(len(m.data))) - blocks.first*blockBytes}
}

// GetBytes returns the whole segment, read-only. Only fetched ranges are valid.
func (m *mapping) GetBytes() []byte { return m.data }

// RequestPages starts reading a range from the disk, or returns false if it has not been fetched.
func (m *mapping) RequestPages(position, length int64) (isPresent bool) {
	// The kernel limits the readahead of one call, by default to this size.
	const readaheadBytes = 128 << 10
	if !m.HasRange(position, length) {
		return false
	}
	for chunk := range slices.Chunk(m.getPages(position, length), readaheadBytes) {
		_ = unix.Madvise(chunk, unix.MADV_WILLNEED) // Advice only changes the speed.
	}
	return true
}

// HasResidentPages reports whether a read of a fetched range would not wait for the disk.
func (m *mapping) HasResidentPages(position, length int64) bool {
	pages := m.getPages(position, length)
	return pages == nil || areResident(pages)
}

// LoadPages maps a requested range into memory. A page fault would read 4 KiB at a time from the disk, and
// keep the goroutine's processor from other goroutines meanwhile; a system call does neither.
func (m *mapping) LoadPages(position, length int64) {
	if pages := m.getPages(position, length); pages != nil {
		populatePages(pages)
	}
}

// getPages returns the range from the start of its first page, or nil if the segment is on the heap.
func (m *mapping) getPages(position, length int64) []byte {
	if m.file == nil {
		return nil
	}
	return m.data[position&^int64(os.Getpagesize()-1) : position+length]
}

// DiscardRange makes the next FetchRange fetch the range again, after it failed its checksum.
func (m *mapping) DiscardRange(position, length int64) {
	m.damageLogOnce.Do(func() {
		m.cache.config.Logger.Warn("a block of a cache file failed its checksum; it is fetched again",
			"file", formatFileName(m.shared.key), "position", position)
	})
	for block := position / blockBytes; block*blockBytes < min(position+length, int64(len(m.data))); block++ {
		if m.presentBlocks.removeBlock(block) && !m.anonymousBlocks.hasBlock(block) {
			m.releaseBytes(m.getSpan(blockRange{block, block + 1}).length)
		}
	}
}

func (m *mapping) reserveBytes(byteCount int64) error {
	defer m.cache.eraseRemovedRanges()
	m.cache.mutex.Lock()
	defer m.cache.mutex.Unlock()
	err := m.cache.reserveBytesLocked(byteCount)
	if err == nil {
		m.shared.storedBytes += byteCount
	}
	return err
}

func (m *mapping) releaseBytes(byteCount int64) {
	if m.file != nil {
		m.cache.mutex.Lock()
		defer m.cache.mutex.Unlock()
		m.cache.usedBytes -= byteCount
		m.shared.storedBytes -= byteCount
	}
}
