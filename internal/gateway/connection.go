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
	watched    watchedRead

	// Only the serving goroutine uses the remaining fields.
	exchange       *exchange
	hasUnreadInput bool
	// evictionEntry is nil once the connection is exempt from eviction, and then counts for tenantName.
	evictionEntry *list.Element
	tenantName    string
	// isResponseWritten says that no request has begun since the last response.
	isResponseWritten           bool
	readDeadline, writeDeadline socketDeadline
}

// socketDeadline moves a socket's timer only before a transfer, and only by more than deadlineTolerance.
// The HTTP library sets three deadlines per request, of which one usually has no transfer.
type socketDeadline struct{ requested, applied time.Time }

// deadlineTolerance is how early a transfer may time out.
const deadlineTolerance = time.Second

// updateApplied reports whether the socket needs the requested deadline.
func (d *socketDeadline) updateApplied() bool {
	if advance := d.requested.Sub(d.applied); advance >= 0 && advance < deadlineTolerance {
		return false
	}
	d.applied = d.requested
	return true
}

func (c *connection) SetReadDeadline(deadline time.Time) error {
	c.readDeadline.requested = deadline
	return nil
}

func (c *connection) SetWriteDeadline(deadline time.Time) error {
	c.writeDeadline.requested = deadline
	return nil
}

func (c *connection) Write(data []byte) (int, error) {
	if c.writeDeadline.updateApplied() {
		_ = c.Conn.SetWriteDeadline(c.writeDeadline.applied) // It fails only on a closed socket, as the write then does.
	}
	return c.Conn.Write(data)
}

// Read fails if shutdown closed the connection first, so a request is either served or never started.
func (c *connection) Read(buffer []byte) (int, error) {
	if c.isResponseWritten {
		c.isResponseWritten = false
		c.state.Store(connectionIdle)
	}
	if c.readDeadline.updateApplied() {
		_ = c.Conn.SetReadDeadline(c.readDeadline.applied) // It fails only on a closed socket, as the read then does.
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
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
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
