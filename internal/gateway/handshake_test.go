package gateway

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestHandshakesAreLimitedAndStalledClientsHoldNoSlot(t *testing.T) {
	certificateSource := httptest.NewTLSServer(nil)
	defer certificateSource.Close()
	var activeCount, slotCount atomic.Int64
	config := &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
		defer activeCount.Add(-1)
		if count := activeCount.Add(1); count > slotCount.Load() {
			t.Errorf("handshake_count=%d exceeds slot_count=%d", count, slotCount.Load())
		}
		time.Sleep(5 * time.Millisecond)
		return &certificateSource.TLS.Certificates[0], nil
	}}
	transport := certificateSource.Client().Transport.(*http.Transport)
	transport.DisableKeepAlives = true
	s := startServerOn(t, Config{TLS: config}, listenOnLoopback(t), transport)
	slotCount.Store(int64(computeHandshakeSlotCount()))
	for range slotCount.Load() {
		socket, _ := s.dialServer()
		_, err := io.WriteString(socket, "\x16\x03\x01") // an incomplete record header
		requireNoError(t, err)
	}
	s.baseURL, s.client.Timeout = strings.Replace(s.baseURL, "http", "https", 1), transferTimeout/2
	var clients sync.WaitGroup
	for range 8 * slotCount.Load() {
		clients.Go(func() {
			if response := s.sendText("", "GET", "/healthz", ""); response.status != 200 {
				t.Errorf("status=%d body=%s, expected 200", response.status, response.body)
			}
		})
	}
	clients.Wait()
}
