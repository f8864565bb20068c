//go:build amd64 || arm64

package rawsocket

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxCallBytes bounds the duration of one system call, during which the garbage collector cannot stop the thread.
const maxCallBytes = 256 << 10

// minAcknowledgedBurstBytes is the size from which a reader acknowledges at once when it has emptied the socket. The
// sender of a large message may be waiting for that, and the kernel delays it by 40 ms (journal/measurements/bulk-load-latency.md).
const minAcknowledgedBurstBytes = 16 << 10

// Wrap returns a connection with the behavior of socket. It returns socket itself unless that is TCP.
func Wrap(socket net.Conn) net.Conn {
	tcpSocket, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	rawSocket, err := tcpSocket.SyscallConn()
	if err != nil {
		return socket
	}
	c := &connection{TCPConn: tcpSocket, rawSocket: rawSocket}
	c.reading.attempt, c.writing.attempt = c.reading.attemptRead, c.writing.attemptWrite
	c.updateWritable = func(descriptor uintptr) { c.isWritable = hasEvent(int(descriptor), unix.POLLOUT) }
	return c
}

type connection struct {
	*net.TCPConn
	rawSocket        syscall.RawConn
	reading, writing direction
	// updateWritable sets isWritable, which writing.mutex guards.
	updateWritable func(descriptor uintptr)
	isWritable     bool
}

// direction serializes the reads or the writes of a connection.
type direction struct {
	mutex sync.Mutex
	// attempt returns false to wait until the socket is ready.
	attempt func(descriptor uintptr) bool
	transfer
}

// transfer is the state of one Read or Write. It is part of the connection so that a call does not allocate.
type transfer struct {
	remaining []byte
	errno     syscall.Errno
	// burstBytes counts the bytes read since the socket was last empty.
	burstBytes int
}

func (c *connection) Read(destination []byte) (int, error) {
	if len(destination) == 0 {
		return 0, nil
	}
	length, err := c.reading.runTransfer("read", c.rawSocket.Read, destination)
	if length == 0 && err == nil {
		err = io.EOF
	}
	return length, err
}

func (c *connection) Write(data []byte) (int, error) {
	return c.writing.runTransfer("write", c.rawSocket.Write, data)
}

// IsWritable reports whether a socket from Wrap has a third of its send buffer free, so that a Write of a few KiB does not wait.
func IsWritable(socket net.Conn) bool {
	c, isWrapped := socket.(*connection)
	if !isWrapped {
		return false
	}
	c.writing.mutex.Lock()
	defer c.writing.mutex.Unlock()
	return c.rawSocket.Control(c.updateWritable) == nil && c.isWritable
}

// hasEvent reports whether a socket has event or has failed. It does not block.
func hasEvent(descriptor int, event int16) bool {
	request, timeout := unix.PollFd{Fd: int32(descriptor), Events: event}, unix.Timespec{}
	for {
		readyCount, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return readyCount != 0
		}
	}
}

func (d *direction) runTransfer(name string, poll func(func(uintptr) bool) error, buffer []byte) (int, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.remaining, d.errno = buffer, 0
	return d.finishTransfer(name, buffer, poll(d.attempt))
}

func (t *transfer) finishTransfer(name string, buffer []byte, err error) (int, error) {
	if err == nil && t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.errno)}
	}
	length := len(buffer) - len(t.remaining)
	t.remaining = nil
	return length, err
}

func (t *transfer) attemptRead(descriptor uintptr) bool {
	capacity := len(t.remaining)
	if t.callKernel(syscall.SYS_RECVFROM, descriptor, 0); t.errno != syscall.EAGAIN {
		t.burstBytes += capacity - len(t.remaining)
		return true
	}
	if t.burstBytes >= minAcknowledgedBurstBytes {
		_ = syscall.SetsockoptInt(int(descriptor), syscall.IPPROTO_TCP, syscall.TCP_QUICKACK, 1) // The kernel acknowledges later instead.
	}
	t.burstBytes = 0
	return false
}

func (t *transfer) attemptWrite(descriptor uintptr) bool {
	for t.errno = 0; len(t.remaining) > 0 && t.errno == 0; {
		t.callKernel(syscall.SYS_SENDTO, descriptor, syscall.MSG_NOSIGNAL)
	}
	return t.errno != syscall.EAGAIN
}

// callKernel makes one recvfrom or sendto call, which omit the file layer of read and write.
func (t *transfer) callKernel(number, descriptor, flags uintptr) {
	for {
		length, _, errno := syscall.RawSyscall6(number, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(t.remaining))), uintptr(min(len(t.remaining), maxCallBytes)), flags, 0, 0)
		if t.errno = errno; errno == 0 {
			t.remaining = t.remaining[length:]
		}
		if errno != syscall.EINTR {
			return
		}
	}
}
