// Package rpctest is an in-memory network with faults. It works inside a testing/synctest bubble.
package rpctest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/nerola/logvec/internal/platform/rpc"
)

// Network connects hosts. The host of an address is the text before its last colon, or all of it.
// Network itself is the rpc.Network of a host named "", and GetHost returns that of any other.
type Network struct {
	mutex        sync.Mutex // guards the fields below and every stream
	listeners    map[string]*listener
	streams      map[*stream]struct{}
	blockedLinks map[link]bool
	isolated     map[string]bool
	refusing     map[string]bool
	getDelay     func(from, to string) time.Duration
	// bandwidths holds the bytes per second that each limited host sends, shared equally by its busy streams.
	bandwidths map[string]int
	// linkBandwidth is the same for what any other host sends to one host, or 0.
	linkBandwidth int
	blocksWrites  bool
}

type link struct{ from, to string }

// NewNetwork returns a network without faults.
func NewNetwork() *Network {
	return &Network{
		listeners: map[string]*listener{}, streams: map[*stream]struct{}{},
		blockedLinks: map[link]bool{}, isolated: map[string]bool{}, refusing: map[string]bool{}, bandwidths: map[string]int{},
	}
}

func parseHost(address string) string {
	if index := strings.LastIndexByte(address, ':'); index >= 0 {
		return address[:index]
	}
	return address
}

type hostNetwork struct {
	*Network
	host string
}

// GetHost returns the network as the host of address sees it, so that faults apply to its connections.
func (n *Network) GetHost(address string) rpc.Network { return hostNetwork{n, parseHost(address)} }

// Dial connects from the host "".
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	return hostNetwork{Network: n}.Dial(ctx, address)
}

func (n hostNetwork) Dial(_ context.Context, address string) (net.Conn, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	listener := n.listeners[address]
	if listener == nil || n.refusing[parseHost(address)] && n.host != parseHost(address) {
		return nil, fmt.Errorf("dial %s: connection refused", address)
	}
	outbound := n.createStreamLocked(link{n.host, parseHost(address)})
	inbound := n.createStreamLocked(link{parseHost(address), n.host})
	listener.backlog = append(listener.backlog, &connection{network: n.Network, inbound: outbound, outbound: inbound})
	listener.changed.Broadcast()
	return &connection{network: n.Network, inbound: inbound, outbound: outbound}, nil
}

// Listen accepts connections to address.
func (n *Network) Listen(address string) (net.Listener, error) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.listeners[address] != nil {
		return nil, fmt.Errorf("listen %s: address already in use", address)
	}
	n.listeners[address] = &listener{network: n, address: address, changed: sync.NewCond(&n.mutex)}
	return n.listeners[address], nil
}

// Block holds what the host of from sends to the host of to, until Heal. As with TCP, held bytes then
// arrive late, also if the sender has closed the connection.
func (n *Network) Block(from, to string) {
	n.changeFaults(func() { n.blockedLinks[link{parseHost(from), parseHost(to)}] = true })
}

// Isolate blocks all traffic between the host of address and other hosts, until Heal.
func (n *Network) Isolate(address string) {
	n.changeFaults(func() { n.isolated[parseHost(address)] = true })
}

// Reconnect ends the Isolate of one host.
func (n *Network) Reconnect(address string) {
	n.changeFaults(func() { delete(n.isolated, parseHost(address)) })
}

// RefuseConnections breaks every connection of the host of address. Until Heal, it can connect to other
// hosts, but they cannot connect to it.
func (n *Network) RefuseConnections(address string) {
	n.RefuseNewConnections(address)
	n.ResetConnections(address)
}

// RefuseNewConnections is RefuseConnections that keeps the established connections.
func (n *Network) RefuseNewConnections(address string) {
	n.changeFaults(func() { n.refusing[parseHost(address)] = true })
}

