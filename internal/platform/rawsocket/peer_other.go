//go:build !linux

package rawsocket

import "net"

// IsClosedByPeer returns false, because only Linux reports a close without a read.
func IsClosedByPeer(net.Conn) bool { return false }
