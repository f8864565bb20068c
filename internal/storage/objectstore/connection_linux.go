package objectstore

import (
	"syscall"

	"golang.org/x/sys/unix"
)

// limitUnsentBytes makes the reads of an upload's body follow the link. The kernel would otherwise accept megabytes at
// once, and the upload would time out while it makes progress. It is a net.Dialer.Control function.
func limitUnsentBytes(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(descriptor uintptr) {
		// After a refusal, uploadPath adapts the timeout.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, uploadBufferBytes/2)
	})
}
