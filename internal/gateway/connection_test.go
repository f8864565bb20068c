package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestFirstByteDoesNotRestartTheTimeoutOfTheFirstHeader(t *testing.T) {
	runInVirtualTime(t, Config{}, func(t *testing.T, s *testServer) {
		socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
		requireNoError(t, err)
		defer func() { _ = socket.Close() }()
		startTime := time.Now()
		time.Sleep(transferTimeout - time.Second)
		_, err = io.WriteString(socket, "GET /api/v2/heart")
		requireNoError(t, err)
		statusLine, err := bufio.NewReader(socket).ReadString('\n')
		if elapsed := time.Since(startTime); err != nil || !strings.Contains(statusLine, "408") || elapsed != transferTimeout {
			t.Errorf("status_line=%q error=%v after %v, expected 408 after %v", statusLine, err, elapsed, transferTimeout)
		}
	})
}

func TestHandshakeDoesNotRestartTheTimeoutOfTheFirstHeader(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"
	runInVirtualTime(t, Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}}, func(t *testing.T, s *testServer) {
		socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
		requireNoError(t, err)
		defer func() { _ = socket.Close() }()
		session, startTime := tls.Client(socket, clientConfig), time.Now()
		time.Sleep(transferTimeout / 2)
		_, err = io.WriteString(session, "GET /api/v2/heart")
		requireNoError(t, err)
		statusLine, err := bufio.NewReader(session).ReadString('\n')
		if elapsed := time.Since(startTime); err != nil || !strings.Contains(statusLine, "408") || elapsed != transferTimeout {
			t.Errorf("status_line=%q error=%v after %v, expected 408 after %v", statusLine, err, elapsed, transferTimeout)
		}
	})
}
