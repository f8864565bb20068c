//go:build !linux || !(amd64 || arm64)

package rawsocket

import (
	"net"
)

// Wrap returns socket.
func Wrap(socket net.Conn) net.Conn { return socket }

// WrapListener returns listener.
func WrapListener(listener net.Listener, _ *PollSchedule) (net.Listener, error) {
	return listener, nil
}

// IsClosedByPeer returns false.
func IsClosedByPeer(net.Conn) bool { return false }

// IsWritable returns false.
func IsWritable(net.Conn) bool { return false }

// WaitForInput returns at once.
func WaitForInput(net.Conn) {}
