package rpc

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/wire"
)

// silentCheckLimit is the number of consecutive checks without progress that end a connection. Counting
// checks, not elapsed time, keeps a pause of this process from being blamed on the peer.
const silentCheckLimit = 5

// unresponsiveCheckCount such checks leave a ping unanswered for one interval.
const unresponsiveCheckCount = 2

// A connection with busyCallCount unanswered calls writes once per busyWriteInterval. Each write costs about
// 25 µs of CPU in the two kernels and schedulers, whatever it carries (journal/decisions/hot-path.md).
const (
	busyCallCount     = 8
	busyWriteInterval = time.Millisecond
)

type callResult struct {
	body []byte
	err  error
}

// clientConnection is one attempt to connect to a peer, and its lifetime. Frames queue while it connects.
type clientConnection struct {
	client  *Client
	address string
	queue   *sendQueue
	ctx     context.Context
	cancel  context.CancelCauseFunc
	// activity wakes the silence monitor after a send.
	activity    chan struct{}
	hasProgress atomic.Bool
	// isReaderBusy is set between two reads, as while a large body is allocated. That time is not the peer's silence.
	isReaderBusy atomic.Bool
	isSuspect    atomic.Bool
	// isUnresponsive is set from unresponsiveCheckCount until a check finds progress.
	isUnresponsive atomic.Bool
	isRetired      atomic.Bool
	// isEstablished is set after the handshake. hasDialFailed is the previous connection's until this one's dial ends.
	isEstablished, hasDialFailed atomic.Bool
	// completeReplyBytes is largeReplyBytes at the end of the latest frame.
	largeReplyBytes, completeReplyBytes atomic.Int64
	// hasFailed publishes the next three fields. They are the previous connection's until then, or zero.
	hasFailed                 atomic.Bool
	outageStartTime, failedAt time.Time
	handshakes                []*handshake // oldest first

	mutex      sync.Mutex // guards the fields below
	lastCallID uint64
	pending    map[uint64]chan callResult
}

func newClientConnection(client *Client, address string) *clientConnection {
	ctx, cancel := context.WithCancelCause(client.ctx)
	connection := &clientConnection{
		client: client, address: address, queue: newSendQueue(), ctx: ctx, cancel: cancel,
		activity: make(chan struct{}, 1), pending: map[uint64]chan callResult{},
	}
	connection.queue.isPaced.Store(client.isPaced)
	_ = connection.queue.pushFrame(sendQueued, frameHeader{frameType: frameTarget}, []byte(address)) // the queue is empty
	return connection
}

func (c *clientConnection) sendCall(ctx context.Context, header frameHeader, parts [][]byte) ([]byte, error) {
	results := make(chan callResult, 1)
	c.mutex.Lock()
	c.lastCallID++
	header.callID = c.lastCallID
	c.pending[header.callID] = results
	mode := selectSendMode(len(c.pending) - 1)
	c.mutex.Unlock()
	if err := c.sendFrame(mode, header, parts); err != nil {
		c.takePending(header.callID)
		return nil, err
	}
	select {
	case result := <-results:
		return result.body, result.err
	case <-ctx.Done():
		if c.takePending(header.callID) != nil && errors.Is(ctx.Err(), context.Canceled) {
			_ = c.queue.pushFrame(sendQueued, frameHeader{frameType: frameCancel, callID: header.callID}) // The deadline ends the handler too.
		}
		return nil, wrapTransportError(ErrNoReply, c.address, ctx.Err())
	}
}

// sendFrame wakes the silence monitor first, which ends a write that an unresponsive peer blocks.
func (c *clientConnection) sendFrame(mode sendMode, header frameHeader, parts [][]byte) error {
	select {
	case c.activity <- struct{}{}:
	default:
	}
	err := c.queue.pushFrame(mode, header, parts...)
	if err == nil {
		return nil
	}
	// A connection can fail before its first call has queued a frame. That call must name the cause too.
	if cause := context.Cause(c.ctx); cause != nil {
		err = fmt.Errorf("%w: %v", err, cause) //nolint:errorlint // This is not the caller's context.
	}
	return wrapTransportError(ErrNotSent, c.address, err)
}

func (c *clientConnection) takePending(callID uint64) chan callResult {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	results := c.pending[callID]
	delete(c.pending, callID)
	return results
}

func (c *clientConnection) countPendingCalls() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.pending)
}

// waitWhileBusy lets the calls of a busy connection accumulate between two writes.
func (c *clientConnection) waitWhileBusy() {
	if c.countPendingCalls() >= busyCallCount {
		clock.SleepFor(c.ctx, busyWriteInterval)
	}
}

