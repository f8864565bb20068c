package rpc

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/bufferpool"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/lazy"
)

const (
	handshakeTimeout   = 10 * time.Second
	acceptRetryDelay   = 50 * time.Millisecond
	maxIdleWorkerCount = 32
)

// ServerCall is one received call or one-way message.
type ServerCall struct {
	// Body is owned by the handler.
	Body []byte
	// Timeout is the time that remained of the caller's deadline when it sent the call, or zero.
	Timeout time.Duration

	// connection is nil for a call within the process, which has a caller instead.
	connection    *serverConnection
	caller        *localCaller
	callerContext context.Context
	replyBuffer   []byte
	// pooledBody and pooledReply own Body and replyBuffer, if those are pooled.
	pooledBody, pooledReply bufferpool.Buffer
	isReplyPooled           bool
	callID                  uint64
	isOneWay                bool
	// hasContext and reservedBytes are set by StartContext and ReserveReply.
	hasContext    bool
	reservedBytes int
}

// StartContext returns a context that ends with the caller's deadline, cancellation or connection. The handler may
// call it once, before it returns, and Reply must follow. It is not for one-way messages.
func (c *ServerCall) StartContext() context.Context {
	if c.connection == nil {
		return c.callerContext
	}
	if c.hasContext = true; c.Timeout > 0 {
		c.Timeout += time.Millisecond // The frame rounds it down, and the caller's own deadline must come first.
	}
	ctx, _ := c.connection.cancellations.startCall(c.connection.ctx, c) // sendReply cancels it.
	return ctx
}

// Reply sends err, or else the concatenation of parts, which it copies. It may be called once, from any
// goroutine, and never blocks. It does nothing for a one-way message.
func (c *ServerCall) Reply(err error, parts ...[]byte) { c.sendReply(sendQueued, err, parts...) }

func (c *ServerCall) sendReply(mode sendMode, err error, parts ...[]byte) {
	if c.isOneWay {
		return
	}
	if length := sumLengths(parts); err == nil && length > MaxBodyBytes {
		err = errcode.Errorf(errcode.TooLarge, "reply of %d bytes exceeds the limit of %d", length, MaxBodyBytes)
	}
	if c.connection == nil {
		result := callResult{body: joinParts(c.replyBuffer, parts)}
		if err != nil {
			result = callResult{err: decodeError(errcode.AppendError(nil, err))}
		}
		c.caller.results <- localResult{callResult: result}
		return
	}
	if c.hasContext {
		defer c.connection.cancellations.cancelCall(c.callID)
	}
	if c.reservedBytes > 0 {
		defer c.connection.queue.endReservation(c.reservedBytes)
	}
	if err != nil {
		c.connection.sendFrame(mode, frameHeader{frameType: frameError, callID: c.callID}, errcode.AppendError(nil, err))
		return
	}
	c.connection.sendFrame(mode, frameHeader{frameType: frameReply, callID: c.callID}, parts...)
}

type serverConnection struct {
	queue *sendQueue
	// blockingCallCount is the number of running handlers of HandleBlocking.
	blockingCallCount atomic.Int32
	cancellations     cancellationTable
	// ctx is canceled when the connection ends.
	ctx    context.Context
	cancel context.CancelFunc
}

// sendFrame ends the connection if the peer does not read, so that the peer's calls fail instead of waiting.
func (c *serverConnection) sendFrame(mode sendMode, header frameHeader, parts ...[]byte) {
	if c.queue.pushFrame(mode, header, parts...) != nil {
		c.cancel()
	}
}

type methodHandler struct {
	handleCall func(*ServerCall)
	isBlocking bool
}

// Server dispatches frames to handlers.
type Server struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup
	// tasks is unbuffered, so a send succeeds only if a worker is idle.
	tasks           chan func()
	idleWorkerCount atomic.Int32
	identity        serverIdentity
	sweeper         lazy.Sweeper
	localCallers    sync.Pool // of *localCaller
	// disconnectsOnUnknownMethod is set before Serve.
	disconnectsOnUnknownMethod bool

	mutex    sync.RWMutex // guards handlers, and orders Serve before Close
	handlers map[Method]methodHandler
}

// NewServer returns a server without handlers.
func NewServer() *Server {
	ctx, cancel := context.WithCancel(context.Background())
	return &Server{ctx: ctx, cancel: cancel, tasks: make(chan func()), handlers: map[Method]methodHandler{}}
}

// DisconnectOnUnknownMethod makes a call without a handler end its connection, so that the caller treats the
// server as down. It precedes Serve.
func (s *Server) DisconnectOnUnknownMethod() { s.disconnectsOnUnknownMethod = true }

