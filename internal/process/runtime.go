// Package process holds what a node needs only when it is its own process: Go runtime settings, and the
// port for metrics, readiness and profiles.
package process

import (
	"math"
	"os"
	"runtime"
	"strconv"
	"strings"
)

const (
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
	var policy collectorPolicy
	if os.Getenv("GOMEMLIMIT") == "" {
		policy.maxMemoryBytes = GetMemoryBytes() / 100 * memoryLimitPercent
	}
	if os.Getenv("GOGC") == "" {
		policy.growthPercent = growthPercent
	}
	adjustCollector(policy)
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
