// Package membership tracks the nodes of a cluster and places shard replicas on its log nodes.
//
// The replicated state, on the system shard, changes only when a node joins or leaves or a replica
// moves. Heartbeats are soft state in the memory of the system shard's leader. Nothing here affects
// safety: placement is only a target that each shard's own Raft group converges to, and the list of
// query nodes is only a cache hint.
package membership

import (
	"slices"
	"strings"
	"time"

	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/platform/errcode"
)

const (
	// HeartbeatInterval is the time between two heartbeats of a node.
	HeartbeatInterval = time.Second
	// LivenessTimeout is the silence after which a node is not live, and a query node or compactor is removed.
	LivenessTimeout = 5 * time.Second
	// DefaultReplacementDelay outlasts a reboot, so that a restart copies no replica.
	DefaultReplacementDelay = 5 * time.Minute
	// MaxShardCount bounds the Raft groups of a cluster, each of which costs heartbeats.
	MaxShardCount = 1024

	// maxNodeCount and maxStatisticCount bound the soft state.
	maxNodeCount      = 4096
	maxStatisticCount = 32
)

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

// Node identifies a process.
type Node struct {
	Name string `json:"name"`
	Role Role   `json:"role"`
	// Address is the internal RPC address. It may be empty for a compactor.
	Address string `json:"address"`
	Zone    string `json:"zone"`
}

func (n Node) validateFields() error {
	switch {
	case n.Name == "":
		return errcode.Errorf(errcode.InvalidArgument, "node at address=%q has an empty name", n.Address)
	case n.Role != RoleLog && n.Role != RoleQuery && n.Role != RoleCompactor:
		return errcode.Errorf(errcode.InvalidArgument, "node=%q has unknown role=%q", n.Name, n.Role)
	case n.Address == "" && n.Role != RoleCompactor:
		return errcode.Errorf(errcode.InvalidArgument, "node=%q with role=%s has an empty address", n.Name, n.Role)
	}
	return nil
}

func compareNames(left, right Node) int { return strings.Compare(left.Name, right.Name) }

// NodeState says whether a log node should hold replicas. Other roles are always active.
type NodeState string

const (
	// StateActive receives replicas.
	StateActive NodeState = "active"
	// StateDraining hands its replicas to other nodes, on an operator's request.
	StateDraining NodeState = "draining"
	// StateDrained is a draining node that no shard uses any more. It is derived, never stored.
	StateDrained NodeState = "drained"
	// StateDead was silent for the replacement delay. It becomes active again with its next heartbeat.
	StateDead NodeState = "dead"
)

// InitialCluster describes a new cluster.
type InitialCluster struct {
	// LogNodes may leave Role empty.
	LogNodes []Node
	// ShardCount is the number of data shards. The default is GetDefaultShardCount.
	ShardCount int
	// ReplicationFactor is 3 or 5, or 1 for tests. The default is 3, or 1 with fewer than three nodes.
	ReplicationFactor int
}

// GetDefaultShardCount returns one data shard per log node: every node leads one, and each batch is as large as it can be.
func GetDefaultShardCount(logNodeCount int) int { return logNodeCount }

// ApplyDefaults returns the validated cluster, with defaults set and LogNodes sorted by name.
func (c InitialCluster) ApplyDefaults() (InitialCluster, error) {
	c.LogNodes = slices.SortedFunc(slices.Values(c.LogNodes), compareNames)
	addresses := map[string]bool{}
	for index := range c.LogNodes {
		node := &c.LogNodes[index]
		node.Role = RoleLog
		if err := node.validateFields(); err != nil {
			return c, err
		}
		if addresses[node.Address] || index > 0 && node.Name == c.LogNodes[index-1].Name {
			return c, errcode.Errorf(errcode.InvalidArgument, "initial cluster repeats name=%q or address=%q", node.Name, node.Address)
		}
		addresses[node.Address] = true
	}
	if c.ShardCount == 0 {
		c.ShardCount = GetDefaultShardCount(len(c.LogNodes))
	}
	if c.ReplicationFactor == 0 {
		c.ReplicationFactor = 3
		if len(c.LogNodes) < 3 {
			c.ReplicationFactor = 1
		}
	}
	switch {
	case !slices.Contains([]int{1, 3, 5}, c.ReplicationFactor):
		return c, errcode.Errorf(errcode.InvalidArgument, "replication_factor=%d is not 1, 3 or 5", c.ReplicationFactor)
	case len(c.LogNodes) < c.ReplicationFactor:
		return c, errcode.Errorf(errcode.InvalidArgument, "log_node_count=%d is below replication_factor=%d", len(c.LogNodes), c.ReplicationFactor)
	case c.ShardCount < 1 || c.ShardCount > MaxShardCount:
		return c, errcode.Errorf(errcode.InvalidArgument, "shard_count=%d is outside 1 to %d", c.ShardCount, MaxShardCount)
	}
	return c, nil
}

// Placement is the desired location of every shard. It is immutable.
type Placement struct {
	// LogNodes is sorted by name.
	LogNodes []Node
	// Targets holds the node names of each ShardID. The first is the preferred leader.
	Targets [][]string
}

// GetTargetNodes returns the nodes of Targets[shard], or nil for an unknown shard.
func (p *Placement) GetTargetNodes(shard statemachine.ShardID) []Node {
	if int(shard) >= len(p.Targets) {
		return nil
	}
	var nodes []Node
	for _, name := range p.Targets[shard] {
		if index, isFound := slices.BinarySearchFunc(p.LogNodes, Node{Name: name}, compareNames); isFound {
			nodes = append(nodes, p.LogNodes[index])
		}
	}
	return nodes
}

// QueryNodes is an immutable list of query nodes.
type QueryNodes struct {
	// Nodes is sorted by name.
	Nodes []Node
}

// ShardReport is the Raft configuration of a shard, as its leader reports it in heartbeats.
type ShardReport struct {
	Shard            statemachine.ShardID
	Term             uint64
	Voters, Learners []string
}
