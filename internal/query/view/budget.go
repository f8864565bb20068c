package view

import "time"

const (
	// minBudgetDivisor keeps a share of Config.MemoryBytes for views, however large the rest of the heap is.
	minBudgetDivisor = 8
	// The budget follows the lowest measurement of the last one or two heapWindows. If it followed a burst of
	// requests, evictions would cause loads, and those more requests in flight (journal/decisions/query-memory.md).
	heapWindow = 10 * time.Second
)

// heapSamples holds the lowest uncharged heap size of the current and the previous heapWindow.
type heapSamples struct {
	windowStartTime             time.Time
	currentBytes, previousBytes int64
}

// FitToHeap lowers the budget of the views by the part of heapBytes that is not charged to them: buffers, indexes of the
// disk cache, stacks and allocator overhead. heapBytes is measured after a garbage collection.
func (c *Cache) FitToHeap(heapBytes int64) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	unchargedBytes, samples := max(0, heapBytes-c.probation.sizeBytes-c.protected.sizeBytes-c.indexBytes), &c.heapSamples
	if time.Since(samples.windowStartTime) >= heapWindow {
		*samples = heapSamples{windowStartTime: time.Now(), currentBytes: unchargedBytes, previousBytes: samples.currentBytes}
	}
	samples.currentBytes = min(samples.currentBytes, unchargedBytes)
	c.budgetBytes = max(c.config.MemoryBytes-min(samples.currentBytes, samples.previousBytes), c.config.MemoryBytes/minBudgetDivisor)
	c.evictLocked()
}

func (c *Cache) getBudgetBytes() int64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.budgetBytes
}

// TryReserveIndexMemory implements table.IndexBudget. It evicts idle views. The views in use must stay below the budget with some
// slack, or the next release would evict one of them with its index.
func (v *View) TryReserveIndexMemory(sizeBytes, tableBytes int64, isRestricted bool) bool {
	c := v.cache
	c.mutex.Lock()
	defer c.mutex.Unlock()
	limitBytes := c.budgetBytes / 4 * 3
	if isRestricted {
		limitBytes = c.budgetBytes / 16 * 15
	}
	if max(c.pinnedBytes, tableBytes)+c.indexBytes+sizeBytes > limitBytes {
		return false
	}
	c.indexBytes += sizeBytes
	c.evictLocked()
	return true
}

// ReleaseIndexMemory implements table.IndexBudget.
func (v *View) ReleaseIndexMemory(sizeBytes int64) {
	v.cache.mutex.Lock()
	v.cache.indexBytes -= sizeBytes
	v.cache.mutex.Unlock()
	v.updateCharge(0)
}
