package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"runtime"
	"time"

	"github.com/nerola/logvec/internal/platform/rawsocket"
)

// computeHandshakeSlotCount limits TLS handshakes to three quarters of the processors. A handshake
// precedes authentication, so no quota covers it, and it costs as much CPU as many queries. Without the limit, requests
// on established connections wait in the scheduler behind a burst of handshakes (journal/decisions/tenant-limits.md).
func computeHandshakeSlotCount() int { return max(1, runtime.GOMAXPROCS(0)*3/4) }

// handshakeSocket holds a handshake slot from the end of a read until the next read or write, so a client
// that stalls holds none.
type handshakeSocket struct {
	net.Conn
	// queue is nil after the handshake.
	queue                          *handshakeQueue
	evicted                        <-chan struct{}
	hasSlot, isStarted, hasWritten bool
	// isDrained says that the last read took all available input. arrivalCount counts the reads that followed such a read.
	isDrained    bool
	arrivalCount uint64
}

func (h *handshakeSocket) Read(buffer []byte) (int, error) {
	h.releaseSlot()
	count, err := h.Conn.Read(buffer)
	if h.isDrained {
		h.arrivalCount++
	}
	h.isDrained = count < len(buffer)
	if h.queue != nil && err == nil {
		prefix := getSourcePrefix(h.RemoteAddr())
		granted := h.queue.requestSlot(prefix, h.isStarted)
		select {
		case <-granted:
			h.hasSlot, h.isStarted = true, true
		case <-h.evicted: // The listener waits for this connection to end.
			if !h.queue.removeWaiter(prefix, h.isStarted, granted) {
				h.queue.releaseSlot()
			}
			return 0, net.ErrClosed
		}
		// A client may close its sending side after its last message, which follows the server's first.
		if !h.hasWritten && rawsocket.IsClosedByPeer(h.Conn) {
			return 0, net.ErrClosed
		}
	}
	return count, err
}

func (h *handshakeSocket) Write(buffer []byte) (int, error) {
	if h.hasWritten = true; h.hasSlot {
		h.hasSlot = false
		h.queue.releaseSlotAfterComputation()
	}
	return h.Conn.Write(buffer)
}

func (h *handshakeSocket) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		h.queue.releaseSlot()
	}
}

const errPlainHTTP framingError = "this port requires TLS; use https://"

// startTLS runs the handshake, and makes c use the TLS session.
func (s *server) startTLS(c *connection) error {
	socket := &handshakeSocket{Conn: c.socket, queue: s.handshakes, evicted: c.evicted}
	session := tls.Server(socket, s.gateway.config.TLS)
	_ = socket.SetDeadline(time.Now().Add(transferTimeout))
	err := session.HandshakeContext(context.Background())
	socket.releaseSlot()
	// Conn is set only if the first bytes are not a TLS record.
	if header, isHeader := errors.AsType[tls.RecordHeaderError](err); isHeader && header.Conn != nil {
		c.rejectRequest(errPlainHTTP)
		return err
	}
	c.Conn, c.tlsSocket, socket.queue = session, socket, nil
	return err
}
