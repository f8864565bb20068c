package gateway

import (
	"crypto/tls"
	"io"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestEvictionFreesAConnectionThatWaitsForAHandshakeSlot(t *testing.T) {
	runInVirtualTime(t, Config{TLS: &tls.Config{}, MaxConnections: 1}, func(t *testing.T, s *testServer) {
		queue := s.gateway.server.handshakes
		slotCount := queue.freeSlotCount
		for range slotCount {
			<-queue.requestSlot(netip.Prefix{}, false)
		}
		var dialTime time.Time
		for range 3 {
			dialTime = time.Now()
			socket, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", strings.TrimPrefix(s.baseURL, "http://"))
			requireNoError(t, err)
			t.Cleanup(func() { _ = socket.Close() })
			_, err = io.WriteString(socket, "\x16\x03\x01") // an incomplete record header
			requireNoError(t, err)
			time.Sleep(2 * authenticationGracePeriod)
		}
		var acceptTime time.Time
		s.gateway.server.visitConnections(func(c *connection) { acceptTime = c.acceptTime })
		if acceptTime.Before(dialTime) {
			t.Errorf("the open connection has accept_time=%v, expected the one with dial_time=%v", acceptTime, dialTime)
		}
		for range slotCount {
			queue.releaseSlot()
		}
		synctest.Wait()
		if queue.freeSlotCount != slotCount || len(queue.sources) != 0 {
			t.Errorf("free_slot_count=%d source_count=%d, expected %d and 0", queue.freeSlotCount, len(queue.sources), slotCount)
		}
	})
}
