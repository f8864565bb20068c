package process

import (
	"context"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

const (
	idleSampleInterval = 5 * time.Second
	// A process is idle while it allocates less than maxIdleAllocationBytes per sample, which a few hundred requests per second exceed.
	maxIdleAllocationBytes = 16 << 20
	// idleSampleCount samples precede each release. That is the interval at which the runtime collects in any case.
	idleSampleCount = 24
	// minReleaseBytes is the least unused memory that is worth a collection.
	minReleaseBytes = 128 << 20
)

// heapSample is the part of the runtime's statistics that idleHeapReleaser needs.
type heapSample struct {
	// allocatedBytes is a total since the start.
	allocatedBytes uint64
	// unusedBytes is the garbage and the free memory that the operating system has not got back.
	unusedBytes int64
}

// idleHeapReleaser returns the memory of a burst. The runtime keeps all of it up to the next heap goal, which is up to
// 60% above the live heap (journal/decisions/many-collections-memory.md).
type idleHeapReleaser struct {
	releaseMemory func()
	// allowHugePages is called with false before a release, because the kernel would fill the released parts of huge pages again.
	allowHugePages func(isAllowed bool)

	allocatedBytes uint64
	idleCount      int
	hasReleased    bool
}

// ReleaseIdleHeap returns unused memory to the operating system whenever the process has been idle for two minutes,
// until ctx ends.
func ReleaseIdleHeap(ctx context.Context) {
	releaser := idleHeapReleaser{releaseMemory: debug.FreeOSMemory, allowHugePages: allowHugePages}
	for clock.SleepUntilNextPoll(ctx, idleSampleInterval) {
		releaser.handleSample(sampleHeap())
	}
}

func (r *idleHeapReleaser) handleSample(sample heapSample) {
	isIdle := sample.allocatedBytes-r.allocatedBytes < maxIdleAllocationBytes
	r.allocatedBytes = sample.allocatedBytes
	if !isIdle {
		if r.hasReleased {
			r.allowHugePages(true)
		}
		r.idleCount, r.hasReleased = 0, false
		return
	}
	if r.idleCount++; r.idleCount >= idleSampleCount && sample.unusedBytes >= minReleaseBytes {
		r.allowHugePages(false)
		r.releaseMemory()
		r.idleCount, r.hasReleased = 0, true
	}
}

func sampleHeap() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/objects:bytes"},
		{Name: "/memory/classes/heap/free:bytes"}, {Name: "/gc/heap/live:bytes"},
	}
	metrics.Read(samples)
	mappedBytes := samples[1].Value.Uint64() + samples[2].Value.Uint64()
	return heapSample{allocatedBytes: samples[0].Value.Uint64(), unusedBytes: int64(mappedBytes) - int64(samples[3].Value.Uint64())}
}
