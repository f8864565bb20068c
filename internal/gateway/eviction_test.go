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

func TestUnauthenticatedConnectionsAreEvictedAtTheLimit(t *testing.T) {
	runInVirtualTime(t, Config{MaxConnections: 4}, func(t *testing.T, s *testServer) {
		sendOnNewConnection := func(text string) (net.Conn, *bufio.Reader) {
			socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
			requireNoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, err = io.WriteString(socket, text)
			requireNoError(t, err)
			synctest.Wait()
			return socket, bufio.NewReader(socket)
		}
		const validRequest = "GET /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: " + testAdminKey + "\r\n\r\n"
		oldestSocket, oldestReader := sendOnNewConnection(validRequest)
		requireStatus(t, oldestReader, 200)
		sendOnNewConnection("GET /heal")
		sendOnNewConnection("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n")
		sendOnNewConnection("POST /api/v2/tenants HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: invalid\r\nContent-Length: 9\r\n\r\n")

		startTime := time.Now()
		for range 3 {
			_, reader := sendOnNewConnection(validRequest)
			requireStatus(t, reader, 200)
		}
		if duration := time.Since(startTime); duration != authenticationGracePeriod {
			t.Errorf("three clients waited %v, expected %v", duration, authenticationGracePeriod)
		}
		// With only authenticated connections, a further client waits and nothing is evicted.
		_, waitingReader := sendOnNewConnection(validRequest)
		time.Sleep(5 * authenticationGracePeriod)
		_, err := io.WriteString(oldestSocket, validRequest)
		requireNoError(t, err)
		requireStatus(t, oldestReader, 200)
		requireNoError(t, oldestSocket.Close())
		requireStatus(t, waitingReader, 200)
	})
}
