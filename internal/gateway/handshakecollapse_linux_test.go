package gateway

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"runtime"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/rawsocket"
)

func TestHandshakeOfAClientThatHasLeftIsNotComputed(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	var computedCount atomic.Int64
	s := startServerOn(t, Config{TLS: &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		computedCount.Add(1)
		return nil, errors.New("no certificate")
	}}}, listenOnLoopback(t), &http.Transport{})
	server := &s.gateway.server
	waitUntil := func(description string, isSatisfied func() bool) {
		for deadline := time.Now().Add(time.Minute); !isSatisfied(); time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("timeout while waiting until %s", description)
			}
		}
	}
	<-server.handshakes.requestSlot(netip.Prefix{}, false)
	socket, _ := s.dialServer()
	ctx, cancel := context.WithCancel(t.Context())
	go func() { _ = tls.Client(socket, &tls.Config{ServerName: "localhost"}).HandshakeContext(ctx) }()
	waitUntil("the handshake is queued", func() bool {
		server.handshakes.mutex.Lock()
		defer server.handshakes.mutex.Unlock()
		return len(server.handshakes.sources) > 0
	})
	cancel() // This closes the socket.
	waitUntil("the server's socket is half-closed", func() (isClosed bool) {
		server.visitConnections(func(c *connection) { isClosed = rawsocket.IsClosedByPeer(c.socket) })
		return isClosed
	})
	server.handshakes.releaseSlot()
	waitUntil("the connection has ended", func() bool { return len(server.connectionSlots) == 0 })
	if computedCount.Load() != 0 {
		t.Errorf("computed_count=%d, expected 0", computedCount.Load())
	}
}

func TestNextHandshakeWaitsForANetworkPoll(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const pollDelay = time.Millisecond
		queue := newHandshakeQueue(1)
		queue.waitForPoll = func() { time.Sleep(pollDelay) }
		serverSide, clientSide := net.Pipe()
		defer func() { _ = serverSide.Close() }()
		go func() {
			_, _ = io.WriteString(clientSide, "hello")
			_, _ = io.Copy(io.Discard, clientSide)
		}()
		socket, startTime := &handshakeSocket{Conn: serverSide, queue: queue}, time.Now()
		_, err := socket.Read(make([]byte, 16))
		requireNoError(t, err)
		granted := queue.requestSlot(netip.Prefix{}, false)
		_, err = io.WriteString(socket, "reply")
		requireNoError(t, err)
		if <-granted; time.Since(startTime) != pollDelay {
			t.Errorf("the next handshake started after %v, expected poll_delay=%v", time.Since(startTime), pollDelay)
		}
	})
}
