package gateway

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/valyala/fasthttp"

	"github.com/nerola/logvec/internal/placement/routetable"
	"github.com/nerola/logvec/internal/platform/rawsocket"
)

const (
	// idleTimeout exceeds the 40 s for which the Python client reuses a connection, and the 60 s of
	// common load balancers, so that the server never closes a connection that a peer is about to use.
	idleTimeout = 2 * time.Minute
	// transferTimeout bounds the upload of a request, and the download of a response.
	transferTimeout = time.Minute
	// connectionBufferBytes holds a typical request or response, so that each takes one system call.
	// It is also the limit on the request header.
	connectionBufferBytes = 16 << 10
	// drainDelay is the time that a shutdown gives clients to receive "Connection: close" before it
	// closes idle connections. Closing one while its client sends a request fails that request.
	drainDelay       = 250 * time.Millisecond
	acceptRetryDelay = 50 * time.Millisecond
)

// server adapts fasthttp to exchanges. It has its own accept loop, because fasthttp's leaves a
// goroutine running after shutdown and can close a connection whose request is being served.
type server struct {
	gateway    *Gateway
	httpServer fasthttp.Server
	// connectionSlots has one element per open connection.
	connectionSlots  chan struct{}
	handshakes       *handshakeQueue
	isDraining       atomic.Bool
	isCheckScheduled atomic.Bool
	drainStarted     chan struct{}
	goroutines       sync.WaitGroup

	// mutex guards the fields below and the transition of isDraining.
	mutex       sync.Mutex
	listeners   []net.Listener
	connections map[*connection]struct{}
	// evictable holds each *connection that is not exempt from eviction, oldest first.
	evictable list.List
	// exemptCount is the sum of exemptCountsByTenant, in which the admin key has the empty name.
	exemptCount          int
	exemptCountsByTenant map[string]int
}

func (s *server) initialize(g *Gateway) {
	s.gateway, s.connections, s.exemptCountsByTenant = g, map[*connection]struct{}{}, map[string]int{}
	s.handshakes = newHandshakeQueue(max(1, runtime.GOMAXPROCS(0)/processorsPerHandshake))
	s.connectionSlots, s.drainStarted = make(chan struct{}, g.config.MaxConnections), make(chan struct{})
	s.httpServer = fasthttp.Server{
		Handler: s.handleRequest, ErrorHandler: handleProtocolError, ConnState: observeConnectionState, HeaderReceived: normalizeExpectation,
		ReadBufferSize: connectionBufferBytes, WriteBufferSize: connectionBufferBytes,
		ReadTimeout: transferTimeout, WriteTimeout: transferTimeout, IdleTimeout: idleTimeout,
		// Streaming leaves the body in the socket until the request is authorized.
		StreamRequestBody: true, DisablePreParseMultipartForm: true,
		// The Date header would start a goroutine that never stops.
		NoDefaultDate: true, NoDefaultServerHeader: true, SecureErrorLogMessage: true,
	}
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (g *Gateway) Serve(listener net.Listener) error {
	s := &g.server
	defer func() { _ = listener.Close() }()
	if !s.runUnlessDraining(func() { s.listeners = append(s.listeners, listener) }) {
		return nil
	}
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			s.startConnection(socket)
		case s.isDraining.Load():
			return nil
		case errors.Is(err, net.ErrClosed):
			return fmt.Errorf("accept on %s: %w", listener.Addr(), err)
		default:
			if g.logLimiter.Allow() {
				g.config.Logger.Warn("accept failed", "address", listener.Addr().String(), "error", err)
			}
			time.Sleep(acceptRetryDelay)
		}
	}
}

func (s *server) runUnlessDraining(changeState func()) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isDraining.Load() {
		return false
	}
	changeState()
	return true
}

// startConnection waits for a free slot, and serves socket on a new goroutine.
func (s *server) startConnection(socket net.Conn) {
	if !s.acquireConnectionSlot() {
		_ = socket.Close()
		return
	}
	socket = rawsocket.Wrap(socket)
	c := &connection{Conn: socket, socket: socket, gateway: s.gateway, acceptTime: time.Now()}
	isStarted := s.runUnlessDraining(func() {
		s.connections[c], c.evictionEntry = struct{}{}, s.evictable.PushBack(c)
		s.goroutines.Go(func() { s.serveConnection(c) })
	})
	if !isStarted {
		_ = socket.Close()
		<-s.connectionSlots
	}
}

func (s *server) serveConnection(c *connection) {
	// After an error, the client has received it or has gone away.
	if s.gateway.config.TLS == nil || s.startTLS(c) == nil {
		_ = s.httpServer.ServeConn(c)
	}
	c.releaseExchange()
	_ = c.socket.Close()
	s.removeConnection(c)
	<-s.connectionSlots
}

