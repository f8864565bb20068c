package rpc

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/bufferpool"
)

// MinLargeMessageBytes takes about 2 ms to send at 1 Gbit/s. Callers send such messages through a Client of
// their own, so that small ones do not wait behind them.
const MinLargeMessageBytes = 256 << 10

// DefaultSilenceTimeout leaves time for an election within the 2 s that a collection may be unavailable.
const DefaultSilenceTimeout = 750 * time.Millisecond

// The time between a failed connection and the next attempt is the age of the outage divided by redialDivisor, within these
// limits. A call waits only for minRedialDelay. maxRedialDelay lets a restarted node hear its leaders before it campaigns.
const (
	minRedialDelay, maxRedialDelay = 25 * time.Millisecond, 300 * time.Millisecond
	redialDivisor                  = 16
)

// ClientOptions configures a Client.
type ClientOptions struct {
	// SilenceTimeout ends a connection whose peer answers nothing, not even a ping, for this long. A slow
	// handler does not count as silence. The default is DefaultSilenceTimeout.
	SilenceTimeout time.Duration
	// IsPaced spreads each large request over several round trips, so that it does not delay other connections.
	IsPaced bool
	// Fallback, if not nil, carries the calls and messages to a peer that it is connected to and this client cannot dial.
	Fallback *Client
	// OnPeerLoss, if not nil, makes the client dial again as soon as an established connection fails. It is called if
	// that dial fails too, as after the exit of the peer's process. It must not block.
	OnPeerLoss func(address string)
}

// Client keeps one connection per address. It is safe for concurrent use.
type Client struct {
	network        Network
	silenceTimeout time.Duration
	isPaced        bool
	fallback       *Client
	onPeerLoss     func(address string)
	ctx            context.Context
	cancel         context.CancelFunc
	goroutines     sync.WaitGroup

	mutex       sync.RWMutex // guards connections, and orders new connections before Close
	connections map[string]*clientConnection
}

// NewClient returns a client that connects on first use.
func NewClient(network Network, options ClientOptions) *Client {
	if options.SilenceTimeout == 0 {
		options.SilenceTimeout = DefaultSilenceTimeout
	}
	ctx, cancel := context.WithCancel(context.Background())
	return &Client{
		network: network, silenceTimeout: options.SilenceTimeout, isPaced: options.IsPaced, ctx: ctx, cancel: cancel,
		fallback: options.Fallback, onPeerLoss: options.OnPeerLoss, connections: map[string]*clientConnection{},
	}
}

// Close fails outstanding calls and ends every connection.
func (c *Client) Close() {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.goroutines.Wait()
}

// Call sends the concatenation of parts, which it copies, and waits for the reply, which the caller
// owns. A handler's error keeps its errcode. Any other error matches ErrNotSent or ErrNoReply.
func (c *Client) Call(ctx context.Context, address string, method Method, parts ...[]byte) ([]byte, error) {
	return c.CallWithBuffer(ctx, address, method, nil, parts...)
}

// CallWithBuffer is Call for a caller that releases the memory of its replies. If replyBuffer is not nil, a successful call
// within the process releases it, and makes it the owner of the reply. The handler of an abandoned call keeps that memory.
func (c *Client) CallWithBuffer(
	ctx context.Context, address string, method Method, replyBuffer *bufferpool.Buffer, parts ...[]byte,
) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, wrapTransportError(ErrNotSent, address, err)
	}
	header := frameHeader{frameType: frameCall, method: method}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		header.timeout = max(time.Until(deadline), time.Millisecond)
	}
	if server, handleCall := c.acquireLocalHandler(address, method); server != nil {
		call := createLocalCall(parts)
		call.Timeout, call.isReplyPooled = header.timeout, replyBuffer != nil
		reply, err := c.callLocalHandler(ctx, server, handleCall, call)
		if err == nil && replyBuffer != nil {
			replyBuffer.Release()
			*replyBuffer = call.pooledReply
		}
		return reply, err
	}
	connection := c.getConnection(address)
	if connection == nil {
		return nil, wrapTransportError(ErrNotSent, address, net.ErrClosed)
	}
	fallback := connection.findFallback()
	if fallback == nil {
		reply, err := connection.sendCall(ctx, header, parts)
		if fallback = connection.findFallback(); fallback == nil || !errors.Is(err, ErrNotSent) || ctx.Err() != nil {
			return reply, err
		}
	}
	return fallback.sendCall(ctx, header, parts)
}

