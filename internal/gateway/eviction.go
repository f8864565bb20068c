package gateway

import "time"

// authenticationGracePeriod is the time in which a new connection can complete its TLS handshake and
// present a key without being evicted.
const authenticationGracePeriod = time.Second

// acquireConnectionSlot waits for a free slot, and returns false if shutdown starts first. While all slots
// are in use it evicts connections that have never presented a valid key, so these cannot exclude others.
func (s *server) acquireConnectionSlot() bool {
	select {
	case s.connectionSlots <- struct{}{}:
		return true
	default:
	}
	for {
		select {
		case s.connectionSlots <- struct{}{}:
			return true
		case <-s.drainStarted:
			return false
		case <-time.After(s.evictUnauthenticatedConnection()):
		}
	}
}

// evictUnauthenticatedConnection closes the oldest candidate, and returns the delay before the next attempt.
func (s *server) evictUnauthenticatedConnection() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if oldest := s.unauthenticated.Front(); oldest != nil {
		c := oldest.Value.(*connection)
		if remaining := authenticationGracePeriod - time.Since(c.acceptTime); remaining > 0 {
			return remaining
		}
		s.unauthenticated.Remove(oldest)
		_ = c.socket.Close()
		s.gateway.metrics.evictedConnections.Inc()
	}
	return authenticationGracePeriod
}

// exemptFromEviction is called by the serving goroutine. c is nil for an exchange without a connection.
func (c *connection) exemptFromEviction() {
	if c != nil && c.evictionEntry != nil {
		s := &c.gateway.server
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.unauthenticated.Remove(c.evictionEntry) // This has no effect after an eviction.
		c.evictionEntry = nil
	}
}