// Handle registers a handler that runs on the connection's read goroutine, in the order of sending. It
// must not block.
func (s *Server) Handle(method Method, handler func(call *ServerCall)) {
	s.setHandler(method, methodHandler{handleCall: handler})
}

func (s *Server) setHandler(method Method, handler methodHandler) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.handlers[method] = handler
}

// HandleBlocking registers a handler that runs on its own goroutine. Its context has the caller's
// deadline, and is canceled with the caller's context or when the connection ends. The handler bounds its own concurrency.
func (s *Server) HandleBlocking(method Method, handler func(ctx context.Context, body []byte) ([]byte, error)) {
	s.setHandler(method, methodHandler{isBlocking: true, handleCall: func(call *ServerCall) {
		call.connection.blockingCallCount.Add(1)
		ctx, cancel := call.connection.cancellations.startCall(call.connection.ctx, call)
		s.startTask(func() {
			defer cancel()
			defer call.connection.cancellations.cancelCall(call.callID)
			reply, err := handler(ctx, call.Body)
			if err == nil && call.ReserveReply(ctx, len(reply)) != nil {
				call.connection.blockingCallCount.Add(-1)
				return // The caller no longer waits.
			}
			call.sendReply(selectSendMode(int(call.connection.blockingCallCount.Add(-1))), err, reply)
		})
	}})
}

// startTask runs task on an idle worker, whose stack has already grown, or else on a new one.
func (s *Server) startTask(task func()) {
	select {
	case s.tasks <- task:
	default:
		s.goroutines.Go(func() { s.runWorker(task) })
	}
}

func (s *Server) runWorker(task func()) {
	for {
		task()
		if s.idleWorkerCount.Add(1) > maxIdleWorkerCount {
			s.idleWorkerCount.Add(-1)
			return
		}
		select {
		case task = <-s.tasks:
			s.idleWorkerCount.Add(-1)
		case <-s.ctx.Done():
			return
		}
	}
}

// Serve accepts connections in the background until Close, which also closes listener. It returns at once.
func (s *Server) Serve(listener net.Listener) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.ctx.Err() != nil {
		_ = listener.Close()
		return
	}
	if shared, isShared := listener.(processListener); isShared {
		shared.network.servers.Store(s.identity.address, s)
	}
	s.goroutines.Go(func() {
		<-s.ctx.Done()
		_ = listener.Close()
	})
	s.goroutines.Go(func() {
		for s.ctx.Err() == nil {
			connection, err := listener.Accept()
			switch {
			case err == nil:
				s.goroutines.Go(func() { s.serveConnection(connection) })
			case errors.Is(err, net.ErrClosed):
				return
			default:
				time.Sleep(acceptRetryDelay)
			}
		}
	})
}

// Close ends every connection and waits for the handlers.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	s.goroutines.Wait()
}

func (s *Server) serveConnection(socket net.Conn) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	connection := &serverConnection{queue: newSendQueue(), ctx: ctx, cancel: cancel}
	context.AfterFunc(ctx, func() {
		connection.queue.closeQueue()
		_ = socket.Close()
	})
	if exchangePreambles(socket, time.Now().Add(handshakeTimeout)) != nil {
		return
	}
	s.goroutines.Go(func() {
		defer cancel()
		_ = connection.queue.runWriter(socket, func() {}, func() {})
	})
	reader := frameReader{source: &acknowledgingReader{source: socket, connection: connection, lastPongTime: time.Now()}}
	for {
		header, body, err := reader.readFrame()
		if err != nil || ctx.Err() != nil {
			return
		}
		if header.frameType == frameCancel {
			connection.cancellations.cancelCall(header.callID)
			continue
		}
		if header.frameType == framePing {
			connection.sendFrame(sendQueued, frameHeader{frameType: framePong})
			continue
		}
		if header.frameType == frameTarget {
			if !s.acceptTarget(connection, string(body)) {
				return
			}
			continue
		}
		call := &ServerCall{
			Body: body, Timeout: header.timeout,
			connection: connection, callID: header.callID, isOneWay: header.frameType != frameCall,
		}
		s.mutex.RLock()
		handler := s.handlers[header.method]
		s.mutex.RUnlock()
		switch {
		case handler.handleCall != nil:
			handler.handleCall(call)
		case !call.isOneWay && s.disconnectsOnUnknownMethod:
			return
		case !call.isOneWay:
			err := errcode.Errorf(errcode.Unavailable, "no handler for method=%#04x", uint16(header.method))
			connection.sendFrame(sendQueued, frameHeader{frameType: frameError, callID: header.callID, method: header.method}, errcode.AppendError(nil, err))
		}
	}
}
