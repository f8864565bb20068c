package chaos

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"net"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// flow is one direction of one connection between two nodes. The driver's own connections have no flow.
type flow struct{ dialer, sender, receiver *node }

// network forwards all traffic between nodes. Like TCP over a broken link, it holds the bytes of a blocked
// flow and delivers them late, also if the sender has since closed the connection or crashed.
type network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	scanMutex sync.Mutex // allows one descriptorScan at a time

	mutex sync.Mutex // guards the fields below
	rules map[*func(flow) bool]struct{}
	// ruleRemoved is closed and replaced when a rule ends.
	ruleRemoved chan struct{}
	nodesByPID  map[int]*node
	// pendingScan has not started, so it will find every socket that is open now.
	pendingScan *descriptorScan
}

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, cancel: cancel, rules: map[*func(flow) bool]struct{}{}, ruleRemoved: make(chan struct{}), nodesByPID: map[int]*node{}}
}

func (n *network) closeProxies() {
	n.cancel()
	n.goroutines.Wait()
}

// blockFlows holds every flow that isBlocked selects until the returned function is called.
func (n *network) blockFlows(isBlocked func(flow) bool) (unblock func()) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.rules[&isBlocked] = struct{}{}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		delete(n.rules, &isBlocked)
		close(n.ruleRemoved)
		n.ruleRemoved = make(chan struct{})
	}
}

func (n *network) waitUntilOpen(f flow) {
	for f.dialer != nil && n.ctx.Err() == nil {
		n.mutex.Lock()
		isBlocked, ruleRemoved := false, n.ruleRemoved
		for rule := range n.rules {
			isBlocked = isBlocked || (*rule)(f)
		}
		n.mutex.Unlock()
		if !isBlocked {
			return
		}
		select {
		case <-ruleRemoved:
		case <-n.ctx.Done():
		}
	}
}

// startProxy forwards the node's advertised address to its listening address.
func (n *network) startProxy(target *node, port int) error {
	listener, err := net.Listen("tcp", target.formatAddress(port))
	if err != nil {
		return err
	}
	context.AfterFunc(n.ctx, func() { _ = listener.Close() })
	n.goroutines.Go(func() {
		for {
			connection, err := listener.Accept()
			if err != nil {
				return
			}
			n.goroutines.Go(func() { n.forwardConnection(connection, target, port) })
		}
	})
	return nil
}

func (n *network) forwardConnection(inbound net.Conn, target *node, port int) {
	defer func() { _ = inbound.Close() }()
	dialer := n.findDialer(inbound)
	n.waitUntilOpen(flow{dialer, dialer, target})
	outbound, err := net.Dial("tcp", cmp.Or(target.addressHolder.Load(), target).listenAddresses[port])
	if err != nil {
		n.waitUntilOpen(flow{dialer, target, dialer})
		return
	}
	ctx, cancel := context.WithCancel(n.ctx)
	context.AfterFunc(ctx, func() { _, _ = inbound.Close(), outbound.Close() })
	copyBytes := func(source, destination net.Conn, f flow) {
		defer cancel()
		for buffer := make([]byte, 32<<10); ; {
			length, readErr := source.Read(buffer)
			n.waitUntilOpen(f)
			if _, err := destination.Write(buffer[:length]); err != nil || readErr != nil {
				return
			}
		}
	}
	n.goroutines.Go(func() { copyBytes(outbound, inbound, flow{dialer, target, dialer}) })
	copyBytes(inbound, outbound, flow{dialer, dialer, target})
}

// setProcess records the node that runs as pid, or forgets pid if owner is nil.
func (n *network) setProcess(pid int, owner *node) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.nodesByPID[pid] = owner; owner == nil {
		delete(n.nodesByPID, pid)
	}
}

// findDialer returns the node whose process holds the other end of connection, or nil. The source address
// cannot tell, because the kernel chooses 127.0.0.1 for every process.
func (n *network) findDialer(connection net.Conn) *node {
	inode, err := findSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil || inode == 0 {
		return nil // The dialer has closed its socket.
	}
	// All connections that arrive during a scan share the next one. With a queue of connections, a busy machine
	// makes the nodes time out and redial faster than the queue drains.
	n.mutex.Lock()
	if n.pendingScan == nil {
		n.pendingScan = &descriptorScan{finished: make(chan struct{})}
		n.goroutines.Go(n.runPendingScan)
	}
	scan := n.pendingScan
	n.mutex.Unlock()
	<-scan.finished
	if owner, isFound := scan.owners.Load(fmt.Sprintf("socket:[%d]", inode)); isFound {
		return owner.(*node)
	}
	return nil
}

type descriptorScan struct {
	// owners maps the link target of every open socket of the nodes to its *node.
	owners   sync.Map
	finished chan struct{}
}

func (n *network) runPendingScan() {
	n.scanMutex.Lock()
	defer n.scanMutex.Unlock()
	n.mutex.Lock()
	scan, nodesByPID := n.pendingScan, maps.Clone(n.nodesByPID)
	n.pendingScan = nil
	n.mutex.Unlock()
	var readers sync.WaitGroup
	for pid, owner := range nodesByPID {
		readers.Go(func() { scan.addSockets(pid, owner) })
	}
	readers.Wait()
	close(scan.finished)
}

func (s *descriptorScan) addSockets(pid int, owner *node) {
	directory, err := os.Open(fmt.Sprintf("/proc/%d/fd", pid))
	if err != nil {
		return // The process has exited.
	}
	defer func() { _ = directory.Close() }()
	names, _ := directory.Readdirnames(0)
	descriptor, link := int(directory.Fd()), make([]byte, 32)
	for _, name := range names {
		if length, err := unix.Readlinkat(descriptor, name, link); err == nil && bytes.HasPrefix(link[:length], []byte("socket:")) {
			s.owners.Store(string(link[:length]), owner)
		}
	}
}

// findSocketInode looks up one IPv4 TCP socket; see sock_diag(7).
func findSocketInode(source, destination *net.TCPAddr) (uint32, error) {
	const requestBytes, inodePosition = unix.NLMSG_HDRLEN + 56, unix.NLMSG_HDRLEN + 68
	request := make([]byte, requestBytes)
	binary.NativeEndian.PutUint32(request, requestBytes)
	binary.NativeEndian.PutUint16(request[4:], unix.SOCK_DIAG_BY_FAMILY)
	binary.NativeEndian.PutUint16(request[6:], unix.NLM_F_REQUEST)
	body := request[unix.NLMSG_HDRLEN:]
	body[0], body[1] = unix.AF_INET, unix.IPPROTO_TCP
	binary.BigEndian.PutUint16(body[8:], uint16(source.Port))
	binary.BigEndian.PutUint16(body[10:], uint16(destination.Port))
	copy(body[12:], source.IP.To4())
	copy(body[28:], destination.IP.To4())
	binary.NativeEndian.PutUint64(body[48:], ^uint64(0)) // INET_DIAG_NOCOOKIE

	descriptor, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	socket := os.NewFile(uintptr(descriptor), "sock_diag")
	defer func() { _ = socket.Close() }()
	if _, err := socket.Write(request); err != nil {
		return 0, err
	}
	reply := make([]byte, 4096)
	if _, err := socket.Read(reply); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(reply[4:]) != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket has source=%s and destination=%s", source, destination)
	}
	return binary.NativeEndian.Uint32(reply[inodePosition:]), nil
}
