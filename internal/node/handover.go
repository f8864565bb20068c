package node

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// HandoverTimeout bounds Node.HandOverShards. Shutdown then transfers the remaining leaderships without a warm-up.
	HandoverTimeout = 20 * time.Second
	// routeDelay lets a load balancer read the routes of the last handover before the public port closes.
	routeDelay = 500 * time.Millisecond
)

// serverRoles lets the log role of a server use the query role, which starts later.
type serverRoles struct {
	log   *Node
	query atomic.Pointer[Node]
}

func (r *serverRoles) describeQueryRole(report *membership.LogReport) {
	query := r.query.Load()
	if report.IsStarting = query == nil || !query.IsReady(); query != nil {
		report.CachedCounts = map[statemachine.ShardID]int{}
		for shard, segmentCount := range query.cache.CountSegmentsByShard() {
			report.CachedCounts[statemachine.ShardID(shard)] = segmentCount
		}
	}
}

func (r *serverRoles) warmSuccessor(ctx context.Context, shard statemachine.ShardID, machine string) {
	if query := r.query.Load(); query != nil {
		query.warmSuccessor(ctx, shard, machine)
	}
}

func (r *serverRoles) handOverShards(ctx context.Context) {
	if r.query.Load().hasRecentViews() {
		ctx, cancel := context.WithTimeout(ctx, HandoverTimeout)
		defer cancel()
		r.log.handOverShards(ctx)
		clock.SleepFor(ctx, routeDelay)
	}
}

// HandOverShards is the first step of Shutdown, which a caller can take before that one's deadline begins. The node stops being ready.
// A server keeps serving while it moves its shards to warm successors, for at most HandoverTimeout.
func (n *Node) HandOverShards(ctx context.Context) {
	if !n.isStopping.Swap(true) && n.roles != nil && ctx.Err() == nil {
		n.roles.query.Load().isStopping.Store(true)
		n.roles.handOverShards(ctx)
	}
}
