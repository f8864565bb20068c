package rpctest

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

type chunk struct {
	data        []byte
	arrivalTime time.Time
	// delay is the part of the time until arrivalTime that no bandwidth limit causes.
	delay time.Duration
}

// stream is one direction of a connection. Writes block only after LimitSendBuffers.
type stream struct {
	link           link
	changed        *sync.Cond
	chunks         []chunk
	readDeadline   time.Time
	idleTime       time.Time // when its bytes have left a host with limited bandwidth
	isWriterClosed bool
	isDiscarded    bool
}

func (n *Network) createStreamLocked(link link) *stream {
	created := &stream{link: link, changed: sync.NewCond(&n.mutex)}
	n.streams[created] = struct{}{}
	return created
}

// sendQueuedChunksLocked makes the chunks that wait for bandwidth leave their host now.
func (s *stream) sendQueuedChunksLocked() {
	s.idleTime = time.Now()
	for index := range s.chunks {
		queued := &s.chunks[index]
		if arrivalTime := s.idleTime.Add(queued.delay); arrivalTime.Before(queued.arrivalTime) {
			queued.arrivalTime = arrivalTime
		}
	}
}

func (n *Network) discardStreamLocked(stream *stream) {
	stream.chunks, stream.isDiscarded = nil, true
	stream.changed.Broadcast()
	delete(n.streams, stream)
}

type connection struct {
	network           *Network
	inbound, outbound *stream
}

func (c *connection) Read(destination []byte) (int, error) {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	for stream := c.inbound; ; {
		if stream.isDiscarded {
			return 0, net.ErrClosed
		}
		now, wakeTime := time.Now(), stream.readDeadline
		if !wakeTime.IsZero() && !now.Before(wakeTime) {
			return 0, os.ErrDeadlineExceeded
		}
		switch {
		case c.network.isBlockedLocked(stream.link):
		case len(stream.chunks) == 0:
			if stream.isWriterClosed {
				return 0, io.EOF
			}
		case !now.Before(stream.chunks[0].arrivalTime):
			first := &stream.chunks[0]
			length := copy(destination, first.data)
			if first.data = first.data[length:]; len(first.data) == 0 {
				first.data, stream.chunks = nil, stream.chunks[1:]
			}
			return length, nil
		case wakeTime.IsZero() || stream.chunks[0].arrivalTime.Before(wakeTime):
			wakeTime = stream.chunks[0].arrivalTime
		}
		c.waitForChangeLocked(wakeTime)
	}
}

func (c *connection) waitForChangeLocked(wakeTime time.Time) {
	if !wakeTime.IsZero() {
		defer time.AfterFunc(time.Until(wakeTime), func() {
			c.network.mutex.Lock()
			defer c.network.mutex.Unlock()
			c.inbound.changed.Broadcast()
		}).Stop()
	}
	c.inbound.changed.Wait()
}

// maxChunkBytes makes a long write arrive gradually on a limited link, as TCP segments do.
const maxChunkBytes = 64 << 10

func (c *connection) Write(data []byte) (int, error) {
	data = bytes.Clone(data)
	var blockDuration time.Duration
	defer func() { time.Sleep(blockDuration) }()
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	stream := c.outbound
	if stream.isWriterClosed {
		return 0, net.ErrClosed
	}
	var delay time.Duration
	if c.network.getDelay != nil {
		delay = c.network.getDelay(stream.link.from, stream.link.to)
	}
	for part := range slices.Chunk(data, maxChunkBytes) {
		if sentTime := c.network.reserveBandwidthLocked(stream, len(part)); !stream.isDiscarded {
			stream.chunks = append(stream.chunks, chunk{data: part, arrivalTime: sentTime.Add(delay), delay: delay})
		}
	}
	if c.network.blocksWrites {
		blockDuration = time.Until(stream.idleTime)
	}
	stream.changed.Broadcast()
	return len(data), nil
}

func (c *connection) Close() error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.closeLocked()
	return nil
}

func (c *connection) closeLocked() {
	c.network.discardStreamLocked(c.inbound)
	c.outbound.isWriterClosed = true
	c.outbound.changed.Broadcast()
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.network.mutex.Lock()
	defer c.network.mutex.Unlock()
	c.inbound.readDeadline = deadline
	c.inbound.changed.Broadcast()
	return nil
}

func (c *connection) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }
func (c *connection) SetWriteDeadline(time.Time) error     { return nil }
func (c *connection) LocalAddr() net.Addr                  { return memoryAddress(c.outbound.link.from) }
func (c *connection) RemoteAddr() net.Addr                 { return memoryAddress(c.outbound.link.to) }
