package logclient

import (
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// rejectLeaderBelowFloor removes the stamp of a leader that serves below version.Floor, which would ignore fields of requests.
// So callers never check a version up to that.
func (c *Client) rejectLeaderBelowFloor(shard statemachine.ShardID, routing *shardRouting, route *logproto.Route) {
	if route.Stamp.Term == 0 {
		return
	}
	wasBelowFloor := routing.isBelowFloor.Swap(route.Stamp.IsBelowFloor())
	if !route.Stamp.IsBelowFloor() {
		return
	}
	route.Stamp = logproto.Stamp{}
	// Release 8c53c575 leads a new data shard below the floor until the system shard's leader raises it.
	if !wasBelowFloor && shard == statemachine.SystemShard {
		c.logger.Error("this release cannot join the cluster", "error", version.ErrBelowFloor)
		if c.onBelowFloor != nil {
			c.onBelowFloor(version.ErrBelowFloor)
		}
	}
}

// recordKnownVersion takes the result of statemachine.ReadVersion. Each probe carries the highest one, and a leader
// below it gives no route. So a version that a caller has cached stays valid after a rollback (I14).
func (r *shardRouting) recordKnownVersion(result []byte) {
	active, err := statemachine.DecodeVersion(result)
	for known := r.knownVersion.Load(); err == nil && known < uint32(active); known = r.knownVersion.Load() {
		r.knownVersion.CompareAndSwap(known, uint32(active))
	}
}
