package gateway

import (
	"bufio"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// batchingSocket sends all writes together, before the next read.
type batchingSocket struct {
	net.Conn
	output *bufio.Writer
}

func (b batchingSocket) Write(data []byte) (int, error) { return b.output.Write(data) }

func (b batchingSocket) Read(destination []byte) (int, error) {
	if err := b.output.Flush(); err != nil {
		return 0, err
	}
	return b.Conn.Read(destination)
}

func TestOnlyPipelinedTLSRecordsArePaced(t *testing.T) {
	const requestCount = 20
	certificateSource := httptest.NewTLSServer(nil)
	certificateSource.Close()
	clientConfig := certificateSource.Client().Transport.(*http.Transport).TLSClientConfig.Clone()
	clientConfig.ServerName = "example.com"
	for _, paddingBytes := range []int{1, 3000} {
		request := "GET /healthz HTTP/1.1\r\nHost: " + strings.Repeat("h", paddingBytes) + "\r\n\r\n"
		runInVirtualTime(t, Config{TLS: &tls.Config{Certificates: certificateSource.TLS.Certificates}}, func(t *testing.T, s *testServer) {
			socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
			requireNoError(t, err)
			defer func() { _ = socket.Close() }()
			session := tls.Client(batchingSocket{socket, bufio.NewWriterSize(socket, 1<<20)}, clientConfig)
			reader := bufio.NewReader(session)
			measureBatch := func(batchSize int) time.Duration {
				startTime := time.Now()
				for range batchSize {
					_, err := io.WriteString(session, request)
					requireNoError(t, err)
				}
				for range batchSize {
					requireStatus(t, reader, http.StatusOK)
				}
				return time.Since(startTime)
			}
			if duration, minDuration := measureBatch(requestCount), (requestCount-1)*pipelineDelay; duration < minDuration {
				t.Errorf("padding_bytes=%d: the batch took %v, expected at least %v", paddingBytes, duration, minDuration)
			}
			for range requestCount {
				if duration := measureBatch(1); duration != 0 {
					t.Errorf("padding_bytes=%d: a single request took %v, expected no delay", paddingBytes, duration)
				}
			}
		})
	}
}
