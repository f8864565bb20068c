package rpc

import (
	"net"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// An address may reach another node than the intended one for a while, as with a reused IP address or a stale DNS
// record, and a connection outlives that mistake. So a client first tells the server which target it has dialed.

// aliasLifetime is how long a connection takes new calls after its server has reported another address than the
// dialed one. That is also the case for a seed behind a load balancer, so it fails no call.
const aliasLifetime = time.Second

// FormatTarget returns an address for the methods of Client that reaches only the Server with that name. Any other
// server ends the connection before it handles a frame, and the next call dials again.
func FormatTarget(name, address string) string { return name + "@" + address }

// parseTarget returns an empty name for a plain network address.
func parseTarget(target string) (name, address string) {
	index := strings.LastIndexByte(target, '@')
	return target[:max(index, 0)], target[index+1:]
}

type serverIdentity struct{ name, address string }

// SetIdentity sets the node's name and advertised address. It precedes Serve.
func (s *Server) SetIdentity(name, address string) { s.identity = serverIdentity{name, address} }

// acceptTarget reports whether the server may handle the frames of a connection to target.
func (s *Server) acceptTarget(connection *serverConnection, target string) bool {
	name, address := parseTarget(target)
	if name == "" && s.identity.address != "" && address != s.identity.address {
		connection.sendFrame(sendQueued, frameHeader{frameType: frameAlias})
	}
	return name == "" || name == s.identity.name
}

func (c *clientConnection) acceptsCalls() bool { return !c.hasFailed.Load() && !c.isRetired.Load() }

// retireAlias makes later calls dial again, and closes the connection once its own calls are answered.
func (c *clientConnection) retireAlias() {
	for clock.SleepFor(c.ctx, aliasLifetime) {
		if c.isRetired.Swap(true) && c.countPendingCalls() == 0 {
			c.cancel(net.ErrClosed)
		}
	}
}
