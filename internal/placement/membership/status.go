package membership

import (
	"slices"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
)

// Status describes the cluster as the system shard's leader sees it. Liveness and replicas lag by up to HeartbeatInterval.
type Status struct {
	ShardCount        int `json:"shard_count"`
	ReplicationFactor int `json:"replication_factor"`
	// Version is the cluster's version. TimeUntilFinalization is set while an automatic finalization is scheduled.
	Version               version.Version `json:"cluster_version"`
	TimeUntilFinalization time.Duration   `json:"time_until_finalization_ns,omitempty"`
	// Nodes holds log nodes, query nodes and compactors, in that order, each sorted by name.
	Nodes []NodeStatus `json:"nodes"`
	// Shards is indexed by ShardID.
	Shards []ShardStatus `json:"shards"`
	// RetiredNames holds the names of removed log nodes, which no log node may use again.
	RetiredNames []string `json:"retired_names,omitempty"`
	// NeedsMoves is set if the planner is about to start further moves. It starts only a few at a time.
	NeedsMoves bool       `json:"needs_moves,omitempty"`
	Resharding Resharding `json:"resharding"`
}

// NodeStatus describes one node. The counts include the system shard.
type NodeStatus struct {
	placement.Member
	// Build is zero if the leader has no report of it.
	version.Build
	State        NodeState          `json:"state"`
	IsLive       bool               `json:"is_live"`
	HeartbeatAge time.Duration      `json:"heartbeat_age_ns"`
	Delay        time.Duration      `json:"delay_ns,omitempty"`
	SlowCause    string             `json:"slow_cause,omitempty"`
	ReplicaCount int                `json:"replica_count"`
	LeaderCount  int                `json:"leader_count"`
	Statistics   map[string]float64 `json:"statistics"`
}

// ShardStatus describes one shard by node names. Only Target is set if no live node reports that it leads the shard.
type ShardStatus struct {
	Shard     statemachine.ShardID `json:"shard"`
	Cell      placement.CellID     `json:"cell"`
	Leader    string               `json:"leader"`
	Replicas  []string             `json:"replicas"`
	Learners  []string             `json:"learners"`
	Version   version.Version      `json:"version"`
	SlotCount int                  `json:"slot_count"`
	// Target holds the desired voters, the preferred leader first. It differs from Replicas during a move.
	Target []string `json:"target"`
}

func (m *machine) buildStatusLocked(query *statemachine.Query) *Status {
	now := query.Time
	status := &Status{ShardCount: len(m.state.Targets) - 1, ReplicationFactor: m.state.ReplicationFactor, RetiredNames: m.state.listRetiredNames(true)}
	status.Version = query.Version
	status.TimeUntilFinalization, _ = m.getTimeUntilFinalizationLocked(query)
	published := m.publishLocked().state
	reports := m.collectReportsLocked(now)
	status.NeedsMoves = m.state.NeedsMoves(m.buildObservationLocked(reports, now))
	for index, report := range reports {
		shard := statemachine.ShardID(index)
		status.Shards = append(status.Shards, ShardStatus{
			Shard: shard, Cell: published.Assignments[shard].Cell, Leader: report.leader, Version: report.Version,
			Replicas: report.Voters, Learners: report.Learners, Target: m.state.Targets[shard],
		})
	}
	m.state.addReshardingStatus(status)
	for _, role := range []Role{RoleLog, RoleQuery, RoleCompactor} {
		for _, node := range m.state.listNodes(role) {
			registered := m.state.Nodes[node.Name]
			nodeStatus := NodeStatus{
				Member: published.Members[node.Name], State: registered.State, IsLive: m.observations.isLiveLocked(node.Name, now),
				HeartbeatAge: m.observations.getSilenceLocked(registered, now), Statistics: m.observations.heartbeats[node.Name].Statistics,
				Delay: m.observations.heartbeats[node.Name].Delay, SlowCause: m.observations.heartbeats[node.Name].SlowCause,
			}
			nodeStatus.Build, _ = m.observations.getBuildLocked(registered, now)
			for _, shard := range status.Shards {
				if slices.Contains(shard.Replicas, node.Name) || slices.Contains(shard.Learners, node.Name) {
					nodeStatus.ReplicaCount++
				}
				if shard.Leader == node.Name {
					nodeStatus.LeaderCount++
				}
			}
			if nodeStatus.State == StateDraining && !status.mayUseNode(node.Name) {
				nodeStatus.State = StateDrained
			}
			status.Nodes = append(status.Nodes, nodeStatus)
		}
	}
	return status
}

