//go:build amd64 || arm64

package rawsocket

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// minBulkBytes in one direction may fill the buffer of a new socket.
const minBulkBytes = 64 << 10

// polledSocket is a TCP connection of a poller.
type polledSocket struct {
	poller *poller
	// changed has an element if the socket may have become ready, closed or timed out.
	changed        chan struct{}
	isClosedByPeer atomic.Bool

	// mutex keeps descriptor open during a system call. A closed socket has descriptor -1.
	mutex      sync.Mutex
	descriptor int

	transfer transfer
	// isDrained says that the last read emptied the socket, so the next one would fail until a change.
	isDrained, isWriting bool
	// messageBytes counts the bytes since isWriting changed.
	messageBytes                int
	readDeadline, writeDeadline time.Time
	// timer signals a change at timerTime. It moves only when that is too late for a wait.
	timer                       *time.Timer
	timerTime                   time.Time
	localAddress, remoteAddress net.Addr
}

// IsClosedByPeer reports whether the peer has closed or reset a socket from WrapListener, or Close was called. It neither
// blocks nor consumes input. It asks the kernel, because the poller may not have run since the process was paused.
func IsClosedByPeer(socket net.Conn) bool {
	polled, isPolled := socket.(*polledSocket)
	if !isPolled {
		return false
	}
	var isClosed bool
	err := polled.useDescriptor(func() { isClosed = hasEvent(polled.descriptor, unix.POLLRDHUP) })
	return err != nil || isClosed
}

// WaitForInput blocks for as long as a Read of socket is known to block, so that the caller needs no buffer meanwhile.
func WaitForInput(socket net.Conn) {
	if polled, isPolled := socket.(*polledSocket); isPolled && polled.isDrained {
		polled.setDirection(false)
		_ = polled.waitForChange(polled.readDeadline) // Read reports the timeout.
	}
}

func (s *polledSocket) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	s.setDirection(false)
	WaitForInput(s)
	length, err := s.runTransfer("read", (*transfer).attemptRead, destination, s.readDeadline)
	if length == 0 && err == nil {
		return 0, io.EOF
	}
	// The end of the stream has no event of its own if it arrived before this read. A large burst needs its acknowledgment.
	if err == nil && length < len(destination) && s.transfer.burstBytes < minAcknowledgedBurstBytes && !s.isClosedByPeer.Load() {
		s.isDrained, s.transfer.burstBytes = true, 0
	}
	return length, err
}

func (s *polledSocket) Write(data []byte) (int, error) {
	s.setDirection(true)
	return s.runTransfer("write", (*transfer).attemptWrite, data, s.writeDeadline)
}

func (s *polledSocket) setDirection(isWriting bool) {
	if s.isWriting != isWriting {
		s.isWriting, s.messageBytes = isWriting, 0
	}
}

func (s *polledSocket) runTransfer(name string, attempt func(*transfer, uintptr) bool, buffer []byte, deadline time.Time) (int, error) {
	if s.messageBytes > 0 && !deadline.IsZero() && time.Until(deadline) <= 0 {
		return 0, os.ErrDeadlineExceeded
	}
	s.transfer.remaining, s.transfer.errno = buffer, 0
	var err error
	for isDone, startBytes := false, s.messageBytes; !isDone && err == nil; {
		err = s.useDescriptor(func() { isDone = attempt(&s.transfer, uintptr(s.descriptor)) })
		if s.messageBytes = startBytes + len(buffer) - len(s.transfer.remaining); !isDone && err == nil {
			err = s.waitForChange(deadline)
		}
	}
	return s.transfer.finishTransfer(name, buffer, err)
}

func (s *polledSocket) useDescriptor(call func()) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	call()
	return nil
}

func (s *polledSocket) waitForChange(deadline time.Time) error {
	s.isDrained = false
	if !deadline.IsZero() {
		timeout := time.Until(deadline)
		if timeout <= 0 {
			return os.ErrDeadlineExceeded
		}
		if advance := deadline.Sub(s.timerTime); advance < 0 || advance >= timeout {
			s.timerTime = deadline
			s.timer.Reset(timeout)
		}
	}
	if s.messageBytes >= minBulkBytes {
		s.poller.bulkWaiterCount.Add(1)
		defer s.poller.bulkWaiterCount.Add(-1)
	}
	<-s.changed
	return nil
}

func (s *polledSocket) signalChange() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *polledSocket) Close() error {
	return s.useDescriptor(func() {
		s.poller.removeSocket(s.descriptor)
		_ = unix.Close(s.descriptor) // The descriptor is released in any case.
		s.descriptor = -1
		s.timer.Stop()
		s.signalChange()
	})
}

// CloseWrite ends the outgoing stream.
func (s *polledSocket) CloseWrite() (err error) {
	closedErr := s.useDescriptor(func() { err = unix.Shutdown(s.descriptor, unix.SHUT_WR) })
	return cmp.Or(closedErr, os.NewSyscallError("shutdown", err))
}

func (s *polledSocket) LocalAddr() net.Addr  { return s.localAddress }
func (s *polledSocket) RemoteAddr() net.Addr { return s.remoteAddress }

// SetDeadline and its variants do not stop the first transfer in a direction, unless it waits.
func (s *polledSocket) SetDeadline(deadline time.Time) error {
	s.readDeadline, s.writeDeadline = deadline, deadline
	return nil
}

func (s *polledSocket) SetReadDeadline(deadline time.Time) error {
	s.readDeadline = deadline
	return nil
}

func (s *polledSocket) SetWriteDeadline(deadline time.Time) error {
	s.writeDeadline = deadline
	return nil
}
