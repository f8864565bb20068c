package rawsocket

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// IsClosedByPeer reports whether the peer has closed or reset socket. It neither blocks nor consumes input.
func IsClosedByPeer(socket net.Conn) (isClosed bool) {
	systemSocket, hasDescriptor := socket.(syscall.Conn)
	if !hasDescriptor {
		return false
	}
	if rawSocket, err := systemSocket.SyscallConn(); err == nil {
		_ = rawSocket.Control(func(descriptor uintptr) { // It fails only after a local close.
			readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = err == nil && readyCount > 0
		})
	}
	return isClosed
}
