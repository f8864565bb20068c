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
// that follows a burst does not wait for it, and none starves (journal/decisions/tenant-limits.md).
//
// A connection has at most one waiter, so MaxConnections bounds the queue.
type handshakeQueue struct {
	// waitForPoll separates two computations in one slot.
	waitForPoll func()

	mutex sync.Mutex // guards the fields below
	// freeSlotCount is positive only without waiters.
	freeSlotCount int
	// sources and sourceOrder hold each *handshakeSource that has waiters.
	sources     map[netip.Prefix]*handshakeSource
	sourceOrder list.List
}

type handshakeSource struct {
	prefix     netip.Prefix
	orderEntry *list.Element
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
		source.orderEntry = q.sourceOrder.PushBack(source)
	}
	source.getWaiters(isStarted).PushBack(granted)
	return granted
}

// removeWaiter reverses requestSlot, and returns false if the caller already holds the slot. It searches from the
// oldest waiter, because connections are evicted in that order.
func (q *handshakeQueue) removeWaiter(prefix netip.Prefix, isStarted bool, granted <-chan struct{}) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	source := q.sources[prefix]
	if source == nil {
		return false
	}
	waiters := source.getWaiters(isStarted)
	for entry := waiters.Front(); entry != nil; entry = entry.Next() {
		if entry.Value.(chan struct{}) == granted {
			waiters.Remove(entry)
			q.removeEmptySourceLocked(source)
			return true
		}
	}
	return false
}

// releaseSlotAfterComputation lets requests run before the next handshake does. The Go runtime would otherwise run one
// handshake after another on their processor, and not poll the network meanwhile (journal/bugs/tls-handshake-collapse.md).
func (q *handshakeQueue) releaseSlotAfterComputation() {
	go func() {
		q.waitForPoll()
		q.releaseSlot()
	}()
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
	q.sourceOrder.MoveToBack(entry)
	q.removeEmptySourceLocked(source)
}

func (q *handshakeQueue) removeEmptySourceLocked(source *handshakeSource) {
	if source.startedWaiters.Len()+source.newWaiters.Len() == 0 {
		q.sourceOrder.Remove(source.orderEntry)
		delete(q.sources, source.prefix)
	}
}

func (s *handshakeSource) getWaiters(isStarted bool) *list.List {
	if isStarted {
		return &s.startedWaiters
	}
	return &s.newWaiters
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
