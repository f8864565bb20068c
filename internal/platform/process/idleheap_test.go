package process

import (
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
)

func TestOnlyAnIdleHeapWithUnusedMemoryIsReleased(t *testing.T) {
	var calls []string
	releaser := idleHeapReleaser{
		releaseMemory:  func() { calls = append(calls, "release") },
		allowHugePages: func(isAllowed bool) { calls = append(calls, fmt.Sprint("huge pages ", isAllowed)) },
	}
	var sample heapSample
	for index, phase := range []struct {
		sampleCount    int
		allocatedBytes uint64
		unusedBytes    int64
		expectedCalls  []string
	}{
		{3 * idleSampleCount, maxIdleAllocationBytes, minReleaseBytes, nil},
		{idleSampleCount - 1, 1 << 20, minReleaseBytes, nil},
		{1, maxIdleAllocationBytes, minReleaseBytes, nil},
		{2*idleSampleCount - 1, 1 << 20, minReleaseBytes, []string{"huge pages false", "release"}},
		{3 * idleSampleCount, 1 << 20, minReleaseBytes - 1, nil},
		{2, maxIdleAllocationBytes, minReleaseBytes, []string{"huge pages true"}},
	} {
		calls = nil
		for range phase.sampleCount {
			sample = heapSample{sample.allocatedBytes + phase.allocatedBytes, phase.unusedBytes}
			releaser.handleSample(sample)
		}
		if !slices.Equal(calls, phase.expectedCalls) {
			t.Errorf("phase=%d: calls=%q, expected %q", index, calls, phase.expectedCalls)
		}
	}
}

func TestHeapSampleCountsGarbageUntilItsRelease(t *testing.T) {
	const garbageBytes = 64 << 20
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	runtime.GC()
	first := sampleHeap()
	runtime.KeepAlive(slices.Grow([]byte(nil), garbageBytes))
	second := sampleHeap()
	debug.FreeOSMemory()
	if last := sampleHeap(); second.allocatedBytes-first.allocatedBytes < garbageBytes || second.unusedBytes-last.unusedBytes < garbageBytes/2 {
		t.Errorf("samples=%+v, expected garbage_bytes=%d only in the second", []heapSample{first, second, last}, garbageBytes)
	}
}
