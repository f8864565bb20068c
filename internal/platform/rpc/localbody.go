package rpc

import (
	"bytes"
	"math/bits"
	"sync"
)

const (
	// inlineBodyBytes holds the request of a barrier.
	inlineBodyBytes = 112
	// Larger bodies below 2^maxPooledBits bytes are pooled. A new allocation would miss the CPU's caches.
	maxPooledBits = 18
)

// bodyPools[n] holds *[]byte with a capacity of 2^n.
var bodyPools [maxPooledBits + 1]sync.Pool

// createLocalCall returns a call with a copy of parts.
func createLocalCall(parts [][]byte) *ServerCall {
	call := &struct {
		ServerCall
		inlineBody [inlineBodyBytes]byte
	}{}
	call.Body = call.inlineBody[:0]
	sizeBytes := sumLengths(parts)
	if sizeBits := bits.Len(uint(sizeBytes)); sizeBytes > inlineBodyBytes && sizeBits <= maxPooledBits {
		buffer, isPooled := bodyPools[sizeBits].Get().(*[]byte)
		if !isPooled {
			buffer = new(make([]byte, 0, 1<<sizeBits))
		}
		call.Body, call.pooledBody = *buffer, buffer
	}
	call.Body = joinParts(call.Body, parts)
	return &call.ServerCall
}

// joinParts returns the concatenation of parts, in buffer if it fits.
func joinParts(buffer []byte, parts [][]byte) []byte {
	if sumLengths(parts) > cap(buffer) {
		return bytes.Join(parts, nil)
	}
	buffer = buffer[:0]
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	return buffer
}

// ReleaseBody lets a later call overwrite the bytes of Body. It is optional, and may be called once.
func (c *ServerCall) ReleaseBody() {
	if c.pooledBody != nil {
		bodyPools[bits.Len(uint(cap(*c.pooledBody)))-1].Put(c.pooledBody)
	}
}
