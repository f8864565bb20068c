package blobcache

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/objectstore"
)

const (
	// blockBytes is the unit of fetching. It transfers in 3 ms, an eighth of the time to first byte.
	blockBytes   = 256 << 10
	maxRunBlocks = 16
	// bulkRequestLimit bounds the buffers of multi-block requests to 128 MiB. Single blocks have their
	// own limit, so that a query that needs one row does not wait behind a download.
	bulkRequestLimit = 32
)

var runBufferPool = sync.Pool{New: func() any { return new([maxRunBlocks * blockBytes]byte) }}

// mapping is the memory of an open segment, and the state of each of its blocks.
type mapping struct {
	cache  *Cache
	shared *sharedFile
	// file is nil if data is on the heap.
	file      *os.File
	data      []byte
	isPresent []atomic.Bool

	mutex sync.Mutex // guards fetches
	// fetches holds, for each block being fetched, a channel that is closed when its request ends.
	fetches map[int64]chan struct{}
}

func newMapping(cache *Cache, shared *sharedFile) *mapping {
	return &mapping{
		cache: cache, shared: shared, fetches: map[int64]chan struct{}{},
		isPresent: make([]atomic.Bool, (shared.key.length+blockBytes-1)/blockBytes),
	}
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
		for block := (start + blockBytes - 1) / blockBytes; block < int64(len(m.isPresent)) && m.getBlockStart(block+1) <= end; block++ {
			m.isPresent[block].Store(true)
			storedBytes += m.getBlockStart(block+1) - m.getBlockStart(block)
		}
	}
}

func (m *mapping) getBlockStart(block int64) int64 { return min(block*blockBytes, int64(len(m.data))) }

// GetBytes returns the whole segment, read-only. Only fetched ranges are valid.
func (m *mapping) GetBytes() []byte { return m.data }

// RequestPages starts reading a range from the disk, or returns false if it has not been fetched.
func (m *mapping) RequestPages(position, length int64) (isPresent bool) {
	// The kernel limits the readahead of one call, by default to this size.
	const readaheadBytes = 128 << 10
	for block := position / blockBytes; block*blockBytes < position+length; block++ {
		if !m.isPresent[block].Load() {
			return false
		}
	}
	for chunk := range slices.Chunk(m.getPages(position, length), readaheadBytes) {
		_ = unix.Madvise(chunk, unix.MADV_WILLNEED) // Advice only changes the speed.
	}
	return true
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
	for block := position / blockBytes; block < int64(len(m.isPresent)) && block*blockBytes < position+length; block++ {
		if m.isPresent[block].Swap(false) {
			m.releaseBytes(m.getBlockStart(block+1) - m.getBlockStart(block))
		}
	}
}

// FetchRange makes a range of GetBytes valid, in one round of parallel requests. It is cheap if the range is present.
func (m *mapping) FetchRange(ctx context.Context, position, length int64) error {
	if position < 0 || length < 0 || length > int64(len(m.data))-position {
		return errcode.Errorf(errcode.Corruption, "position=%d and length=%d exceed the segment's size=%d", position, length, len(m.data))
	}
	firstBlock, endBlock := position/blockBytes, (position+length+blockBytes-1)/blockBytes
	for {
		for firstBlock < endBlock && m.isPresent[firstBlock].Load() {
			firstBlock++
		}
		if firstBlock >= endBlock {
			return nil
		}
		if err := m.fetchBlocks(ctx, firstBlock, endBlock); err != nil {
			return err
		}
	}
}

// fetchBlocks fetches the missing blocks that no other caller is fetching, and waits for the others' requests.
func (m *mapping) fetchBlocks(ctx context.Context, firstBlock, endBlock int64) error {
	var requests errgroup.Group
	var otherFetches []chan struct{}
	m.mutex.Lock()
	for block := firstBlock; block < endBlock; block++ {
		if fetch := m.fetches[block]; fetch != nil {
			otherFetches = append(otherFetches, fetch)
			continue
		}
		runEnd, done := block, make(chan struct{})
		for ; runEnd < min(endBlock, block+maxRunBlocks) && !m.isPresent[runEnd].Load() && m.fetches[runEnd] == nil; runEnd++ {
			m.fetches[runEnd] = done
		}
		if runStart := block; runEnd > runStart {
			requests.Go(func() error { return m.fetchRun(ctx, runStart, runEnd, done) })
			block = runEnd - 1
		}
	}
	m.mutex.Unlock()
	if err := requests.Wait(); err != nil {
		return err
	}
	for _, fetch := range otherFetches {
		select {
		case <-fetch:
		case <-ctx.Done():
			return createCanceledError(ctx, m.shared.key)
		}
	}
	return nil
}

func (m *mapping) fetchRun(ctx context.Context, firstBlock, endBlock int64, done chan struct{}) error {
	start, end := m.getBlockStart(firstBlock), m.getBlockStart(endBlock)
	err := m.reserveBytes(end - start)
	if err == nil {
		if err = m.downloadRange(ctx, start, end); err != nil {
			m.releaseBytes(end - start)
		}
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for block := firstBlock; block < endBlock; block++ {
		m.isPresent[block].Store(err == nil)
		delete(m.fetches, block)
	}
	close(done)
	return err
}

func (m *mapping) downloadRange(ctx context.Context, start, end int64) error {
	key := m.shared.key
	if end-start <= blockBytes {
		data, err := m.cache.fetcher.fetchRange(ctx, rangeKey{key.object, key.position + start, end - start})
		if err != nil {
			return err
		}
		return m.writeRange(data, start)
	}
	if m.cache.bulkRequests.Acquire(ctx, 1) != nil {
		return createCanceledError(ctx, key)
	}
	defer m.cache.bulkRequests.Release(1)
	buffer, _ := runBufferPool.Get().(*[maxRunBlocks * blockBytes]byte)
	defer runBufferPool.Put(buffer)
	if err := objectstore.ReadBlobRange(ctx, m.cache.config.Store, key.object.FormatKey(), key.position+start, buffer[:end-start]); err != nil {
		return err
	}
	return m.writeRange(buffer[:end-start], start)
}

// writeRange uses a system call, not the mapping, so that a full disk is an error and not a signal.
func (m *mapping) writeRange(data []byte, position int64) error {
	if m.file == nil {
		copy(m.data[position:], data)
		return nil
	}
	if _, err := m.file.WriteAt(data, position); err != nil {
		return errors.Join(errcode.Errorf(errcode.Unavailable, "cannot write to the disk cache"), err)
	}
	return nil
}

func (m *mapping) reserveBytes(byteCount int64) error {
	if m.file == nil {
		return nil
	}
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
