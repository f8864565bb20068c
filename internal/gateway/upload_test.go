package gateway

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

func formatChunkedUpsert(collectionPath string, documentBytes, chunkBytes int) string {
	var text strings.Builder
	fmt.Fprintf(&text, "POST %s/upsert HTTP/1.1\r\nHost: h\r\nX-Chroma-Token: %s\r\nTransfer-Encoding: chunked\r\n\r\n", collectionPath, testAdminKey)
	for body := formatDocumentWrite(documentBytes); body != ""; body = body[chunkBytes:] {
		chunkBytes = min(chunkBytes, len(body))
		fmt.Fprintf(&text, "%x\r\n%s\r\n", chunkBytes, body[:chunkBytes])
	}
	return text.String() + "0\r\n\r\n"
}

func TestUploadOfALargeChunkedBodyMayExceedTheRequestTimeout(t *testing.T) {
	const requestTimeout = 2 * time.Second
	s := startServer(t, Config{RequestTimeout: requestTimeout})
	text := formatChunkedUpsert(s.createCollection(defaultDatabasePath), largeBodyBytes, 4096)
	socket, reader := s.dialServer()
	_, err := io.WriteString(socket, text[:1000])
	requireNoError(t, err)
	time.Sleep(requestTimeout)
	_, err = io.WriteString(socket, text[1000:])
	requireNoError(t, err)
	requireStatus(t, reader, http.StatusOK)
}

func TestChunkDecodingIsChargedToTheTenant(t *testing.T) {
	s := startServer(t, Config{})
	// The body is invalid from its first byte, so its parse is not charged.
	text := strings.Replace(formatChunkedUpsert(s.createCollection(defaultDatabasePath), 15_000, 1), "{", "!", 1)
	initialWork := s.gateway.scheduler.GetMeteredTime()
	socket, reader := s.dialServer()
	_, err := io.WriteString(socket, text)
	requireNoError(t, err)
	if requireStatus(t, reader, http.StatusBadRequest); s.gateway.scheduler.GetMeteredTime() == initialWork {
		t.Error("15,000 chunks were decoded without a charge")
	}
}

func TestPipelinedRequestsArePaced(t *testing.T) {
	const requestCount = 100
	socket, reader := startServer(t, Config{}).dialServer()
	startTime := time.Now()
	_, err := io.WriteString(socket, strings.Repeat("GET /healthz HTTP/1.1\r\nHost: h\r\n\r\n", requestCount))
	requireNoError(t, err)
	for range requestCount {
		requireStatus(t, reader, http.StatusOK)
	}
	if duration, minDuration := time.Since(startTime), requestCount/2*pipelineDelay; duration < minDuration {
		t.Errorf("request_count=%d took %v, expected at least %v", requestCount, duration, minDuration)
	}
}
