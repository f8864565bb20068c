package lognode

import (
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// checkKnownVersion reports whether this node may lead shard for a client that has read knownVersion from it. Only a
// rollback puts a leader below that version. The client's requests may depend on it, and a finalization is
// irreversible, so restoreLostVersions activates it again.
func (n *Node) checkKnownVersion(shard statemachine.ShardID, knownVersion version.Version) bool {
	leadership := n.getLeadership(shard)
	if leadership == nil {
		return false
	}
	replica := leadership.replica
	if knownVersion <= replica.versions.GetVersion() {
		return true
	}
	replica.lostVersion.Store(uint32(knownVersion))
	return false
}

// restoreLostVersions raises the system shard first, as every activation does. The next probe repeats a failed attempt.
func (n *Node) restoreLostVersions() {
	for shard, replica := range n.getReplicas() {
		target := version.Version(replica.lostVersion.Swap(0))
		if target <= replica.versions.GetVersion() {
			continue
		}
		err := statemachine.RaiseVersion(n.ctx, n.client, statemachine.SystemShard, target)
		if err == nil {
			err = statemachine.RaiseVersion(n.ctx, n.client, shard, target)
		}
		n.config.Logger.Warn("activating a version that a rollback has lost", "shard", shard, "version", target, "error", err)
		if err != nil {
			return
		}
	}
}
