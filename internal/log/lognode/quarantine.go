package lognode

import (
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
)

const quarantineCheckInterval = 5 * time.Second

// runQuarantineDeletion deletes the quarantine of a node without replicas, which receives no snapshot that would delete it.
// The quarantine may be a shard's last copy unless every shard has a leader and all its voters on other nodes.
func (n *Node) runQuarantineDeletion() {
	isUnneeded := func() bool {
		status, err := membership.NewClient(n.client).GetStatus(n.ctx)
		return err == nil && status.IsReplicatedWithout(n.config.Name)
	}
	for clock.SleepFor(n.ctx, quarantineCheckInterval) {
		if len(n.host.GetReplicas()) > 0 {
			continue
		}
		if err := n.host.DeleteUnneededQuarantine(isUnneeded); err != nil {
			n.config.Logger.Warn("deleting the quarantine failed; retrying", "error", err)
		}
	}
}
