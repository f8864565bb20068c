package process

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

const (
	// minHeapGrowthBytes is the least allocation between two collections. With Go's default, a node with
	// a small heap collects after every few MiB. See journal/decisions/runtime-settings.md.
	minHeapGrowthBytes = 256 << 20
	// reducedHeapGrowthBytes replaces it during ReduceHeapGrowth.
	reducedHeapGrowthBytes = 16 << 20
	// A collection's cost follows the part of the heap that has pointers. A heap of mostly vectors therefore grows only
	// by growthPerPointerByte times that part, and at least by minGrowthPercent (journal/decisions/query-memory.md).
	growthPerPointerByte = 20
	minGrowthPercent     = 10
	// runtimeMinHeapBytes is the heap size from which the runtime derives its smallest goal.
	runtimeMinHeapBytes = 4 << 20
	// retainedPercent of a heap budget is for what survives a collection. The rest is the garbage between two.
	retainedPercent = 70
	// A heap that does not fit its budget still grows by minHeadroomPercent and by minHeadroomBytes, so that it is
	// not collected continuously.
	minHeadroomPercent = 20
	minHeadroomBytes   = 48 << 20
)

// These are process-wide, like the runtime's own settings.
var (
	heapBudgetBytes      atomic.Int64
	growthReductionCount atomic.Int32
	heapObserver         atomic.Pointer[func(retainedBytes int64)]
)

// SetHeapBudget bounds the memory of the Go runtime, garbage included. The caller must keep what WatchHeap reports
// below maxRetainedBytes.
func SetHeapBudget(budgetBytes int64) (maxRetainedBytes int64) {
	heapBudgetBytes.Store(budgetBytes)
	runtime.GC() // adjustCollector applies the budget after a collection.
	return budgetBytes * retainedPercent / 100
}

// ReduceHeapGrowth lets the heap grow only by minGrowthPercent between collections, until restore is called. It suits
// work that streams data through short-lived buffers, and mostly waits for the network.
func ReduceHeapGrowth() (restore func()) {
	if growthReductionCount.Add(1) == 1 && heapBudgetBytes.Load() == 0 {
		runtime.GC() // adjustCollector applies the change after a collection.
	}
	return func() { growthReductionCount.Add(-1) }
}

// WatchHeap calls observe after each garbage collection, with the live heap plus the runtime's overhead.
func WatchHeap(observe func(retainedBytes int64)) { heapObserver.Store(&observe) }

// collectorPolicy has a zero field for each setting that an environment variable overrides.
type collectorPolicy struct {
	growthPercent  int
	maxMemoryBytes int64
	// These are the runtime's current settings.
	appliedPercent, appliedLimitBytes int64
}

// needsUpdate ignores changes of under a sixteenth, because each update of a setting stops all goroutines.
func needsUpdate(applied, computed int64) bool {
	return 16*max(applied-computed, computed-applied) > computed
}

// adjustCollector sets the next heap goal, and runs again after the next collection.
func adjustCollector(policy collectorPolicy) {
	scannedBytes, pointerBytes, retainedBytes := measureHeap()
	limitBytes := policy.maxMemoryBytes
	if budgetBytes := heapBudgetBytes.Load(); budgetBytes > 0 {
		limitBytes = min(limitBytes, computeMemoryLimit(budgetBytes, retainedBytes))
	}
	if percent := computeGCPercent(scannedBytes, pointerBytes, policy.growthPercent); policy.growthPercent > 0 && needsUpdate(policy.appliedPercent, int64(percent)) {
		debug.SetGCPercent(percent)
		policy.appliedPercent = int64(percent)
	}
	// The budget itself is applied exactly.
	isBudget := limitBytes == heapBudgetBytes.Load() && limitBytes != policy.appliedLimitBytes
	if policy.maxMemoryBytes > 0 && (isBudget || needsUpdate(policy.appliedLimitBytes, limitBytes)) {
		debug.SetMemoryLimit(limitBytes)
		policy.appliedLimitBytes = limitBytes
	}
	// The sentinel has a pointer, so that the allocator does not batch it with a live object.
	runtime.AddCleanup(new(*byte), adjustCollector, policy)
	if observe := heapObserver.Load(); observe != nil {
		(*observe)(retainedBytes)
	}
}

// measureHeap returns the size from which the runtime derives its heap goal, the part of it that has pointers, and the
// memory that the last collection could not free.
func measureHeap() (scannedBytes, pointerBytes uint64, retainedBytes int64) {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/memory/classes/total:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"}, {Name: "/memory/classes/heap/released:bytes"},
	}
	metrics.Read(samples)
	liveBytes, overheadBytes := samples[0].Value.Uint64(), samples[2].Value.Uint64()
	for _, sample := range samples[3:] {
		overheadBytes -= sample.Value.Uint64()
	}
	scannable := []metrics.Sample{{Name: "/gc/scan/total:bytes"}}
	metrics.Read(scannable)
	return liveBytes + samples[1].Value.Uint64(), scannable[0].Value.Uint64(), int64(liveBytes + overheadBytes)
}

func computeGCPercent(liveBytes, pointerBytes uint64, maxGrowthPercent int) int {
	liveBytes = max(liveBytes, runtimeMinHeapBytes)
	// A heap budget already bounds the garbage, and its process answers queries.
	if growthReductionCount.Load() > 0 && heapBudgetBytes.Load() == 0 {
		return max(minGrowthPercent, int(100*reducedHeapGrowthBytes/liveBytes))
	}
	growthPercent := min(maxGrowthPercent, max(minGrowthPercent, int(100*growthPerPointerByte*pointerBytes/liveBytes)))
	return max(growthPercent, int(100*minHeapGrowthBytes/liveBytes))
}

func computeMemoryLimit(budgetBytes, retainedBytes int64) int64 {
	return max(budgetBytes, retainedBytes+max(retainedBytes/100*minHeadroomPercent, minHeadroomBytes))
}
