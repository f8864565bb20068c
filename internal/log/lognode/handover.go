package lognode

import (
	"context"
	"time"

	"github.com/nerola/logvec/internal/log/handover"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

// stoppingHeartbeatInterval is the time between the heartbeats of a node that awaits its handovers.
const stoppingHeartbeatInterval = 100 * time.Millisecond

func (n *Node) newHandoverGate() *handover.Gate {
	return handover.NewGate(handover.Config{
		Name: n.config.Name, IsLeader: n.IsLeader, WarmSuccessor: n.config.WarmSuccessor,
		SetDesiredReplicas: func(shard statemachine.ShardID, replicas []*placement.Member) {
			n.host.SetDesiredReplicas(shard, convertMembers(replicas))
		},
	})
}

// HandOverShards asks the planner to move the node's leaderships before a Shutdown, which would transfer them all at once. It returns
// when none can move any more, the system shard has stopped answering, or ctx ends.
func (n *Node) HandOverShards(ctx context.Context) {
	member := n.member.Load()
	if member == nil {
		return
	}
	n.host.MarkStopping()
	for member.RequestHandovers(); member.AwaitsHandovers(); {
		if n.requestReport(); !clock.SleepFor(ctx, stoppingHeartbeatInterval) {
			return
		}
	}
}
