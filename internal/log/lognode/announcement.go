package lognode

import (
	"math/rand/v2"
	"slices"

	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
)

// maxAnnouncementCount bounds the connections of one call of announceToSilentNodes.
const maxAnnouncementCount = 16

func (n *Node) hasPublishedMap() bool { return n.currentMap.Load() != nil }

func (n *Node) hasCurrentMap() bool {
	member := n.member.Load()
	return n.hasPublishedMap() && member != nil && member.HasRecentHeartbeat()
}

// announceToSilentNodes lets the system shard's leader reach the log nodes that cannot find it through their seeds.
func (n *Node) announceToSilentNodes() {
	if !n.IsLeader(statemachine.SystemShard) {
		return
	}
	if addresses, err := membership.NewClient(n.client).ListSilentLogNodes(n.ctx); err == nil && len(addresses) > 0 {
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		n.host.AnnounceSystemReplica(n.ctx, addresses[:min(len(addresses), maxAnnouncementCount)])
	}
}

// addAnnouncedReplicas completes the system shard's route. If the map is missing or stale, no known address may have that shard.
func (n *Node) addAnnouncedReplicas(shard statemachine.ShardID, route *logproto.Route) {
	if shard != statemachine.SystemShard || n.hasCurrentMap() {
		return
	}
	announced := n.host.ListAnnouncedSystemReplicas()
	for _, addresses := range []*[]string{&route.Replicas, &route.LogNodes} {
		*addresses = slices.Compact(slices.Sorted(slices.Values(slices.Concat(*addresses, announced))))
	}
}
