package rpc

import (
	"context"
	"fmt"
	"net"
)

// handshakeTimeoutFactor is the lifetime of a client's handshake in silence timeouts.
const handshakeTimeoutFactor = 6

// handshake is a dialed socket before its first frame. It outlives the clientConnection that started it, whose calls
// fail after one silence timeout. Otherwise a busy peer would spend its processors on handshakes that nobody completes.
type handshake struct {
	socket net.Conn
	// takeSocket returns false if the socket is closed. Otherwise the caller must close it.
	takeSocket func() bool
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

func (c *Client) startHandshake(socket net.Conn) *handshake {
	ctx, cancel := context.WithTimeout(c.ctx, handshakeTimeoutFactor*c.silenceTimeout)
	stopClose := context.AfterFunc(ctx, func() { _ = socket.Close() })
	started := &handshake{socket: socket, done: make(chan struct{}), takeSocket: func() bool {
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

// completeHandshake continues the previous connection's handshake, and dials if there is none or it fails. If ctx ends
// first, c.handshake remains for the next connection.
func (c *clientConnection) completeHandshake(ctx context.Context) (net.Conn, error) {
	for {
		isInherited := c.handshake != nil
		if !isInherited {
			_, address := parseTarget(c.address)
			socket, err := c.client.network.Dial(ctx, address)
			if err != nil {
				return nil, err
			}
			c.handshake = c.client.startHandshake(socket)
		}
		select {
		case <-c.handshake.done:
		case <-ctx.Done():
			return nil, fmt.Errorf("peer has not completed the handshake: %v", context.Cause(ctx)) //nolint:errorlint // This is not the caller's context.
		}
		finished := c.handshake
		if c.handshake = nil; finished.err == nil && finished.takeSocket() {
			return finished.socket, nil
		}
		if finished.err != nil && !isInherited {
			return nil, finished.err
		}
	}
}
