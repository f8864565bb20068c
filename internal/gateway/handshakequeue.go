package gateway

import (
	"container/list"
	"net"
	"net/netip"
	"sync"
)

// handshakeQueue is a semaphore whose order keeps one client's burst of connections from delaying the others'.
// No tenant is known before a handshake, so it serves source addresses round-robin. Within a source, which may be
// a load balancer, handshakes in progress come first. New ones are taken alternately from both ends: a connection
// that follows a burst does not wait for it, and none starves (journal/tenant-limits.md).
//
// A connection has at most one waiter, so MaxConnections bounds the queue.
type handshakeQueue struct {
	mutex sync.Mutex // guards the fields below
	// freeSlotCount is positive only without waiters.
	freeSlotCount int
	// sources and sourceOrder hold each *handshakeSource that has waiters.
	sources     map[netip.Prefix]*handshakeSource
	sourceOrder list.List
}

type handshakeSource struct {
	prefix netip.Prefix
	// The lists hold one chan struct{} per waiter, oldest first.
	startedWaiters, newWaiters list.List
	isNewestNext               bool
}

func newHandshakeQueue(slotCount int) *handshakeQueue {
	return &handshakeQueue{freeSlotCount: slotCount, sources: map[netip.Prefix]*handshakeSource{}}
}

// getSourcePrefix returns the IPv4 address, or the /64 that one IPv6 host can use, or the zero value without TCP.
func getSourcePrefix(address net.Addr) (prefix netip.Prefix) {
	if tcpAddress, ok := address.(*net.TCPAddr); ok {
		host := tcpAddress.AddrPort().Addr().Unmap()
		prefix, _ = host.Prefix(min(host.BitLen(), 64)) // The length is valid for host.
	}
	return prefix
}

// requestSlot returns a channel that is closed once the caller holds a slot, which it must then release.
// isStarted says that the handshake has held one before.
func (q *handshakeQueue) requestSlot(prefix netip.Prefix, isStarted bool) <-chan struct{} {
	granted := make(chan struct{})
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.freeSlotCount > 0 {
		q.freeSlotCount--
		close(granted)
		return granted
	}
	source := q.sources[prefix]
	if source == nil {
		source = &handshakeSource{prefix: prefix}
		q.sources[prefix] = source
		q.sourceOrder.PushBack(source)
	}
	if isStarted {
		source.startedWaiters.PushBack(granted)
	} else {
		source.newWaiters.PushBack(granted)
	}
	return granted
}

func (q *handshakeQueue) releaseSlot() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	entry := q.sourceOrder.Front()
	if entry == nil {
		q.freeSlotCount++
		return
	}
	source := entry.Value.(*handshakeSource)
	close(source.removeNextWaiter())
	if source.startedWaiters.Len()+source.newWaiters.Len() > 0 {
		q.sourceOrder.MoveToBack(entry)
	} else {
		q.sourceOrder.Remove(entry)
		delete(q.sources, source.prefix)
	}
}

func (s *handshakeSource) removeNextWaiter() chan struct{} {
	if entry := s.startedWaiters.Front(); entry != nil {
		return s.startedWaiters.Remove(entry).(chan struct{})
	}
	entry := s.newWaiters.Front()
	if s.isNewestNext {
		entry = s.newWaiters.Back()
	}
	s.isNewestNext = !s.isNewestNext
	return s.newWaiters.Remove(entry).(chan struct{})
}
