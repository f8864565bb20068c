package rpc

import (
	"bytes"
	"math/bits"
	"slices"
	"sync"
)

const (
	// inlineBodyBytes holds the request of a barrier, or the reply to a write.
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
		call.Body, call.pooledBody, call.replyBuffer = *buffer, buffer, call.inlineBody[:0]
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
		if end := len(buffer) + len(part); len(part) > 0 && &buffer[:end][len(buffer)] == &part[0] {
			buffer = buffer[:end] // The handler has built it in place.
		} else {
			buffer = append(buffer, part...)
		}
	}
	return buffer
}

// GetReplyBuffer returns sizeBytes of the memory in which a caller in this process receives the reply, or nil for another
// caller. Reply does not copy a part that is already at its position there, and no other part may use that memory.
func (c *ServerCall) GetReplyBuffer(sizeBytes int) []byte {
	if c.connection != nil {
		return nil
	}
	if cap(c.replyBuffer) < sizeBytes {
		c.replyBuffer = slices.Grow([]byte(nil), max(sizeBytes, min(2*cap(c.replyBuffer), sizeBytes+sizeBytes/4)))
	}
	return c.replyBuffer[:sizeBytes]
}

// ReleaseBody lets a later call overwrite the bytes of Body. It is optional, and may be called once.
func (c *ServerCall) ReleaseBody() {
	if c.pooledBody != nil {
		bodyPools[bits.Len(uint(cap(*c.pooledBody)))-1].Put(c.pooledBody)
	}
}
