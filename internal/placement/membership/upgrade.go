package membership

import (
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/wire"
)

// A release without readMap sends node lists in the replies to heartbeats. During a rolling upgrade, either the member
// or the system shard's leader may run that release.

// queryProtocol is the Node.QueryProtocol of this release. Version 0 coordinates partitioned reads differently, so the map
// omits its nodes, and their lists omit all others.
const queryProtocol = 1

func isEarlierQueryNode(node Node) bool {
	return node.Role == RoleQuery && node.QueryProtocol < queryProtocol
}

// nodeLists is part of a heartbeatReply. A log node gets Placement, and any other node QueryNodes.
type nodeLists struct {
	Version    uint64
	Placement  *initialPlacement
	QueryNodes *queryNodeList
}

type queryNodeList struct{ Nodes []Node }

// encodeNodeLists returns the reply to the heartbeat of a member that does not read the map, or nil if it is up to date.
func (s *replicatedState) encodeNodeLists(message *heartbeat) []byte {
	var lists nodeLists
	switch isLogNode := message.Node.Role == RoleLog; {
	case isLogNode && message.Version < s.PlacementVersion:
		lists.Version, lists.Placement = s.PlacementVersion, &initialPlacement{LogNodes: s.listNodes(RoleLog), Layout: s.Layout}
	case !isLogNode && message.Version < s.QueryVersion:
		peers := slices.DeleteFunc(s.listNodes(RoleQuery), func(node Node) bool { return node.QueryProtocol != message.Node.QueryProtocol })
		lists.Version, lists.QueryNodes = s.QueryVersion, &queryNodeList{Nodes: peers}
	default:
		return nil
	}
	return wire.Marshal(heartbeatReply{nodeLists: lists})
}

// buildMapState returns the part of the map that the lists contain.
func (l *nodeLists) buildMapState(shardCount int) placement.State {
	state := newReplicatedState()
	if l.Placement != nil {
		state.setPlacement(l.Placement)
	}
	if l.QueryNodes != nil {
		state.Targets = make([][]string, shardCount+1)
		for _, node := range l.QueryNodes.Nodes {
			state.storeNode(node, StateActive)
		}
	}
	return state.buildMapState()
}

// getCellSizeLocked keeps a cluster in one cell until all its log nodes are known to read the map, so that no replica moves
// during a rolling upgrade.
func (m *machine) getCellSizeLocked() int {
	if cells := slices.Collect(maps.Values(m.state.NodeCells)); len(cells) == 0 || slices.Min(cells) == slices.Max(cells) {
		for name, registered := range m.state.Nodes {
			if registered.Node.Role == RoleLog && registered.State == StateActive && m.observations.heartbeats[name].MapVersion == nil {
				return len(m.state.Nodes)
			}
		}
	}
	return m.state.CellSize
}
