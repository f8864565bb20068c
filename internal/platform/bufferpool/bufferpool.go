// Package bufferpool reuses byte buffers by size class. A new large buffer costs its zeroing, often page faults, and a
// share of a garbage collection.
package bufferpool

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// Each power of two has 2^classBits classes, so a capacity exceeds the requested size by less than a quarter.
	classBits = 2
	minBits   = 8
	maxBits   = 25
	// MaxPooledBytes is the capacity of the largest class.
	MaxPooledBytes = 1 << maxBits
)

// pools[class] holds *[]byte with a length of getCapacity(class).
var pools [(maxBits-minBits)<<classBits + 1]sync.Pool

func getCapacity(class int) int {
	return (1<<classBits + class%(1<<classBits)) << (class>>classBits + minBits - classBits)
}

// findClass returns the largest class whose capacity is at most sizeBytes, or -1.
func findClass(sizeBytes int) int {
	exponent := bits.Len(uint(max(sizeBytes, 0))) - 1
	if exponent < minBits {
		return -1
	}
	return (exponent-minBits-1)<<classBits + sizeBytes>>(exponent-classBits)
}

// Buffer owns pooled memory. The zero value owns none. At most one copy of a Buffer may be released.
type Buffer struct{ data *[]byte }

// AcquireBuffer returns sizeBytes with undefined contents, and their owner.
func AcquireBuffer(sizeBytes int) ([]byte, Buffer) {
	if sizeBytes > MaxPooledBytes {
		return make([]byte, sizeBytes), Buffer{}
	}
	class := findClass(sizeBytes-1) + 1
	if capacity := getCapacity(class); capacity >= minListedBytes {
		if data := largeBuffers.takeBuffer(capacity); data != nil {
			return (*data)[:sizeBytes], Buffer{data}
		}
	}
	data, isPooled := pools[class].Get().(*[]byte)
	if !isPooled {
		data = new(make([]byte, getCapacity(class)))
	}
	return (*data)[:sizeBytes], Buffer{data}
}

// Release lets a later caller of AcquireBuffer overwrite the memory, and sets b to the zero value. It is optional.
func (b *Buffer) Release() {
	if b.data == nil {
		return
	}
	if sizeBytes := len(*b.data); sizeBytes < minListedBytes || !largeBuffers.addBuffer(b.data, time.Now()) {
		pools[findClass(sizeBytes)].Put(b.data)
	}
	b.data = nil
}
