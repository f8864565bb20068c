package gateway

import (
	"context"
	"crypto/tls"
	"net"
	"time"
)

// processorsPerHandshake limits TLS handshakes to a quarter of the processors. A handshake precedes
// authentication, so no quota covers it, and it costs as much CPU as many queries. Without the limit, requests
// on established connections wait in the scheduler behind a burst of handshakes (journal/tenant-limits.md).
const processorsPerHandshake = 4

// handshakeSocket holds a handshake slot from the end of a read until the next read or write, so a client
// that stalls holds none.
type handshakeSocket struct {
	net.Conn
	// slots is nil after the handshake.
	slots   chan struct{}
	hasSlot bool
}

func (h *handshakeSocket) Read(buffer []byte) (int, error) {
	h.releaseSlot()
	count, err := h.Conn.Read(buffer)
	if h.slots != nil && err == nil {
		h.slots <- struct{}{}
		h.hasSlot = true
	}
	return count, err
}

func (h *handshakeSocket) Write(buffer []byte) (int, error) {
	h.releaseSlot()
	return h.Conn.Write(buffer)
}

func (h *handshakeSocket) releaseSlot() {
	if h.hasSlot {
		h.hasSlot = false
		<-h.slots
	}
}

// startTLS runs the handshake, and makes c use the TLS session.
func (s *server) startTLS(c *connection) error {
	socket := &handshakeSocket{Conn: c.socket, slots: s.handshakeSlots}
	session := tls.Server(socket, s.gateway.config.TLS)
	_ = socket.SetDeadline(time.Now().Add(transferTimeout))
	err := session.HandshakeContext(context.Background())
	socket.releaseSlot()
	c.Conn, socket.slots = session, nil
	return err
}
