package rpc

import (
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/platform/wire"
)

const (
	// maxQueuedBytes bounds the memory that one slow peer holds. An empty queue accepts any frame.
	maxQueuedBytes = 256 << 20
	// maxRetainedBytes is the largest buffer that a connection keeps for reuse.
	maxRetainedBytes = 4 << 20
	// maxPooledBytes is the largest buffer that the connections share.
	maxPooledBytes = 32 << 20
	// maxDirectWriteBytes fits in the buffer of an idle socket, so that writing it does not wait for the peer.
	maxDirectWriteBytes = 32 << 10
	// maxNonblockingWriteBytes is below a third of the smallest send buffer.
	maxNonblockingWriteBytes = 8 << 10
	// maxDeferral lets nine of ten deferred frames share a packet on a connection with 50 calls per second.
	maxDeferral = 50 * time.Millisecond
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

// sendMode selects who writes a frame.
type sendMode uint8

const (
	// sendQueued wakes the writer.
	sendQueued sendMode = iota
	// sendDirect lets the caller write a small frame to an idle socket, and so may block. That saves waking
	// the writer's thread, and suits a frame that no other is likely to follow.
	sendDirect
	// sendNonblocking is sendDirect if the socket has space for the frame, and otherwise sendQueued.
	sendNonblocking
	// sendDeferred leaves the frame to the next write, for at most maxDeferral.
	sendDeferred
)

// selectSendMode returns the mode for a call or its reply, given the number of others in flight on the connection.
func selectSendMode(otherCallCount int) sendMode {
	if otherCallCount == 0 {
		return sendDirect
	}
	return sendQueued
}

// sendQueue holds the encoded frames that wait for a connection's writer.
type sendQueue struct {
	wake    chan struct{}
	isPaced atomic.Bool
	// isMessageLast is set if the latest frame is a one-way message, whose sender has done the batching.
	isMessageLast atomic.Bool
	// capacity admits the reservations of ServerCall.ReserveReply in order of arrival.
	capacity *semaphore.Weighted

	mutex  sync.Mutex // guards the fields below
	frames []byte
	// deferralTimer is set while frames holds only deferred frames.
	deferralTimer *time.Timer
	// spare is the buffer of the previous write.
	spare    []byte
	isClosed bool
	// idleSocket is nil before runWriter starts, during a write, and after one has failed.
	idleSocket io.Writer
	// writeErr passes the failure of a sender's own write to runWriter.
	writeErr error
	// reservedBytes is the sum of all reservations. queuedReservations has the sizes of those that wait for the writer.
	reservedBytes      int
	queuedReservations []int
}

func newSendQueue() *sendQueue {
	return &sendQueue{wake: make(chan struct{}, 1), capacity: semaphore.NewWeighted(maxReservedBytes)}
}

// pushFrame copies a frame into the queue. It blocks only with sendDirect.
func (q *sendQueue) pushFrame(mode sendMode, header frameHeader, parts ...[]byte) error {
	bodyLength := sumLengths(parts)
	if bodyLength > MaxBodyBytes {
		return fmt.Errorf("body_length=%d exceeds %d", bodyLength, MaxBodyBytes)
	}
	// Copying a large reply can outlast the peer's silence timeout, so it must not keep pongs from the queue.
	var largeReply []byte
	if header.frameType == frameReply && bodyLength > maxPooledBytes {
		largeReply = appendFrame(make([]byte, 0, bodyLength+maxRetainedBytes), header, parts)
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.isClosed {
		return net.ErrClosed
	}
	if len(q.frames) > maxQueuedBytes+q.reservedBytes {
		return errQueueFull
	}
	isWriteDue := len(q.frames) > 0 && q.deferralTimer == nil
	if largeReply != nil {
		q.frames = wire.AppendLarge(largeReply, q.frames) // Replies have no order.
	} else {
		if size := len(q.frames) + frameHeaderBytes + bodyLength; size > max(cap(q.frames), maxRetainedBytes/4) {
			q.frames = wire.AppendLarge(acquireLargeBuffer(size), q.frames)
		}
		q.frames = appendFrame(q.frames, header, parts)
	}
	q.isMessageLast.Store(header.frameType == frameMessage)
	if isWriteDue {
		return nil
	}
	if mode == sendDeferred {
		if q.deferralTimer == nil {
			q.deferralTimer = time.AfterFunc(maxDeferral, q.endDeferral)
		}
		return nil
	}
	q.stopDeferralLocked()
	if q.canWriteDirectlyLocked(mode) {
		// The peer may have received the frame, so a failure ends the connection instead of being returned.
		if q.writeFramesLocked(nil); len(q.frames) == 0 && q.writeErr == nil {
			return nil
		}
	}
	q.wakeWriter()
	return nil
}

func (q *sendQueue) canWriteDirectlyLocked(mode sendMode) bool {
	if connection, isTCP := q.idleSocket.(*tlsConnection); isTCP && mode == sendNonblocking {
		return len(q.frames) <= maxNonblockingWriteBytes && rawsocket.IsWritable(connection.socket.Conn)
	}
	return mode == sendDirect && len(q.frames) <= maxDirectWriteBytes && q.idleSocket != nil
}

func appendFrame(destination []byte, header frameHeader, parts [][]byte) []byte {
	destination = appendFrameHeader(destination, header, sumLengths(parts))
	for _, part := range parts {
		destination = wire.AppendLarge(destination, part)
	}
	return destination
}

func (q *sendQueue) stopDeferralLocked() {
	if q.deferralTimer != nil {
		q.deferralTimer.Stop()
		q.deferralTimer = nil
	}
}

func (q *sendQueue) endDeferral() {
	q.mutex.Lock()
	q.stopDeferralLocked()
	q.mutex.Unlock()
	q.wakeWriter()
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
	q.releaseReservationsLocked()
	q.stopDeferralLocked()
	q.mutex.Unlock()
	q.wakeWriter()
}

// runWriter writes frames until the queue is closed or a write fails. It calls onFullChunk after each
// write of writeChunkBytes, and afterBatch after each batch that was smaller.
func (q *sendQueue) runWriter(socket io.Writer, onFullChunk, afterBatch func()) error {
	q.mutex.Lock()
	q.idleSocket = socket
	q.mutex.Unlock()
	for {
		<-q.wake
		// The scheduler runs a woken goroutine next, which would send each frame alone. Yielding lets the
		// goroutines that are ready add theirs, and returns at once on an idle node.
		if !q.isMessageLast.Load() {
			runtime.Gosched()
		}
		q.mutex.Lock()
		// A sender that is writing wakes this goroutine again.
		batchBytes := len(q.frames)
		if batchBytes > 0 && q.idleSocket != nil {
			q.writeFramesLocked(onFullChunk)
		}
		isClosed, err := q.isClosed, q.writeErr
		q.mutex.Unlock()
		switch {
		case err != nil:
			return err
		case isClosed:
			return net.ErrClosed
		case batchBytes < writeChunkBytes:
			afterBatch()
		}
	}
}

// writeFramesLocked writes the queued frames to idleSocket, and releases the mutex meanwhile.
// onFullChunk may be nil if they are shorter than writeChunkBytes.
func (q *sendQueue) writeFramesLocked(onFullChunk func()) {
	q.stopDeferralLocked()
	socket, batch := q.idleSocket, q.frames
	q.idleSocket, q.frames, q.spare = nil, q.spare[:0], nil
	q.releaseReservationsLocked()
	q.mutex.Unlock()
	if q.isPaced.Load() {
		limitSendBuffer(socket, len(batch))
	}
	var err error
	for chunk := range slices.Chunk(batch, writeChunkBytes) {
		if _, err = socket.Write(chunk); err != nil {
			break
		}
		if len(chunk) == writeChunkBytes {
			onFullChunk()
		}
	}
	if cap(batch) > maxRetainedBytes {
		releaseLargeBuffer(batch)
		batch = nil
	}
	q.mutex.Lock()
	if q.spare, q.writeErr = batch, err; err == nil {
		q.idleSocket = socket
	}
}
