package gateway

import (
	"time"

	"github.com/nerola/logvec/internal/state/tenant"
)

// authenticationGracePeriod is the time in which a new connection can complete its TLS handshake and
// present a key without being evicted.
const authenticationGracePeriod = time.Second

// acquireConnectionSlot waits for a free slot, and returns false if shutdown starts first. While all slots
// are in use it evicts connections that are not exempt, so that no client can exclude all others.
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
		case <-time.After(s.evictConnection()):
		}
	}
}

// evictConnection closes the oldest candidate, and returns the delay before the next attempt.
func (s *server) evictConnection() time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if oldest := s.evictable.Front(); oldest != nil {
		c := oldest.Value.(*connection)
		if remaining := authenticationGracePeriod - time.Since(c.acceptTime); remaining > 0 {
			return remaining
		}
		s.evictable.Remove(oldest)
		_ = c.socket.Close()
		close(c.evicted)
		s.gateway.metrics.evictedConnections.Inc()
	}
	return authenticationGracePeriod
}

// exemptFromEviction is called by the serving goroutine after authentication. owner is nil for the admin key.
// A tenant gets no more exempt connections than remain for others. Its further ones are served too, and stay evictable.
func (c *connection) exemptFromEviction(owner *tenant.Tenant) {
	if c.evictionEntry == nil {
		return
	}
	s := &c.gateway.server
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if owner != nil {
		if s.exemptCountsByTenant[owner.Name] >= cap(s.connectionSlots)-s.exemptCount {
			return
		}
		c.tenantName = owner.Name
	}
	s.exemptCount++
	s.exemptCountsByTenant[c.tenantName]++
	s.evictable.Remove(c.evictionEntry) // This has no effect after an eviction.
	c.evictionEntry = nil
}

// removeConnection is called by the serving goroutine when c is closed.
func (s *server) removeConnection(c *connection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.connections, c)
	if c.evictionEntry != nil {
		s.evictable.Remove(c.evictionEntry)
		return
	}
	s.exemptCount--
	if s.exemptCountsByTenant[c.tenantName]--; s.exemptCountsByTenant[c.tenantName] == 0 {
		delete(s.exemptCountsByTenant, c.tenantName)
	}
}
