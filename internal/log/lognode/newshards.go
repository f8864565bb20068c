package lognode

import (
	"cmp"
	"time"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// newShardTime is the first reading of an added shard's clock. The collections that move there bring earlier times,
	// which must not be negative.
	newShardTime = statemachine.Time(365 * 24 * time.Hour)
	// shardCreationInterval is the time between two searches of the map for new shards.
	shardCreationInterval = 250 * time.Millisecond
)

// GetShardCount returns the number of data shards in the node's map, including the added ones.
func (n *Node) GetShardCount() int {
	return cmp.Or(n.currentMap.Load(), &placement.Map{}).GetShardCount()
}

// runShardCreation creates the replicas of the shards whose founders, according to the map, include this node.
func (n *Node) runShardCreation() {
	var completedMap *placement.Map
	for clock.SleepUntilNextPoll(n.ctx, shardCreationInterval) {
		if current := n.currentMap.Load(); current != completedMap && n.createNewShards(current) {
			completedMap = current
		}
	}
}

// createNewShards reports whether no shard of current has founders.
func (n *Node) createNewShards(current *placement.Map) (isComplete bool) {
	isComplete = true
	// All founders use the same order, so that the replicas of a shard start at about the same time.
	for shard := range statemachine.ShardID(len(current.Shards)) {
		var founders []multiraft.Founder
		for _, founder := range current.Assignments[shard].Founders {
			founders = append(founders, multiraft.Founder{
				Node: multiraft.Node{Name: founder.Name, Address: founder.Address}, Process: multiraft.Process(founder.Process),
			})
		}
		if isComplete = isComplete && founders == nil; founders == nil || n.getReplicas()[shard] != nil {
			continue
		}
		if err := n.host.CreateGroup(shard, founders, n.writeNewShardKeys); err != nil && n.ctx.Err() == nil {
			n.config.Logger.Warn("creating the replica of a new shard failed; retrying", "shard", shard, "error", err)
		}
	}
	return isComplete
}

// writeNewShardKeys omits the version, which the shard's first leader raises through its log.
func (n *Node) writeNewShardKeys(writer statemachine.ChangeWriter) {
	header := shardHeader{time: newShardTime, shardCount: n.client.GetShardCount()}
	writer.SetKey([]byte(HeaderKey), appendShardHeader(nil, header))
	if restoreID := n.client.GetRestoreID(); restoreID != 0 {
		writer.SetKey([]byte(RestoreIDKey), wire.AppendUint64(nil, restoreID))
	}
}
