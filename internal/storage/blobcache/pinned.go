package blobcache

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// A smaller range is not worth a mapping, of which a process has a limited number.
	minPinnedBytes = 1 << 20
)

// pinBudget bounds the memory of all pinned ranges.
type pinBudget struct {
	usedBytes  atomic.Int64
	limitBytes int64
	// copySlots keeps a load of many segments from taking every core.
	copySlots chan struct{}
}

// pinnedRanges holds the copies that the references to one file share.
type pinnedRanges struct {
	mutex sync.Mutex
	// copies maps a position and a length to a mapping that starts with those bytes.
	copies map[[2]int64][]byte
}

// SetPinLimit sets the memory that PinRange may use, which is 0 otherwise. It must precede any call of PinRange.
func (c *Cache) SetPinLimit(limitBytes int64) {
	c.pinBudget.limitBytes, c.pinBudget.copySlots = limitBytes, make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/2))
	c.residentSlot = make(chan struct{}, 1)
}

// GetPinnedBytes returns the memory of all pinned ranges, which is outside the Go heap.
func (c *Cache) GetPinnedBytes() int64 { return c.pinBudget.usedBytes.Load() }

// PinRange returns a copy of a fetched range in anonymous memory, which has huge pages on every file system and
// does not compete with other reads for the page cache. Beyond the limit it returns a large range of GetBytes.
// The result is read-only, and valid as long as that of GetBytes.
func (m *mapping) PinRange(position, length int64) []byte {
	source, key, budget := m.data[position:position+length], [2]int64{position, length}, &m.cache.pinBudget
	if m.file == nil {
		return source
	}
	if length < minPinnedBytes {
		return bytes.Clone(source)
	}
	m.pinned.mutex.Lock()
	defer m.pinned.mutex.Unlock()
	if copied := m.pinned.copies[key]; copied != nil {
		return copied[:length]
	}
	var copied []byte
	// The copy panics if a page is unreadable.
	defer func() {
		if copied == nil {
			budget.usedBytes.Add(-length)
		}
	}()
	if budget.usedBytes.Add(length) <= budget.limitBytes {
		budget.copySlots <- struct{}{}
		defer func() { <-budget.copySlots }()
		copied = copyToHugePages(source)
	}
	if copied == nil {
		return source
	}
	if m.pinned.copies == nil {
		m.pinned.copies = map[[2]int64][]byte{}
	}
	m.pinned.copies[key] = copied
	deactivatePages(m.getPages(position, length))
	return copied[:length]
}

func (m *mapping) unpinRanges() (err error) {
	for key, copied := range m.pinned.copies {
		err = errors.Join(err, unmapMemory(copied))
		m.cache.pinBudget.usedBytes.Add(-key[1])
	}
	return err
}

// copyToHugePages returns a mapping that starts with source, or nil if the kernel refuses one.
func copyToHugePages(source []byte) (result []byte) {
	// The kernel aligns a mapping whose length is a multiple of the huge page size.
	copied, err := unix.Mmap(-1, 0, (len(source)+hugePageBytes-1)&^(hugePageBytes-1), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil {
		return nil
	}
	defer func() {
		if result == nil {
			_ = unmapMemory(copied) // The page fault is the error to report.
		}
	}()
	adviseHugePages(copied[:len(source)&^(hugePageBytes-1)])
	for position := 0; position < len(source); position += hugePageBytes {
		copy(copied[position:position+hugePageBytes], source[position:])
		runtime.Gosched() // A copy cannot be preempted.
	}
	return copied
}

// unmapMemory takes about 0.1 s per GiB. It first drops the pages in steps, because unmapping them at once would
// block every page fault of the process.
func unmapMemory(data []byte) error {
	const stepBytes = 8 << 20
	for pages := range slices.Chunk(data, stepBytes) {
		_ = unix.Madvise(pages, unix.MADV_DONTNEED) // Munmap drops what remains.
	}
	return os.NewSyscallError("munmap", unix.Munmap(data))
}
