package gateway

import (
	"container/list"
	"io"
	"net"
	"sync/atomic"
	"time"
)

// lingerTimeout bounds the discarding of a refused request. Closing a socket with unread input resets
// it, and a client that is still sending would lose the error response.
const lingerTimeout = 5 * time.Second

// A connection is idle exactly while it waits for the first byte of a request.
const (
	connectionIdle int32 = iota
	connectionBusy
	connectionClosed
)

// connection is an accepted socket with the state that graceful shutdown needs.
type connection struct {
	// Conn is socket, or the TLS session over it.
	net.Conn
	socket     net.Conn
	gateway    *Gateway
	state      atomic.Int32
	acceptTime time.Time

	// Only the serving goroutine uses the remaining fields.
	exchange       *exchange
	hasUnreadInput bool
	// evictionEntry is nil once the connection is exempt from eviction, and then counts for tenantName.
	evictionEntry *list.Element
	tenantName    string
	// isResponseWritten says that no request has begun since the last response.
	isResponseWritten bool
}

// Read fails if shutdown closed the connection first, so a request is either served or never started.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.isResponseWritten {
		c.isResponseWritten = false
		c.state.Store(connectionIdle)
	}
	count, err := c.Conn.Read(buffer)
	if !c.state.CompareAndSwap(connectionIdle, connectionBusy) && c.state.Load() == connectionClosed {
		return 0, io.EOF
	}
	return count, err
}

func (c *connection) closeIfIdle() {
	if c.state.CompareAndSwap(connectionIdle, connectionClosed) {
		_ = c.socket.Close()
	}
}

// Close is called by the serving goroutine after the last response.
func (c *connection) Close() error {
	c.releaseExchange()
	if c.hasUnreadInput {
		if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok {
			_ = halfCloser.CloseWrite()
		}
		_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
		_, _ = io.Copy(io.Discard, c.socket)
	}
	return c.Conn.Close()
}

func (c *connection) releaseExchange() {
	if c.exchange != nil {
		c.gateway.releaseExchange(c.exchange)
		c.exchange = nil
	}
}