// Send queues a one-way message and never blocks. Messages to one address arrive in order, but any of
// them may be lost.
func (c *Client) Send(address string, method Method, parts ...[]byte) error {
	return c.sendMessage(sendNonblocking, address, method, parts)
}

// SendDeferred is Send for a message that can wait 50 ms to share a packet with a later call or message.
func (c *Client) SendDeferred(address string, method Method, parts ...[]byte) error {
	return c.sendMessage(sendDeferred, address, method, parts)
}

func (c *Client) sendMessage(mode sendMode, address string, method Method, parts [][]byte) error {
	connection := c.getConnection(address)
	if connection == nil {
		return wrapTransportError(ErrNotSent, address, net.ErrClosed)
	}
	return cmp.Or(connection.findFallback(), connection).sendFrame(mode, frameHeader{frameType: frameMessage, method: method}, parts)
}

// IsReachable is false from a failed connection to address until a new one is established, which it
// starts in the background. It is true for an address that was never used.
func (c *Client) IsReachable(address string) bool {
	connection := c.getConnection(address)
	return connection != nil && !connection.isSuspect.Load()
}

// IsResponsive is IsReachable that is also false while the peer leaves a ping unanswered, from 40% of the SilenceTimeout.
func (c *Client) IsResponsive(address string) bool {
	connection := c.getConnection(address)
	return connection != nil && !connection.isSuspect.Load() && !connection.isUnresponsive.Load()
}

// GetLargeReplyBytes returns a counter that grows while replies of at least MinLargeMessageBytes arrive from address. It
// shows progress for a call that receives such a reply or waits behind one. A new connection resets it.
func (c *Client) GetLargeReplyBytes(address string) (byteCount int64) {
	if c.fallback != nil {
		byteCount = c.fallback.GetLargeReplyBytes(address)
	}
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if connection := c.connections[address]; connection != nil {
		byteCount += connection.largeReplyBytes.Load()
	}
	return byteCount
}

// GetPartialReplyBytes returns how much of an incomplete large reply has arrived from address, even if its caller has left.
func (c *Client) GetPartialReplyBytes(address string) int64 {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	if connection := c.connections[address]; connection != nil && connection.acceptsCalls() {
		return max(0, connection.largeReplyBytes.Load()-connection.completeReplyBytes.Load())
	}
	return 0
}

// getConnection returns the open or connecting connection to address, or nil after Close.
func (c *Client) getConnection(address string) *clientConnection {
	c.mutex.RLock()
	connection := c.connections[address]
	c.mutex.RUnlock()
	if connection != nil && connection.acceptsCalls() {
		return connection
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	previous := c.connections[address]
	if previous != nil && previous.acceptsCalls() {
		return previous
	}
	if c.ctx.Err() != nil {
		return nil
	}
	connection = newClientConnection(c, address)
	if previous != nil && !previous.isRetired.Load() {
		connection.outageStartTime, connection.failedAt = previous.outageStartTime, previous.failedAt
		connection.handshakes = previous.handshakes
		connection.isSuspect.Store(true)
		connection.hasDialFailed.Store(previous.hasDialFailed.Load())
	}
	c.connections[address] = connection
	c.goroutines.Go(connection.runConnection)
	return connection
}

func wrapTransportError(class error, address string, cause error) error {
	return fmt.Errorf("%w: address=%s: %w", class, address, cause)
}
