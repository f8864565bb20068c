package gateway

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func (s *testServer) sendOnNewConnection(text string) (net.Conn, *bufio.Reader) {
	socket, err := s.client.Transport.(*http.Transport).DialContext(s.t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
	requireNoError(s.t, err)
	s.t.Cleanup(func() { _ = socket.Close() })
	_, err = io.WriteString(socket, text)
	requireNoError(s.t, err)
	synctest.Wait()
	return socket, bufio.NewReader(socket)
}

func TestUnauthenticatedConnectionsAreEvictedAtTheLimit(t *testing.T) {
	runInVirtualTime(t, Config{MaxConnections: 4}, func(t *testing.T, s *testServer) {
		const validRequest = "GET /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + testAdminKey + "\r\n\r\n"
		oldestSocket, oldestReader := s.sendOnNewConnection(validRequest)
		requireStatus(t, oldestReader, 200)
		s.sendOnNewConnection("GET /heal")
		s.sendOnNewConnection("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
		s.sendOnNewConnection("POST /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: invalid\r\nContent-Length: 9\r\n\r\n")

		startTime := time.Now()
		for range 3 {
			_, reader := s.sendOnNewConnection(validRequest)
			requireStatus(t, reader, 200)
		}
		if duration := time.Since(startTime); duration != authenticationGracePeriod {
			t.Errorf("three clients waited %v, expected %v", duration, authenticationGracePeriod)
		}
		// With only authenticated connections, a further client waits and nothing is evicted.
		_, waitingReader := s.sendOnNewConnection(validRequest)
		time.Sleep(5 * authenticationGracePeriod)
		_, err := io.WriteString(oldestSocket, validRequest)
		requireNoError(t, err)
		requireStatus(t, oldestReader, 200)
		requireNoError(t, oldestSocket.Close())
		requireStatus(t, waitingReader, 200)
	})
}

func TestOneTenantCannotHoldEveryConnection(t *testing.T) {
	runInVirtualTime(t, Config{MaxConnections: 4}, func(t *testing.T, s *testServer) {
		first, second := s.createTenant("first"), s.createTenant("second")
		formatRequest := func(owner testTenant) string {
			return "GET " + owner.path + " HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + owner.key + "\r\n\r\n"
		}
		// The second round checks that closed connections no longer count.
		for range 2 {
			s.client.CloseIdleConnections()
			synctest.Wait()
			var sockets []net.Conn
			for _, owner := range []testTenant{first, first, first, first, second, second} {
				socket, reader := s.sendOnNewConnection(formatRequest(owner))
				requireStatus(t, reader, 200)
				sockets = append(sockets, socket)
			}
			for index, isExpectedOpen := range []bool{true, true, false, false, true, true} {
				_, _ = io.WriteString(sockets[index], formatRequest(first))
				if _, err := sockets[index].Read(make([]byte, 1)); (err == nil) != isExpectedOpen {
					t.Errorf("connection %d: read returned err=%v, expected is_open=%t", index, err, isExpectedOpen)
				}
				_ = sockets[index].Close()
			}
		}
	})
}