// Heal ends every Block, Isolate and RefuseConnections.
func (n *Network) Heal() {
	n.changeFaults(func() {
		clear(n.blockedLinks)
		clear(n.isolated)
		clear(n.refusing)
	})
}

// SetDelay delays each write by getDelay of its hosts; nil removes the delay. Calls of getDelay are serialized.
func (n *Network) SetDelay(getDelay func(from, to string) time.Duration) {
	n.changeFaults(func() { n.getDelay = getDelay })
}

// SetBandwidth limits what the host of address sends. Zero removes the limit, also from the bytes that are queued.
func (n *Network) SetBandwidth(address string, bytesPerSecond int) {
	host := parseHost(address)
	n.changeFaults(func() {
		for stream := range n.streams {
			if stream.link.from == host && bytesPerSecond == 0 && n.linkBandwidth == 0 {
				stream.sendQueuedChunksLocked()
			}
		}
		n.bandwidths[host] = bytesPerSecond
	})
}

// SetLinkBandwidth limits each direction between two hosts, unless SetBandwidth limits the sender. Zero removes the limit.
func (n *Network) SetLinkBandwidth(bytesPerSecond int) {
	n.changeFaults(func() { n.linkBandwidth = bytesPerSecond })
}

// LimitSendBuffers makes a write block until its bytes have left its host, as on a socket with a small buffer.
func (n *Network) LimitSendBuffers() { n.changeFaults(func() { n.blocksWrites = true }) }

// reserveBandwidthLocked returns the time at which length more bytes of sending have left its host.
func (n *Network) reserveBandwidthLocked(sending *stream, length int) time.Time {
	now, hostBandwidth := time.Now(), n.bandwidths[sending.link.from]
	bandwidth := cmp.Or(hostBandwidth, n.linkBandwidth)
	if bandwidth == 0 {
		return now
	}
	busyCount := 1
	for other := range n.streams {
		isCompeting := other.link.from == sending.link.from && (hostBandwidth > 0 || other.link.to == sending.link.to)
		if other != sending && isCompeting && other.idleTime.After(now) {
			busyCount++
		}
	}
	sending.idleTime = now.Add(max(sending.idleTime.Sub(now), 0) + time.Duration(length*busyCount)*time.Second/time.Duration(bandwidth))
	return sending.idleTime
}

// ResetConnections breaks every connection of the host of address and discards the bytes in flight.
func (n *Network) ResetConnections(address string) {
	host := parseHost(address)
	n.changeFaults(func() {
		for stream := range n.streams {
			if stream.link.from == host || stream.link.to == host {
				n.discardStreamLocked(stream)
			}
		}
	})
}

func (n *Network) changeFaults(change func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	change()
	for stream := range n.streams {
		stream.changed.Broadcast()
	}
}

func (n *Network) isBlockedLocked(link link) bool {
	return n.blockedLinks[link] || link.from != link.to && (n.isolated[link.from] || n.isolated[link.to])
}

type listener struct {
	network  *Network
	address  string
	changed  *sync.Cond
	backlog  []*connection
	isClosed bool
}

func (l *listener) Accept() (net.Conn, error) {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	for len(l.backlog) == 0 {
		if l.isClosed {
			return nil, net.ErrClosed
		}
		l.changed.Wait()
	}
	accepted := l.backlog[0]
	l.backlog = l.backlog[1:]
	return accepted, nil
}

func (l *listener) Close() error {
	l.network.mutex.Lock()
	defer l.network.mutex.Unlock()
	if !l.isClosed {
		delete(l.network.listeners, l.address)
		for _, pending := range l.backlog {
			pending.closeLocked()
		}
		l.backlog, l.isClosed = nil, true
		l.changed.Broadcast()
	}
	return nil
}

func (l *listener) Addr() net.Addr { return memoryAddress(l.address) }

type memoryAddress string

func (memoryAddress) Network() string  { return "memory" }
func (a memoryAddress) String() string { return string(a) }
