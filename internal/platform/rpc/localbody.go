package rpc

import (
	"bytes"

	"github.com/nerola/logvec/internal/platform/bufferpool"
)

// inlineBodyBytes holds the request of a barrier, or the reply to a write.
const inlineBodyBytes = 112

// createLocalCall returns a call with a copy of parts.
func createLocalCall(parts [][]byte) *ServerCall {
	call := &struct {
		ServerCall
		inlineBody [inlineBodyBytes]byte
	}{}
	call.Body = call.inlineBody[:0]
	if sizeBytes := sumLengths(parts); sizeBytes > inlineBodyBytes && sizeBytes < MinLargeMessageBytes {
		call.Body, call.pooledBody = bufferpool.AcquireBuffer(sizeBytes)
		call.replyBuffer = call.inlineBody[:0]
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
	if c.isReplyPooled {
		c.replyBuffer, c.pooledReply = bufferpool.AcquireBuffer(sizeBytes)
	} else {
		c.replyBuffer = make([]byte, sizeBytes)
	}
	return c.replyBuffer
}

// ReleaseBody lets a later call overwrite the bytes of Body. It is optional, and may be called once.
func (c *ServerCall) ReleaseBody() { c.pooledBody.Release() }
