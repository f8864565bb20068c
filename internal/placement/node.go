// Package placement defines the cluster's placement map, and the planner that changes it. It does no I/O and reads
// no clock; package membership replicates the map and feeds the planner.
//
// The map is only a hint. Each shard's Raft group decides its own members and leader, and any query node can answer
// for any collection, so a stale map costs a hop and never a correct answer.
package placement

import "strings"

// Role is the job of a node.
type Role string

const (
	// RoleLog hosts shard replicas.
	RoleLog Role = "log"
	// RoleQuery serves the HTTP API and searches.
	RoleQuery Role = "query"
	// RoleCompactor runs compaction jobs.
	RoleCompactor Role = "compactor"
)

// Node identifies one role of a process. The JSON names are also the stored CBOR keys.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Address is the internal RPC address. It may be empty for a compactor.
	Address string `json:"address"`
	Zone    string `json:"zone"`
	// Machine is equal for the roles of one machine, and empty for a role that runs alone.
	Machine string `json:"machine,omitempty"`
	// IsPool reserves a query node or a compactor for large collections.
	IsPool bool `json:"is_pool,omitempty"`
	// QueryProtocol is the version of the messages that a query node exchanges with others. It is 0 for release 49a45f1.
	QueryProtocol int `json:"query_protocol,omitempty"`
}

// CompareNames orders nodes by name.
func CompareNames(left, right Node) int { return strings.Compare(left.Name, right.Name) }

// CellID identifies a cell: a few log nodes that hold all replicas of their shards.
type CellID uint32

// NoCell is the cell of other roles, of dead and draining log nodes, of waiting successors, and of shards before the first plan.
const NoCell CellID = 0

// Member is a registered node.
type Member struct {
	Node
	Cell CellID `json:"cell,omitempty"`
	// IsSlow is set while the log node of the machine reports that it is slow.
	IsSlow bool `json:"is_slow,omitempty"`
}
