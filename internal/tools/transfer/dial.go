package transfer

import (
	"context"
	"net"
)

// DialWithoutLinger opens a TCP connection whose Close discards unsent data and resets it. Otherwise the kernel
// would deliver the rest of a request that has timed out to a node that resumes, and the close only after that.
func DialWithoutLinger(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := new(net.Dialer).DialContext(ctx, network, address)
	if err != nil {
		return nil, err
	}
	_ = connection.(*net.TCPConn).SetLinger(0) // It fails only on a closed socket, as the request then does.
	return connection, nil
}
