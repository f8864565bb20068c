// Package process holds what a node needs only when it is its own process: Go runtime settings, and the
// port for metrics, readiness and profiles.
package process

import (
	"os"
	"runtime"
)

const (
	// heapSampleBytes is the allocation per sample of the heap profile. The default of 512 KiB took 0.9% of a server's CPU.
	heapSampleBytes = 8 << 20
	// memoryLimitPercent of the available memory is the soft limit of the Go heap.
	memoryLimitPercent = 85
	// maxHugePageBytes bounds the heap that uses huge pages, because preparing it costs 1 MiB of memory per GiB.
	maxHugePageBytes = 16 << 30
)

// ConfigureRuntime lets the heap grow between collections by growthPercent of its live size, and at
// least by minHeapGrowthBytes, within a soft limit below the available memory. The variables GOGC and
// GOMEMLIMIT each override their part. A processorCount above 0 is the default of GOMAXPROCS.
func ConfigureRuntime(growthPercent, processorCount int) {
	setProcessTimerSlack()
	growDescriptorTable()
	runtime.MemProfileRate = heapSampleBytes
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
