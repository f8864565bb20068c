// Package membership tracks the nodes of a cluster, runs the placement planner, and distributes the placement map.
//
// The replicated state, on the system shard, changes only when a node joins or leaves, or a replica or a
// leadership moves. Heartbeats are soft state in the memory of the system shard's leader. Only the retirement of
// names affects safety.
package membership

import (
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// HeartbeatInterval is the time between two heartbeats of a node.
	HeartbeatInterval = time.Second
	// LivenessTimeout is the silence after which a node is not live, and a query node or compactor is removed.
	LivenessTimeout = 5 * time.Second
	// MaxShardCount bounds the shards of a new cluster.
	MaxShardCount = 1024

	// maxNodeCount and maxStatisticCount bound the soft state.
	maxNodeCount      = 8192
	maxStatisticCount = 32
)

// Node is what a member registers.
type Node = placement.Node

// Role is the job of a Node.
type Role = placement.Role

// The roles.
const (
	RoleLog       = placement.RoleLog
	RoleQuery     = placement.RoleQuery
	RoleCompactor = placement.RoleCompactor
)

func validateNode(n Node) error {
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

// ShardReport is the Raft configuration and the load of a shard, as its leader reports it in heartbeats.
type ShardReport struct {
	Shard            statemachine.ShardID
	Term             uint64
	Voters, Learners []string
	// LaggingVoters is that of placement.ShardObservation.
	LaggingVoters []string        `cbor:",omitempty"`
	Version       version.Version `cbor:",omitempty"`
	// RequestRate is the commands and read barriers per second, or nil before a new leader has measured it.
	RequestRate *float64 `cbor:",omitempty"`
}

// LogReport is a log node's part of a heartbeat.
type LogReport struct {
	// Shards holds the shards that the node leads.
	Shards []ShardReport `cbor:",omitempty"`
	// Process lets the node found a shard. AddedShards are those of its replicas that the cluster was not founded with.
	Process     placement.Process      `cbor:",omitzero"`
	AddedShards []statemachine.ShardID `cbor:",omitempty"`
	// AwaitsEarlierDisk is set while an earlier disk of the node may have a needed replica. Earlier releases omit it.
	AwaitsEarlierDisk bool `cbor:",omitempty"`
	// Delay and CPUUsage are those of placement.NodeObservation.
	Delay    time.Duration `cbor:",omitempty"`
	CPUUsage float64       `cbor:",omitempty"`
	// SlowCause names the node's fault, or is empty.
	SlowCause string `cbor:",omitempty"`
	// IsStarting and CachedCounts are those of placement.NodeObservation.
	IsStarting   bool                         `cbor:",omitempty"`
	CachedCounts map[statemachine.ShardID]int `cbor:",omitempty"`
}
