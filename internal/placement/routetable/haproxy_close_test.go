package routetable

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

func TestHAProxyPassesTheCloseOfAClientToTheNode(t *testing.T) {
	clientContext, closeClient := context.WithTimeout(t.Context(), time.Minute)
	defer closeClient()
	closeReceived := make(chan struct{})
	node := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method != http.MethodPost {
			return
		}
		_, _ = io.Copy(io.Discard, request.Body)
		closeClient()
		select {
		case <-request.Context().Done():
			close(closeReceived)
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(node.Close)
	url := (&mockCluster{names: []string{"server-0"}, servers: []*httptest.Server{node}}).startHAProxy(t)
	for ; clientContext.Err() == nil; time.Sleep(10 * time.Millisecond) {
		request, err := http.NewRequestWithContext(clientContext, http.MethodPost, url+collectionsPath, strings.NewReader("{}"))
		requireNoError(t, err)
		if response, err := http.DefaultClient.Do(request); err == nil {
			_ = response.Body.Close()
		}
	}
	select {
	case <-closeReceived:
	case <-time.After(20 * time.Second):
		t.Fatal("the node's connection is open 20s after the client closed its own")
	}
}

func TestHAProxyReportsAnUnknownOutcomeAfterAHalfClose(t *testing.T) {
	arrived := make(chan struct{}, 1)
	url := new(mockCluster).startOwnerAndStandby(t, func(request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/upsert") {
			arrived <- struct{}{}
			<-request.Context().Done()
		}
	})
	connection, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	requireNoError(t, err)
	defer func() { _ = connection.Close() }()
	_, err = fmt.Fprintf(connection, "POST %s/upsert HTTP/1.1\r\nHost: proxy\r\nContent-Length: 2\r\n\r\n{}", recordsPath)
	requireNoError(t, err)
	<-arrived
	requireNoError(t, connection.(*net.TCPConn).CloseWrite())
	// A close without a response leaves the outcome unknown too.
	if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
		if _ = response.Body.Close(); response.StatusCode/100 == 4 || response.StatusCode == http.StatusServiceUnavailable {
			t.Fatalf("status=%d says that a write which the node has received was refused", response.StatusCode)
		}
	}
}
