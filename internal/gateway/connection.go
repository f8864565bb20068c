package gateway

import (
	"container/list"
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/overload"
	"github.com/nerola/logvec/internal/platform/rawsocket"
	"github.com/nerola/logvec/internal/statemachine"
)

// lingerTimeout bounds the discarding of a refused request. Closing a socket with unread input resets
// it, and a client that is still sending would lose the error response.
const lingerTimeout = 5 * time.Second

// pipelineDelay precedes a request that arrived before the previous response. Its goroutine would otherwise never block,
// and a few such connections would take all processors. Chroma's clients do not pipeline.
const pipelineDelay = time.Millisecond

// A connection is idle exactly while it waits for the first byte of a request.
const (
	connectionIdle int32 = iota
	connectionBusy
	connectionClosed
)

// connection is an accepted socket. It borrows its buffers only while it uses them, so that they stay in the CPU's caches.
type connection struct {
	// Conn is socket, or the TLS session over it.
	net.Conn
	socket     net.Conn
	gateway    *Gateway
	state      atomic.Int32
	acceptTime time.Time
	// evicted is closed at the eviction.
	evicted chan struct{}
	watched watchedRead
	// callerCheck is checkConnected.
	callerCheck statemachine.CallerCheck

	// Only the serving goroutine uses the remaining fields.
	input *requestInput
	// tlsSocket is nil without TLS.
	tlsSocket *handshakeSocket
	// chunkMeter is set while a tenant's chunked body is read.
	chunkMeter *overload.Meter
	// evictionEntry is nil once the connection is exempt from eviction, and then counts for tenantName.
	evictionEntry *list.Element
	tenantName    string
}

// Read charges the decoding of a chunked body. It holds no processor slot while it waits for the client.
func (c *connection) Read(destination []byte) (int, error) {
	// chunkedByteCost is that of chunks of one byte. A read beyond connectionBufferBytes is within one chunk.
	const chunkedByteCost = 20 * time.Nanosecond
	if c.chunkMeter == nil {
		return c.Conn.Read(destination)
	}
	c.chunkMeter.Stop()
	count, err := c.Conn.Read(destination)
	_ = c.chunkMeter.Charge(time.Duration(min(count, connectionBufferBytes)) * chunkedByteCost) // This Meter never fails.
	return count, err
}

// serveRequests runs HTTP/1 on c until either side ends it.
func (c *connection) serveRequests() {
	defer func() { _ = c.Close() }()
	err := c.waitForRequest(transferTimeout - time.Since(c.acceptTime))
	if errors.Is(err, os.ErrDeadlineExceeded) {
		c.rejectRequest(err)
	}
	for isFirst := true; err == nil && c.serveRequest(isFirst); isFirst = false {
		err = c.waitForRequest(idleTimeout)
	}
}

// waitForRequest fails if shutdown closed the connection first, so a request is either served or never started.
func (c *connection) waitForRequest(timeout time.Duration) error {
	if c.releaseInput(); c.input != nil {
		time.Sleep(pipelineDelay)
		return nil
	}
	c.state.CompareAndSwap(connectionBusy, connectionIdle)
	_ = c.SetReadDeadline(time.Now().Add(timeout)) // It fails only on a closed socket, as the read then does.
	rawsocket.WaitForInput(c.Conn)
	c.acquireInput()
	isPipelined, err := c.peekInput()
	if !c.state.CompareAndSwap(connectionIdle, connectionBusy) {
		return net.ErrClosed
	}
	if isPipelined {
		time.Sleep(pipelineDelay)
	}
	return err
}

// peekInput waits for one byte. A TLS session returns one record per read and buffers the others, so only its reads of
// the socket show that the byte had already arrived.
func (c *connection) peekInput() (isPipelined bool, err error) {
	var arrivalCount uint64
	if c.tlsSocket != nil {
		arrivalCount = c.tlsSocket.arrivalCount
	}
	_, err = c.input.reader.Peek(1)
	return err == nil && c.tlsSocket != nil && c.tlsSocket.arrivalCount == arrivalCount, err
}

// serveRequest reports whether another request may follow. The first header keeps the deadline of waitForRequest.
func (c *connection) serveRequest(isFirst bool) bool {
	deadline := time.Now().Add(transferTimeout)
	if !isFirst {
		_ = c.SetReadDeadline(deadline)
	}
	incoming, err := c.readRequestHeader()
	if err != nil {
		c.rejectRequest(err)
		return false
	}
	if isFirst {
		_ = c.SetReadDeadline(deadline)
	}
	e := c.gateway.acquireExchange()
	e.request = incoming
	c.gateway.handleExchange(e)
	// The next request starts after this body, so a refused body is either discarded or ends the connection.
	hasUnreadInput := !e.isBodyRead && e.contentLength != 0 && !discardBody(e)
	e.isLast = e.isLast || hasUnreadInput || c.gateway.server.isDraining.Load() || (e.bodyStream != nil && !e.isHTTP11)
	canContinue := c.writeResponse(e) == nil && !e.isLast
	c.gateway.releaseExchange(e)
	if hasUnreadInput {
		c.discardInput()
	}
	return canContinue
}

// rejectRequest answers a request whose header could not be read.
func (c *connection) rejectRequest(err error) {
	status, message := classifyHeaderError(err)
	rejection := exchange{
		request: request{isLast: true}, response: response{status: status, requestID: createRequestID(nil)},
		exchangeBuffers: &exchangeBuffers{responseBody: appendErrorBody(nil, getErrorName(status), message)},
	}
	if c.writeResponse(&rejection) == nil {
		c.discardInput()
	}
}

func (c *connection) discardInput() {
	if halfCloser, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = halfCloser.CloseWrite()
	}
	_ = c.socket.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c.socket)
}

func (c *connection) closeIfIdle() {
	if c.state.CompareAndSwap(connectionIdle, connectionClosed) {
		_ = c.socket.Close()
	}
}
