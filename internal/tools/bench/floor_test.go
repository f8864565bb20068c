package bench

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/valyala/fasthttp"
)

func TestFloorRelayAnswersOnlyAfterItsPeer(t *testing.T) {
	var peerStatus atomic.Int32
	peer := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(int(peerStatus.Load()))
	}))
	defer peer.Close()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = ServeFloorRelay(t.Context(), listener, []string{peer.URL}) }()
	client, relayURLs := &fasthttp.Client{}, []string{"http://" + listener.Addr().String()}
	defer client.CloseIdleConnections()

	for _, status := range []int32{http.StatusOK, http.StatusServiceUnavailable} {
		peerStatus.Store(status)
		// On a busy machine, a single probe can time out.
		isAnswered := false
		for attempt := 0; attempt < 20 && !isAnswered; attempt++ {
			isAnswered = sendFloorProbe(client, relayURLs, floorRelayPath)
		}
		if isAnswered != (status == http.StatusOK) {
			t.Errorf("is_answered=%t with peer_status=%d", isAnswered, status)
		}
	}
}
