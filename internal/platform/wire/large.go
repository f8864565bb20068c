package wire

import "slices"

// A garbage collection stops every goroutine until the last one is preempted, and the runtime cannot preempt a copy, or
// the clearing in slices.Grow. With page faults, either takes a millisecond or more per MiB. These functions keep one
// large request from pausing a whole node.
const preemptionBytes = 256 << 10

// GrowBytes is slices.Grow that can be preempted.
func GrowBytes(data []byte, addedBytes int) []byte {
	sizeBytes := len(data) + addedBytes
	if sizeBytes <= max(cap(data), preemptionBytes) {
		return slices.Grow(data, addedBytes)
	}
	return AppendLarge(make([]byte, 0, max(sizeBytes, cap(data)+cap(data)/2)), data)
}

// AppendLarge is append that can be preempted.
func AppendLarge(destination, data []byte) []byte {
	destination = GrowBytes(destination, len(data))
	for ; len(data) > preemptionBytes; data = data[preemptionBytes:] {
		destination = appendAfterPreemptionCheck(destination, data[:preemptionBytes])
	}
	return append(destination, data...)
}

// The check is the function's prologue.
//
//go:noinline
func appendAfterPreemptionCheck(destination, data []byte) []byte { return append(destination, data...) }
