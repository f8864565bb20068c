package lognode

import (
	"slices"

	"github.com/nerola/logvec/internal/placement/membership"
)

// mayHaveLostVoter reports whether the commit records allow that shard lacks a voter of this node. A rolled-back disk
// has no trace of a later replica, and the placement has none after the shard has left the node's cell.
func (n *Node) mayHaveLostVoter(shard membership.ShardStatus) bool {
	if len(shard.Replicas) >= len(shard.Target) {
		return false
	}
	recorded := n.host.GetRecordedMembership(shard.Shard)
	if shard.Leader != "" {
		return recorded.WasHosted
	}
	return len(recorded.Voters) < len(shard.Target) || slices.Contains(recorded.Voters, n.config.Name)
}
