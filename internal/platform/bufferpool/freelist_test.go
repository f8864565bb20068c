package bufferpool

import (
	"runtime"
	"testing"
	"time"
)

func TestLargeBufferIsReusedAfterGarbageCollections(t *testing.T) {
	data, buffer := AcquireBuffer(minListedBytes)
	buffer.Release()
	for range 3 {
		runtime.GC()
	}
	if reused, _ := AcquireBuffer(minListedBytes); &reused[0] != &data[0] {
		t.Errorf("a second buffer of size_bytes=%d was allocated", minListedBytes)
	}
}

func TestFreeListReturnsTheSmallestSufficientBufferOnce(t *testing.T) {
	var list freeList
	for _, sizeBytes := range []int{201, 150, 99, 100, 200} {
		list.addBuffer(new(make([]byte, sizeBytes)), time.Now())
	}
	for _, expectedBytes := range []int{100, 150, 200} {
		if data := list.takeBuffer(100); data == nil || len(*data) != expectedBytes {
			t.Fatalf("buffer=%v, expected size_bytes=%d", data, expectedBytes)
		}
	}
	if data := list.takeBuffer(100); data != nil {
		t.Errorf("size_bytes=%d, expected no buffer", len(*data))
	}
}

func TestFullFreeListAcceptsBuffersAfterAnExpiry(t *testing.T) {
	var list freeList
	expired, recent := new(make([]byte, maxListedBytes/2)), new(make([]byte, maxListedBytes/2))
	list.addBuffer(recent, time.Now().Add(time.Hour))
	list.addBuffer(expired, time.Now().Add(time.Hour))
	if list.addBuffer(new(make([]byte, 1)), time.Now()) {
		t.Fatalf("the list exceeds max_bytes=%d", maxListedBytes)
	}
	list.addBuffer(list.takeBuffer(len(*expired)), time.Now().Add(-idleTimeout))
	for deadline := time.Now().Add(time.Minute); !list.addBuffer(new(make([]byte, 1)), time.Now()); runtime.GC() {
		if time.Now().After(deadline) {
			t.Fatal("no garbage collection has dropped the expired buffer")
		}
	}
	if list.takeBuffer(len(*recent)) != recent || list.takeBuffer(len(*expired)) != nil {
		t.Error("expected only the recent buffer to remain")
	}
}
