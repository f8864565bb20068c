package lognode

import (
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/statemachine"
)

// SetCommandBytesLimit lowers the limit of an idle node, so that a test reaches it with small commands.
func (n *Node) SetCommandBytesLimit(limit int64) { n.commandBytes.limit = limit }

// SetPacedBytesLimit is SetCommandBytesLimit for the part that delayed commands may use.
func (n *Node) SetPacedBytesLimit(limit int64) {
	n.SetCommandBytesLimit(limit * undelayedDivisor / (undelayedDivisor - 1))
}

// GetBytesInFlight returns the sum of all request budgets in use.
func (n *Node) GetBytesInFlight() int64 {
	return n.commandBytes.used.Load() + n.commandBytes.sumTenantCharges() + n.readBytes.used.Load()
}

// GetStagedBytes returns the size of the staged bodies.
func (n *Node) GetStagedBytes() int { return n.stagedBodies.GetSizeBytes() }

// ProbeSystemShard answers a probe. It returns the route's log nodes, and the cache entry of the member addresses.
func (n *Node) ProbeSystemShard() (logNodes []string, cacheEntry any) {
	route := n.buildRoute(statemachine.SystemShard, logproto.Receipt{})
	return route.LogNodes, n.memberAddresses.Load()
}
