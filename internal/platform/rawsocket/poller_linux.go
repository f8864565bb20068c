//go:build amd64 || arm64

package rawsocket

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// eventsPerProcessor bounds one poll. It is several times what package overload admits per poll, so that the backlog
// of an overload moves from the kernel to the admission queue, which can order and refuse it.
const eventsPerProcessor = 1024

// poller reports the readiness of its sockets in batches. The runtime's poller wakes a thread for every arriving
// packet, which on a node with idle cores costs more than the request (journal/decisions/hot-path.md).
//
// The sockets are in an epoll instance that the runtime does not see. The runtime waits for a second instance, in which
// either the first one or a timer is enabled.
type poller struct {
	*net.TCPListener
	schedule                      *PollSchedule
	socketEpoll, wakeEpoll, timer int
	// wakeFile owns wakeEpoll.
	wakeFile *os.File
	// bulkWaiterCount counts the large transfers that wait. A delay would limit them to one socket buffer per interval.
	bulkWaiterCount atomic.Int32

	// mutex guards the fields below. A poll holds it, so that no event reaches a reused descriptor.
	mutex            sync.Mutex
	sockets          []*polledSocket // by descriptor
	socketCount      int
	isListenerClosed bool
}

// WrapListener takes over listener, also if it fails. It returns listener itself unless that is TCP.
//
// Once an accepted socket has become ready, schedule decides when the others are polled. Only Close and IsClosedByPeer may run
// concurrently with another use of such a socket.
func WrapListener(listener net.Listener, schedule *PollSchedule) (net.Listener, error) {
	tcpListener, isTCP := listener.(*net.TCPListener)
	if !isTCP {
		return listener, nil
	}
	socketEpoll, socketErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeEpoll, wakeErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	timer, timerErr := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	err := errors.Join(socketErr, wakeErr, timerErr)
	if err == nil {
		err = errors.Join(unix.SetNonblock(wakeEpoll, true),
			unix.EpollCtl(wakeEpoll, unix.EPOLL_CTL_ADD, socketEpoll, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}),
			unix.EpollCtl(wakeEpoll, unix.EPOLL_CTL_ADD, timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}))
	}
	if err != nil {
		_, _, _, _ = listener.Close(), unix.Close(socketEpoll), unix.Close(wakeEpoll), unix.Close(timer)
		return nil, fmt.Errorf("create the socket poller: %w", err)
	}
	p := &poller{
		TCPListener: tcpListener, schedule: cmp.Or(schedule, &PollSchedule{}), socketEpoll: socketEpoll, wakeEpoll: wakeEpoll, timer: timer,
		wakeFile: os.NewFile(uintptr(wakeEpoll), "epoll"),
	}
	events := make([]unix.EpollEvent, eventsPerProcessor)
	p.schedule.setPoller(func() int { return p.signalReadySockets(events) }, p.setPollDelay)
	go p.runPolls()
	return p, nil
}

// Close leaves the accepted sockets open.
func (p *poller) Close() error {
	err := p.TCPListener.Close()
	p.mutex.Lock()
	p.isListenerClosed = true
	p.mutex.Unlock()
	p.stopIfUnused()
	return err
}

func (p *poller) Accept() (net.Conn, error) {
	original, err := p.AcceptTCP()
	if err != nil {
		return nil, err
	}
	defer func() { _ = original.Close() }() // This removes it from the runtime's poller.
	descriptor, err := duplicateDescriptor(original)
	if err != nil {
		return nil, err
	}
	socket := &polledSocket{
		poller: p, descriptor: descriptor, changed: make(chan struct{}, 1), localAddress: original.LocalAddr(), remoteAddress: original.RemoteAddr(),
	}
	if err := p.addSocket(socket); err != nil {
		_ = unix.Close(descriptor)
		return nil, err
	}
	socket.timer = time.AfterFunc(math.MaxInt64, socket.signalChange)
	return socket, nil
}

func duplicateDescriptor(socket *net.TCPConn) (duplicate int, err error) {
	rawSocket, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	controlErr := rawSocket.Control(func(descriptor uintptr) { duplicate, err = unix.FcntlInt(descriptor, unix.F_DUPFD_CLOEXEC, 0) })
	return duplicate, cmp.Or(controlErr, os.NewSyscallError("fcntl", err))
}

func (p *poller) addSocket(socket *polledSocket) error {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.isListenerClosed {
		return net.ErrClosed
	}
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET, Fd: int32(socket.descriptor)}
	if err := unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_ADD, socket.descriptor, &event); err != nil {
		return os.NewSyscallError("epoll_ctl", err)
	}
	for socket.descriptor >= len(p.sockets) {
		p.sockets = append(p.sockets, nil)
	}
	p.sockets[socket.descriptor] = socket
	p.socketCount++
	return nil
}

func (p *poller) removeSocket(descriptor int) {
	p.mutex.Lock()
	// Closing alone would keep the registration while a forked child has the socket.
	_ = unix.EpollCtl(p.socketEpoll, unix.EPOLL_CTL_DEL, descriptor, nil)
	p.sockets[descriptor] = nil
	p.socketCount--
	p.mutex.Unlock()
	p.stopIfUnused()
}

func (p *poller) stopIfUnused() {
	p.mutex.Lock()
	isUnused := p.isListenerClosed && p.socketCount == 0
	p.mutex.Unlock()
	if isUnused {
		_ = p.wakeFile.Close() // This ends runPolls, and fails only if it is repeated.
	}
}

// runPolls ignores the errors of calls that fail only for an invalid descriptor.
func (p *poller) runPolls() {
	defer func() { _, _ = unix.Close(p.socketEpoll), unix.Close(p.timer) }()
	defer p.schedule.setPoller(nil, nil) // SetBatch must not use the closed timer.
	events := make([]unix.EpollEvent, eventsPerProcessor*runtime.GOMAXPROCS(0))
	wakeSource, _ := p.wakeFile.SyscallConn()
	_ = wakeSource.Read(func(uintptr) (isDone bool) {
		if len(takeEvents(p.wakeEpoll, events)) == 0 {
			return false
		}
		hasBulkWaiter, readyCount := p.bulkWaiterCount.Load() > 0, p.signalReadySockets(events)
		if interval := p.schedule.finishPoll(time.Now()); interval > 0 && readyCount > 0 && readyCount < len(events) && !hasBulkWaiter {
			p.setPollDelay(interval)
		} else {
			_ = unix.EpollCtl(p.wakeEpoll, unix.EPOLL_CTL_MOD, p.socketEpoll, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT})
		}
		return false
	})
}

// setPollDelay starts the timer. A delay of zero would stop it.
func (p *poller) setPollDelay(delay time.Duration) {
	_ = unix.TimerfdSettime(p.timer, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(max(1, int64(delay)))}, nil)
}

func (p *poller) signalReadySockets(buffer []unix.EpollEvent) (readyCount int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.socketCount == 0 {
		return 0 // socketEpoll may be closed.
	}
	ready := takeEvents(p.socketEpoll, buffer)
	for _, event := range ready {
		if socket := p.sockets[event.Fd]; socket != nil {
			if event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0 {
				socket.isClosedByPeer.Store(true)
			}
			socket.signalChange()
		}
	}
	return len(ready)
}

// takeEvents does not block.
func takeEvents(epoll int, buffer []unix.EpollEvent) []unix.EpollEvent {
	count, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(epoll), uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		panic(fmt.Sprintf("epoll_pwait with descriptor=%d and no timeout: %v", epoll, errno))
	}
	return buffer[:count]
}