// runConnection connects, serves until the first failure, and then fails the outstanding calls.
func (c *clientConnection) runConnection() {
	class := ErrNotSent
	socket, err := c.connectToPeer()
	c.hasDialFailed.Store(err != nil)
	c.isEstablished.Store(err == nil)
	isFirstRedial := !c.failedAt.IsZero() && c.failedAt.Equal(c.outageStartTime)
	defer c.checkPeerLoss(isFirstRedial)
	if err == nil {
		class, c.outageStartTime = ErrNoReply, time.Time{}
		c.isSuspect.Store(false)
		c.client.goroutines.Go(func() { c.cancel(c.queue.runWriter(socket, func() { c.hasProgress.Store(true) }, c.waitWhileBusy)) })
		c.client.goroutines.Go(func() { c.cancel(c.readReplies(socket)) })
		err = c.monitorSilence()
	}
	c.cancel(err)
	c.isSuspect.Store(true)
	c.failedAt = time.Now()
	if c.outageStartTime.IsZero() {
		c.outageStartTime = c.failedAt
	}
	c.hasFailed.Store(true)
	// A call that registers after this point finds the queue closed.
	c.queue.closeQueue()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, results := range c.pending {
		results <- callResult{err: wrapTransportError(class, c.address, err)}
	}
	clear(c.pending)
}

// checkPeerLoss implements ClientOptions.OnPeerLoss for a connection that has ended.
func (c *clientConnection) checkPeerLoss(isFirstRedial bool) {
	switch {
	case c.client.onPeerLoss == nil || c.isRetired.Load():
	case !c.hasDialFailed.Load():
		c.client.getConnection(c.address)
	case isFirstRedial:
		c.client.onPeerLoss(c.address)
	}
}

// waitForRedial returns false if the connection ends first.
func (c *clientConnection) waitForRedial() bool {
	if c.failedAt.IsZero() {
		return true
	}
	backoff := min(c.failedAt.Sub(c.outageStartTime)/redialDivisor, maxRedialDelay)
	for delay := minRedialDelay; clock.SleepFor(c.ctx, delay-time.Since(c.failedAt)); delay += minRedialDelay {
		if delay >= backoff || c.countPendingCalls() > 0 {
			return true
		}
	}
	return false
}

func (c *clientConnection) connectToPeer() (io.ReadWriter, error) {
	if !c.waitForRedial() {
		return nil, context.Cause(c.ctx)
	}
	dialContext, cancel := context.WithTimeout(c.ctx, c.client.silenceTimeout)
	defer cancel()
	socket, err := c.completeHandshake(dialContext)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(c.ctx, func() { _ = socket.Close() })
	return socket, nil
}

// monitorSilence returns when the connection fails. It has no timer while the connection is idle.
func (c *clientConnection) monitorSilence() error {
	for {
		if c.countPendingCalls() == 0 {
			select {
			case <-c.activity:
			case <-c.ctx.Done():
				return context.Cause(c.ctx)
			}
		}
		for checkCount := 1; ; checkCount++ {
			if !clock.SleepFor(c.ctx, c.client.silenceTimeout/silentCheckLimit) {
				return context.Cause(c.ctx)
			}
			hasProgress := c.hasProgress.Swap(false) || c.isReaderBusy.Load()
			c.isUnresponsive.Store(!hasProgress && checkCount >= unresponsiveCheckCount)
			if hasProgress {
				break
			}
			if checkCount == silentCheckLimit {
				return fmt.Errorf("peer was silent for %s", c.client.silenceTimeout)
			}
			if checkCount == 1 {
				_ = c.queue.pushFrame(sendQueued, frameHeader{frameType: framePing})
			}
		}
	}
}

// progressReader records that bytes arrived, also within a large frame.
type progressReader struct {
	source     io.Reader
	connection *clientConnection
}

func (r progressReader) Read(destination []byte) (int, error) {
	r.connection.isReaderBusy.Store(false)
	length, err := r.source.Read(destination)
	r.connection.hasProgress.Store(true)
	r.connection.isReaderBusy.Store(true)
	return length, err
}

func (c *clientConnection) readReplies(socket io.Reader) error {
	reader := frameReader{source: progressReader{socket, c}, largeBodyBytes: &c.largeReplyBytes}
	for {
		header, body, err := reader.readFrame()
		if err != nil {
			return err
		}
		c.completeReplyBytes.Store(c.largeReplyBytes.Load())
		if header.frameType == frameAlias {
			c.client.goroutines.Go(c.retireAlias)
		}
		results := c.takePending(header.callID)
		if results == nil {
			continue
		}
		if header.frameType == frameError {
			err := decodeError(body)
			if header.method != 0 { // the address may now reach a node of another role
				err = wrapTransportError(ErrNoHandler, c.address, err)
			}
			results <- callResult{err: err}
		} else {
			results <- callResult{body: body}
		}
	}
}

func decodeError(body []byte) error {
	reader := wire.NewReader(body)
	return errcode.ReadError(&reader)
}