// mayUseNode is false only if every shard has a leader that confirms that it does not need the node.
func (s *Status) mayUseNode(name string) bool {
	return slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool {
		return shard.Leader == "" || slices.Contains(slices.Concat(shard.Target, shard.Replicas, shard.Learners), name)
	})
}

// HasItsReplicas reports whether node has its whole share of the replicas, which may be none if there are few shards.
// That share is unknown while another node of its cell is down.
func (s *Status) HasItsReplicas(node NodeStatus) bool {
	isDownInCell := func(other NodeStatus) bool {
		return other.Role == RoleLog && other.State == StateActive && other.Cell == node.Cell && !other.IsLive
	}
	return node.State == StateActive && (node.Cell != placement.NoCell || node.ReplicaCount > 0) &&
		!slices.ContainsFunc(s.Nodes, isDownInCell) && !s.NeedsMoves && !s.HasPendingMoves()
}

// HasPendingMoves reports whether a shard's replicas differ from its target, or have yet to move into its cell.
func (s *Status) HasPendingMoves() bool {
	cells := s.getCellsByName()
	return slices.ContainsFunc(s.Shards, func(shard ShardStatus) bool {
		return shard.differsFromTarget() || slices.ContainsFunc(shard.Target, func(name string) bool { return cells[name] != shard.Cell })
	})
}

// IsReplicatedWithout reports whether the voters of every shard equal its target, and none is on the named node.
func (s *Status) IsReplicatedWithout(name string) bool {
	return !s.mayUseNode(name) && !slices.ContainsFunc(s.Shards, ShardStatus.differsFromTarget)
}

// MayLackReplica reports whether shard may be missing a voter of the named node, which has none. Any start may
// follow a rollback. An outage must not keep the nodes of other cells unready, so a shard without a leader or with a
// dead target counts only with hasLostDisk, or if it may have used the node's cell.
func (s *Status) MayLackReplica(shard ShardStatus, name string, hasLostDisk bool) bool {
	isDeadTarget := func(node NodeStatus) bool { return !node.IsLive && slices.Contains(shard.Target, node.Name) }
	if slices.Contains(shard.Replicas, name) {
		return true
	}
	return len(shard.Replicas) < len(shard.Target) &&
		(hasLostDisk || s.mayShareCell(shard, name) || shard.Leader != "" && !slices.ContainsFunc(s.Nodes, isDeadTarget))
}

// mayShareCell reports whether the named node is in the cell of shard or of one of its voters, or may have left it.
func (s *Status) mayShareCell(shard ShardStatus, name string) bool {
	cells := s.getCellsByName()
	isInCell := func(voter string) bool { return cells[voter] == cells[name] }
	return cells[name] == placement.NoCell || cells[name] == shard.Cell || slices.ContainsFunc(shard.Replicas, isInCell)
}

func (s *Status) getCellsByName() map[string]placement.CellID {
	cells := map[string]placement.CellID{}
	for _, node := range s.Nodes {
		cells[node.Name] = node.Cell
	}
	return cells
}

func (s ShardStatus) differsFromTarget() bool {
	return len(s.Replicas) != len(s.Target) || slices.ContainsFunc(s.Target, func(name string) bool { return !slices.Contains(s.Replicas, name) })
}
