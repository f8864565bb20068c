package rpc

import (
	"context"
	"fmt"
	"net"
	"slices"
	"time"
)

// handshakeTimeoutFactor is the lifetime of a client's handshake in silence timeouts.
const handshakeTimeoutFactor = 6

// handshake is a dialed socket before its first frame. It outlives the clientConnection that started it, whose calls
// fail after one silence timeout. Otherwise a busy peer would spend its processors on handshakes that nobody completes.
type handshake struct {
	socket net.Conn
	// redialTime is the middle of its lifetime. Only another dial can distinguish a lost handshake from a slow one.
	redialTime time.Time
	// takeSocket returns false if the socket is closed. Otherwise the caller must close it.
	takeSocket func() bool
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

func (c *Client) startHandshake(socket net.Conn) *handshake {
	lifetime := handshakeTimeoutFactor * c.silenceTimeout
	ctx, cancel := context.WithTimeout(c.ctx, lifetime)
	stopClose := context.AfterFunc(ctx, func() { _ = socket.Close() })
	started := &handshake{socket: socket, redialTime: time.Now().Add(lifetime / 2), done: make(chan struct{}), takeSocket: func() bool {
		defer cancel()
		return stopClose()
	}}
	c.goroutines.Go(func() {
		defer close(started.done)
		deadline, _ := ctx.Deadline()
		if started.err = exchangePreambles(socket, deadline); started.err != nil {
			cancel()
		}
	})
	return started
}

func (h *handshake) isDone() bool {
	select {
	case <-h.done:
		return true
	default:
		return false
	}
}

func (c *clientConnection) needsDial() bool {
	return !slices.ContainsFunc(c.handshakes, func(pending *handshake) bool { return pending.isDone() || time.Now().Before(pending.redialTime) })
}

// completeHandshake continues the previous connection's handshakes, and dials if all have failed or passed their redialTime.
// It returns the first that succeeds. If ctx ends first, c.handshakes remain for the next connection.
func (c *clientConnection) completeHandshake(ctx context.Context) (net.Conn, error) {
	var dialed *handshake
	for {
		if c.needsDial() {
			_, address := parseTarget(c.address)
			socket, err := c.client.network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			dialed = c.client.startHandshake(socket)
			c.handshakes = append(c.handshakes, dialed)
		}
		// At most two are within their lifetime.
		finished, newest := c.handshakes[0], c.handshakes[len(c.handshakes)-1]
		select {
		case <-finished.done:
		case <-newest.done:
			finished = newest
		case <-ctx.Done():
			return nil, fmt.Errorf("peer has not completed the handshake: %v", context.Cause(ctx)) //nolint:errorlint // This is not the caller's context.
		}
		c.handshakes = slices.DeleteFunc(c.handshakes, func(pending *handshake) bool { return pending == finished })
		if finished.err == nil && finished.takeSocket() {
			c.closeHandshakes()
			return finished.socket, nil
		}
		if finished.err != nil && finished == dialed {
			return nil, finished.err
		}
	}
}

func (c *clientConnection) closeHandshakes() {
	for _, pending := range c.handshakes {
		if pending.takeSocket() {
			c.client.goroutines.Go(func() { _ = pending.socket.Close() }) // Closing a TLS socket can block.
		}
	}
	c.handshakes = nil
}
