package bufferpool

import (
	"runtime"
	"slices"
	"sync"
	"time"
)

const (
	// A sync.Pool keeps one buffer per processor from the others, and drops the rest after two garbage collections. That
	// loses most buffers from minListedBytes, which are used a few times per second (journal/decisions/step-cost.md).
	minListedBytes = 256 << 10
	// maxListedBytes holds the buffers of about three concurrent flushes.
	maxListedBytes = 64 << 20
	// The first garbage collection after idleTimeout drops an unused buffer.
	idleTimeout = 10 * time.Second
)

// freeList holds large buffers across garbage collections. The zero value is ready.
type freeList struct {
	mutex sync.Mutex // guards the fields below
	// buffers is in order of release, and has sizeBytes in total.
	buffers           []listedBuffer
	sizeBytes         int
	isExpiryScheduled bool
}

type listedBuffer struct {
	data        *[]byte
	releaseTime time.Time
}

var largeBuffers freeList

// takeBuffer returns the smallest buffer that has between minBytes and twice that, or nil.
func (l *freeList) takeBuffer(minBytes int) *[]byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bestIndex, maxBytes := -1, 2*minBytes
	for index, listed := range l.buffers {
		if sizeBytes := len(*listed.data); sizeBytes >= minBytes && sizeBytes <= maxBytes {
			bestIndex, maxBytes = index, sizeBytes
		}
	}
	if bestIndex < 0 {
		return nil
	}
	data := l.buffers[bestIndex].data
	l.buffers, l.sizeBytes = slices.Delete(l.buffers, bestIndex, bestIndex+1), l.sizeBytes-len(*data)
	return data
}

// addBuffer returns false if data would exceed maxListedBytes.
func (l *freeList) addBuffer(data *[]byte, now time.Time) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.sizeBytes+len(*data) > maxListedBytes {
		return false
	}
	l.buffers, l.sizeBytes = append(l.buffers, listedBuffer{data, now}), l.sizeBytes+len(*data)
	l.scheduleExpiryLocked()
	return true
}

// scheduleExpiryLocked runs expireBuffers after the next garbage collection, so that an idle process has no timer.
func (l *freeList) scheduleExpiryLocked() {
	if !l.isExpiryScheduled && len(l.buffers) > 0 {
		l.isExpiryScheduled = true
		// The sentinel has a pointer, so that the allocator does not batch it with a live object.
		runtime.AddCleanup(new(*byte), (*freeList).expireBuffers, l)
	}
}

func (l *freeList) expireBuffers() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.buffers = slices.DeleteFunc(l.buffers, func(listed listedBuffer) bool {
		isExpired := time.Since(listed.releaseTime) >= idleTimeout
		if isExpired {
			l.sizeBytes -= len(*listed.data)
		}
		return isExpired
	})
	l.isExpiryScheduled = false
	l.scheduleExpiryLocked()
}
