// Package rpc is the transport between nodes: calls and one-way messages, multiplexed over one
// connection per peer.
//
// A sender appends frames to the connection's queue, and one goroutine writes whatever queued during
// its previous write, so requests share system calls. Only a client with many calls in flight waits on a
// timer. A connection's only call, and its reply, are written by their own goroutines.
//
// Each side first sends the 8-byte preamble, which holds the protocol version. A frame is:
//
//	uint32 body length
//	uint32 timeout in milliseconds; 0 for none
//	uint64 call ID
//	uint16 Method
//	uint8  frame type
//	       body
package rpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// Method selects a handler. The high byte identifies the package that defines it.
type Method uint16

// MaxBodyBytes bounds one frame. It exceeds the largest log entry and the largest reply to a get.
const MaxBodyBytes = 1 << 30

var (
	// ErrNotSent means that the peer did not receive the request and never will.
	ErrNotSent = errors.New("request was not sent")
	// ErrNoHandler is an ErrNotSent: the peer has no handler for the method.
	ErrNoHandler = fmt.Errorf("%w", ErrNotSent)
	// ErrNoReply means that the peer may have received the request, or may still receive it.
	ErrNoReply = errors.New("request got no reply")
)

const (
	preamble         = "logvec\x00\x01"
	frameHeaderBytes = 19
)

type frameType uint8

const (
	frameCall frameType = iota + 1
	frameMessage
	frameReply
	// frameError has a method only if the server has no handler for it.
	frameError
	framePing
	framePong
	// frameTarget is a client's first frame. Its body is the target that the client has dialed.
	frameTarget
	// frameAlias answers that the target is not the server's own address.
	frameAlias
	// frameCancel says that the caller no longer waits. Its method is 0, so an older server drops it as an unknown message.
	frameCancel
)

type frameHeader struct {
	timeout   time.Duration
	callID    uint64
	method    Method
	frameType frameType
}

func sumLengths(parts [][]byte) int {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	return length
}

func appendFrameHeader(destination []byte, header frameHeader, bodyLength int) []byte {
	destination = binary.LittleEndian.AppendUint32(destination, uint32(bodyLength))
	destination = binary.LittleEndian.AppendUint32(destination, uint32(header.timeout.Milliseconds()))
	destination = binary.LittleEndian.AppendUint64(destination, header.callID)
	destination = binary.LittleEndian.AppendUint16(destination, uint16(header.method))
	return append(destination, byte(header.frameType))
}

type frameReader struct {
	source io.Reader
	header [frameHeaderBytes]byte
	// largeBodyBytes, if not nil, counts the bytes of bodies of at least MinLargeMessageBytes as they arrive.
	largeBodyBytes *atomic.Int64
}

type countingWriter struct{ byteCount *atomic.Int64 }

func (w countingWriter) Write(data []byte) (int, error) {
	w.byteCount.Add(int64(len(data)))
	return len(data), nil
}

// readFrame returns the next frame. The caller owns the body.
func (r *frameReader) readFrame() (frameHeader, []byte, error) {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return frameHeader{}, nil, err
	}
	bodyLength := binary.LittleEndian.Uint32(r.header[:])
	if bodyLength > MaxBodyBytes {
		return frameHeader{}, nil, fmt.Errorf("frame body_length=%d exceeds %d", bodyLength, MaxBodyBytes)
	}
	header := frameHeader{
		timeout:   time.Duration(binary.LittleEndian.Uint32(r.header[4:])) * time.Millisecond,
		callID:    binary.LittleEndian.Uint64(r.header[8:]),
		method:    Method(binary.LittleEndian.Uint16(r.header[16:])),
		frameType: frameType(r.header[18]),
	}
	body, source := make([]byte, bodyLength), r.source
	if bodyLength >= MinLargeMessageBytes && r.largeBodyBytes != nil {
		source = io.TeeReader(source, countingWriter{r.largeBodyBytes})
	}
	_, err := io.ReadFull(source, body)
	return header, body, err
}

// exchangePreambles proves that the peer is running and speaks this protocol version.
func exchangePreambles(connection net.Conn, deadline time.Time) error {
	if err := connection.SetDeadline(deadline); err != nil {
		return err
	}
	if _, err := io.WriteString(connection, preamble); err != nil {
		return err
	}
	var received [len(preamble)]byte
	if _, err := io.ReadFull(connection, received[:]); err != nil {
		return err
	}
	if string(received[:]) != preamble {
		return fmt.Errorf("peer sent preamble %q, expected %q", received, preamble)
	}
	return connection.SetDeadline(time.Time{})
}
