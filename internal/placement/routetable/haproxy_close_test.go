package routetable

import (
	"context"
	"io"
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
