//go:build !linux || !(amd64 || arm64)

package rawsocket

import "net"

// Wrap returns socket.
func Wrap(socket net.Conn) net.Conn { return socket }
