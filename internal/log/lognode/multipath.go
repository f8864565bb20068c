package lognode

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/rpc"
)

// maxRelayCount relays each carry about 8 MB/s of a bulk load to one follower.
const maxRelayCount = 6

// listReplicationRelays returns log nodes of other cells, whose links to this cell carry no requests.
func (n *Node) listReplicationRelays(target string) (relays []string) {
	current := n.currentMap.Load()
	if current == nil {
		return nil
	}
	ownCell := current.Members[n.config.Name].Cell
	candidates := slices.DeleteFunc(slices.Clone(current.LogNodes), func(member *placement.Member) bool {
		return member.Cell == ownCell || member.Cell == placement.NoCell || member.IsSlow || rpc.FormatTarget(member.Name, member.Address) == target
	})
	for position := range uint64(min(len(candidates), maxRelayCount)) {
		member := candidates[(xxhash.Sum64String(target)>>1+position)%uint64(len(candidates))]
		relays = append(relays, rpc.FormatTarget(member.Name, member.Address))
	}
	return relays
}