// Shutdown stops accepting connections, and waits for the requests in progress. If ctx ends first, it
// closes their connections, waits for their handlers, and returns the error of ctx.
func (g *Gateway) Shutdown(ctx context.Context) error {
	s := &g.server
	s.runUnlessDraining(func() {
		s.isDraining.Store(true)
		close(s.drainStarted)
	})
	for _, listener := range s.listeners {
		_ = listener.Close()
	}
	stopped := make(chan struct{})
	go func() {
		s.goroutines.Wait()
		close(stopped)
	}()
	ticker := time.NewTicker(drainDelay)
	defer ticker.Stop()
	for {
		select {
		case <-stopped:
			return nil
		case <-ticker.C:
			s.visitConnections((*connection).closeIfIdle)
		case <-ctx.Done():
			s.visitConnections(func(c *connection) { _ = c.socket.Close() })
			<-stopped
			return ctx.Err()
		}
	}
}

func (s *server) visitConnections(visit func(*connection)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for c := range s.connections {
		visit(c)
	}
}

func (s *server) handleRequest(ctx *fasthttp.RequestCtx) {
	c, header := ctx.Conn().(*connection), &ctx.Request.Header
	e := s.gateway.acquireExchange()
	c.exchange = e
	e.request = request{
		method: aliasString(header.Method()), path: string(ctx.URI().PathOriginal()), rawQuery: aliasString(ctx.URI().QueryString()),
		chromaToken: aliasString(header.Peek("X-Chroma-Token")), authorization: aliasString(header.Peek("Authorization")),
		contentLength: header.ContentLength(), bodyReader: ctx.RequestBodyStream(), connection: c,
	}
	if e.bodyReader == nil {
		e.contentLength, e.bodyReader = 0, http.NoBody
	}
	s.gateway.handleExchange(e)

	ctx.SetStatusCode(e.status)
	ctx.SetContentType("application/json")
	ctx.Response.Header.SetCanonical([]byte("Chroma-Trace-Id"), e.requestID[:])
	if e.hasRouteTable {
		ctx.SetContentType("text/plain; charset=utf-8")
		ctx.Response.Header.Set(routetable.NodeHeader, s.gateway.config.NodeName)
	}
	if e.cacheTier != "" {
		ctx.Response.Header.Set("X-Logvec-Cache", e.cacheTier)
	}
	if e.retryAfter > 0 {
		ctx.Response.Header.Set("Retry-After", strconv.Itoa(int(e.retryAfter/time.Second)))
	}
	if e.bodyStream != nil {
		ctx.Response.SetBodyStream(e.bodyStream, unknownContentLength)
	} else {
		ctx.Response.SetBodyRaw(e.responseBody)
	}
	// The next request starts after this body, so a refused body is either discarded or ends the connection.
	c.hasUnreadInput = !e.isBodyRead && e.contentLength != 0 && !discardBody(e)
	if c.hasUnreadInput || s.isDraining.Load() {
		ctx.SetConnectionClose()
	}
}

// normalizeExpectation makes fasthttp answer "Expect: 100-Continue", which it recognizes only in lower case.
func normalizeExpectation(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	const expectation = "100-continue"
	if strings.EqualFold(aliasString(header.Peek(fasthttp.HeaderExpect)), expectation) {
		header.Set(fasthttp.HeaderExpect, expectation)
	}
	return fasthttp.RequestConfig{}
}

func discardBody(e *exchange) bool {
	if e.contentLength == unknownContentLength || e.contentLength > largeBodyBytes || e.isBodyStarted {
		return false
	}
	_, err := io.CopyN(io.Discard, e.bodyReader, int64(e.contentLength))
	return err == nil
}

func handleProtocolError(ctx *fasthttp.RequestCtx, err error) {
	status, message := http.StatusBadRequest, "malformed HTTP request"
	if _, isTooLarge := errors.AsType[*fasthttp.ErrSmallBuffer](err); isTooLarge {
		status = http.StatusRequestHeaderFieldsTooLarge
		message = fmt.Sprintf("the request header exceeds the limit of %d bytes", connectionBufferBytes)
	} else if errors.Is(err, os.ErrDeadlineExceeded) {
		status, message = http.StatusRequestTimeout, fmt.Sprintf("no complete request arrived within timeout=%v", transferTimeout)
	}
	ctx.Conn().(*connection).hasUnreadInput = true
	ctx.SetStatusCode(status)
	ctx.SetContentType("application/json")
	ctx.SetBody(appendErrorBody(nil, status, message))
}

// observeConnectionState ends an exchange once fasthttp has written its response.
func observeConnectionState(socket net.Conn, state fasthttp.ConnState) {
	c := socket.(*connection)
	if state == fasthttp.StateIdle {
		c.releaseExchange()
	}
	c.isResponseWritten = state == fasthttp.StateIdle
}

// aliasString returns a string that is valid while data is unchanged.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }
