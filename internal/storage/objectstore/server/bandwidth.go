package server

import (
	"context"
	"net"
	"slices"

	"github.com/nerola/logvec/internal/platform/overload"
)

// bandwidthQuantumBytes is what one connection transfers before the other waiting connections do.
const bandwidthQuantumBytes = 64 << 10

// LimitBandwidth models a saturated store: all connections of listener share bytesPerSecond, for both directions
// together. Zero is unlimited.
func LimitBandwidth(listener net.Listener, bytesPerSecond int64) net.Listener {
	if bytesPerSecond == 0 {
		return listener
	}
	return limitedListener{listener, &overload.RateLimit{BytesPerSecond: bytesPerSecond}}
}

type limitedListener struct {
	net.Listener
	limit *overload.RateLimit
}

func (l limitedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return limitedConnection{connection, l.limit}, nil
}

type limitedConnection struct {
	net.Conn
	limit *overload.RateLimit
}

func (c limitedConnection) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data[:min(len(data), bandwidthQuantumBytes)])
	if err != nil {
		return byteCount, err
	}
	return byteCount, c.limit.WaitForBytes(context.Background(), byteCount)
}

func (c limitedConnection) Write(data []byte) (writtenBytes int, _ error) {
	for quantum := range slices.Chunk(data, bandwidthQuantumBytes) {
		if err := c.limit.WaitForBytes(context.Background(), len(quantum)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := c.Conn.Write(quantum)
		if writtenBytes += byteCount; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}
