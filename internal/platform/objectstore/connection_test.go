package objectstore

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

type byteCounter struct{ atomic.Int64 }

func (c *byteCounter) Write(data []byte) (int, error) {
	c.Add(int64(len(data)))
	return len(data), nil
}

// Only reads of the body restart the stall timeout, so a slow link must deliver all buffered bytes within one timeout.
func TestBodyReadsFollowTheProgressOfASlowUpload(t *testing.T) {
	const receiveBufferBytes, maxBufferedBytes = 64 << 10, 1 << 20
	var readBytes byteCounter
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		var bufferedBytes int64
		for receivedBytes := int64(0); receivedBytes < PartBytes; receivedBytes += receiveBufferBytes {
			time.Sleep(2 * time.Millisecond)
			bufferedBytes = max(bufferedBytes, readBytes.Load()-receivedBytes)
			if _, err := io.CopyN(io.Discard, request.Body, receiveBufferBytes); err != nil {
				t.Errorf("received_bytes=%d: %v", receivedBytes, err)
				return
			}
		}
		if bufferedBytes > maxBufferedBytes {
			t.Errorf("buffered_bytes=%d, expected at most %d", bufferedBytes, maxBufferedBytes)
		}
	}))
	server.Config.ConnState = func(connection net.Conn, state http.ConnState) {
		if socket, isTCP := connection.(*net.TCPConn); isTCP && state == http.StateNew {
			if err := socket.SetReadBuffer(receiveBufferBytes); err != nil {
				t.Error(err)
			}
		}
	}
	server.Start()
	defer server.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, server.URL, io.TeeReader(bytes.NewReader(make([]byte, PartBytes)), &readBytes))
	if err != nil {
		t.Fatal(err)
	}
	request.ContentLength = PartBytes
	response, err := newHTTPClient(0).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	_ = response.Body.Close()
}
