package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"sync"
)

const (
	// maxQueuedBytes bounds the memory that one slow peer holds. An empty queue accepts any frame.
	maxQueuedBytes = 256 << 20
	// maxRetainedBytes is the largest buffer that a connection keeps for reuse.
	maxRetainedBytes = 4 << 20
	// maxPooledBytes is the largest buffer that the connections share.
	maxPooledBytes = 32 << 20
	// writeChunkBytes is the unit of one write, and of the progress that shows a peer to be alive.
	writeChunkBytes = 512 << 10
)

var errQueueFull = errors.New("send queue is full")

// largeBuffers holds the buffers above maxRetainedBytes, which a bulk transfer would otherwise allocate for each write.
var largeBuffers sync.Pool

// acquireLargeBuffer returns an empty buffer with a capacity of at least size.
func acquireLargeBuffer(size int) []byte {
	if pooled, isFound := largeBuffers.Get().(*[]byte); isFound && cap(*pooled) >= size {
		return (*pooled)[:0]
	}
	return make([]byte, 0, max(2*maxRetainedBytes, size+size/2))
}

func releaseLargeBuffer(buffer []byte) {
	if cap(buffer) <= maxPooledBytes {
		largeBuffers.Put(&buffer)
	}
}

// sendQueue holds the encoded frames that wait for a connection's writer.
type sendQueue struct {
	wake chan struct{}

	mutex    sync.Mutex // guards frames and isClosed
	frames   []byte
	isClosed bool
}

func newSendQueue() *sendQueue { return &sendQueue{wake: make(chan struct{}, 1)} }

// pushFrame copies a frame into the queue. It never blocks.
func (q *sendQueue) pushFrame(header frameHeader, parts ...[]byte) error {
	bodyLength := sumLengths(parts)
	if bodyLength > MaxBodyBytes {
		return fmt.Errorf("body_length=%d exceeds %d", bodyLength, MaxBodyBytes)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return net.ErrClosed
	}
	if len(q.frames) > maxQueuedBytes {
		return errQueueFull
	}
	if len(q.frames) == 0 {
		q.wakeWriter()
	}
	if size := len(q.frames) + frameHeaderBytes + bodyLength; size > max(cap(q.frames), maxRetainedBytes/4) {
		q.frames = append(acquireLargeBuffer(size), q.frames...)
	}
	q.frames = appendFrameHeader(q.frames, header, bodyLength)
	for _, part := range parts {
		q.frames = append(q.frames, part...)
	}
	return nil
}

func (q *sendQueue) wakeWriter() {
	select {
	case q.wake <- struct{}{}:
	default:
	}
}

func (q *sendQueue) closeQueue() {
	q.mutex.Lock()
	q.frames, q.isClosed = nil, true
	q.mutex.Unlock()
	q.wakeWriter()
}

// runWriter writes frames until the queue is closed or a write fails. It calls onFullChunk after each
// write of writeChunkBytes, and afterBatch after each batch that was smaller.
func (q *sendQueue) runWriter(connection io.Writer, onFullChunk, afterBatch func()) error {
	var batch []byte
	for {
		<-q.wake
		// The scheduler runs a woken goroutine next, which would send each frame alone. Yielding lets the
		// goroutines that are ready add theirs, and returns at once on an idle node.
		runtime.Gosched()
		q.mutex.Lock()
		batch, q.frames = q.frames, batch[:0]
		isClosed := q.isClosed
		q.mutex.Unlock()
		if isClosed {
			return net.ErrClosed
		}
		for remaining := batch; len(remaining) > 0; {
			length := min(len(remaining), writeChunkBytes)
			if _, err := connection.Write(remaining[:length]); err != nil {
				return err
			}
			if length == writeChunkBytes {
				onFullChunk()
			}
			remaining = remaining[length:]
		}
		if len(batch) < writeChunkBytes {
			afterBatch()
		}
		if cap(batch) > maxRetainedBytes {
			releaseLargeBuffer(batch)
			batch = nil
		}
	}
}
