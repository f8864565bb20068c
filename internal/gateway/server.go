package gateway

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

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

// server accepts connections, and ends them at shutdown.
type server struct {
	gateway *Gateway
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
	s.handshakes = newHandshakeQueue(computeHandshakeSlotCount())
	s.handshakes.waitForPoll = g.scheduler.WaitForPoll
	s.connectionSlots, s.drainStarted = make(chan struct{}, g.config.MaxConnections), make(chan struct{})
}

// Serve accepts connections until Shutdown, and then returns nil. It closes listener.
func (g *Gateway) Serve(listener net.Listener) error {
	s := &g.server
	listener, err := rawsocket.WrapListener(listener, g.config.PollSchedule)
	if err != nil {
		return err
	}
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
	c := &connection{Conn: socket, socket: socket, gateway: s.gateway, acceptTime: time.Now(), evicted: make(chan struct{})}
	c.callerCheck = c.checkConnected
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
		c.serveRequests()
	}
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
			if errors.Is(ctx.Err(), context.DeadlineExceeded) {
				g.config.Logger.Warn("closing connections whose requests outlasted the shutdown timeout")
			}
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
