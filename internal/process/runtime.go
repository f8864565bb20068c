// Package process holds what a node needs only when it is its own process: Go runtime settings, and the
// port for metrics, readiness and profiles.
package process

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"strings"
	"sync/atomic"
)

const (
	// minHeapGrowthBytes is the least allocation between two collections. With Go's default, a node with
	// a small heap collects after every few MiB. See journal/runtime-settings.md.
	minHeapGrowthBytes = 256 << 20
	// runtimeMinHeapBytes is the heap size from which the runtime derives its smallest goal.
	runtimeMinHeapBytes = 4 << 20
	// memoryLimitPercent of the available memory is the soft limit of the Go heap.
	memoryLimitPercent = 85
	// maxHugePageBytes bounds the heap that uses huge pages, because preparing it costs 1 MiB of memory per GiB.
	maxHugePageBytes = 16 << 30
	// fallbackMemoryBytes is assumed where the system does not report its memory.
	fallbackMemoryBytes = 8 << 30
)

// ConfigureRuntime lets the heap grow between collections by growthPercent of its live size, and at
// least by minHeapGrowthBytes, within a soft limit below the available memory. The variables GOGC and
// GOMEMLIMIT each override their part. A processorCount above 0 is the default of GOMAXPROCS.
func ConfigureRuntime(growthPercent, processorCount int) {
	setProcessTimerSlack()
	adviseHugePages(min(GetMemoryBytes()/2, maxHugePageBytes))
	if os.Getenv("GOMAXPROCS") == "" && processorCount > 0 {
		runtime.GOMAXPROCS(processorCount)
	}
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(GetMemoryBytes() / 100 * memoryLimitPercent)
	}
	if os.Getenv("GOGC") == "" {
		adjustGCPercent(growthPercent)
	}
}

// heapBudgetBytes is process-wide, like the runtime's own settings.
var heapBudgetBytes atomic.Uint64

// SetHeapBudget lets the heap double between collections while it stays within budgetBytes. A query
// node's collections set its p99, so it spends the memory that its cache does not use on having fewer.
func SetHeapBudget(budgetBytes int64) { heapBudgetBytes.Store(uint64(budgetBytes)) }

// adjustGCPercent sets the next heap goal, and runs again after the next collection.
func adjustGCPercent(growthPercent int) {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}}
	metrics.Read(samples)
	liveBytes := max(1, samples[0].Value.Uint64()+samples[1].Value.Uint64())
	budgetPercent := min(100, int(100*heapBudgetBytes.Load()/liveBytes)-100)
	debug.SetGCPercent(computeGCPercent(liveBytes, max(growthPercent, budgetPercent)))
	// The sentinel has a pointer, so that the allocator does not batch it with a live object.
	runtime.AddCleanup(new(*byte), adjustGCPercent, growthPercent)
}

func computeGCPercent(liveBytes uint64, growthPercent int) int {
	return max(growthPercent, int(100*minHeapGrowthBytes/max(liveBytes, runtimeMinHeapBytes)))
}

// GetMemoryBytes returns the memory of the machine, or the limit of the container if that is lower.
func GetMemoryBytes() int64 {
	memoryBytes := int64(math.MaxInt64)
	if kibibytes, found := readNumber("/proc/meminfo", "MemTotal:"); found {
		memoryBytes = kibibytes << 10
	}
	for _, path := range []string{"/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"} {
		if limit, found := readNumber(path, ""); found {
			memoryBytes = min(memoryBytes, limit)
		}
	}
	if memoryBytes == math.MaxInt64 {
		return fallbackMemoryBytes
	}
	return memoryBytes
}

// readNumber returns the integer that follows label in a file.
func readNumber(path, label string) (int64, bool) {
	data, _ := os.ReadFile(path) // An unreadable file has no label.
	_, rest, _ := strings.Cut(string(data), label)
	fields := strings.Fields(rest)
	if len(fields) == 0 {
		return 0, false
	}
	value, err := strconv.ParseInt(fields[0], 10, 64)
	return value, err == nil
}
