package objectstore

import (
	"io"
	"net"
	"sync"
)

const uploadBufferBytes = 256 << 10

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
