package objectstore

import (
	"io"
	"net"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

const (
	uploadBufferBytes = 256 << 10
	// maxUnsentBytes excludes the bytes in flight, so it does not limit the TCP window.
	maxUnsentBytes = 64 << 10
)

// limitUnsentBytes makes writes block until the link has taken the earlier bytes, so that the stall timeout observes an upload's
// progress. By default the kernel accepts megabytes at once, and still sends them after the attempt was canceled.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// Without the option, only slow uploads time out, so an error must not fail the connection.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	})
}

var uploadBufferPool = sync.Pool{New: func() any { return new([uploadBufferBytes]byte) }}

// uploadConnection sends a request body in writes of uploadBufferBytes. By default net/http makes one system
// call per 32 KiB, each of which also wakes the receiver.
type uploadConnection struct{ net.Conn }

// ReadFrom implements io.ReaderFrom.
func (c uploadConnection) ReadFrom(body io.Reader) (int64, error) {
	buffer := uploadBufferPool.Get().(*[uploadBufferBytes]byte)
	defer uploadBufferPool.Put(buffer)
	return io.CopyBuffer(struct{ io.Writer }{c.Conn}, body, buffer[:])
}
