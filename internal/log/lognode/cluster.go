package lognode

import (
	"cmp"
	"maps"
	"slices"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/placement/membership"
)

// runMembership connects the node's own client, and keeps the node registered until it closes.
func (n *Node) runMembership() {
	client, err := logclient.Connect(n.ctx, logclient.Config{Seeds: n.config.Seeds, Network: n.config.Network, Logger: n.config.Logger})
	if err != nil {
		return
	}
	if n.recordShardCount(client.GetShardCount()) != nil {
		client.Close()
		return
	}
	n.client = client
	close(n.connected)
	member := membership.StartMember(membership.MemberConfig{
		Node:   membership.Node{Name: n.config.Name, Role: membership.RoleLog, Address: n.config.Address, Zone: n.config.Zone},
		Client: client, Logger: n.config.Logger,
		GetStatistics: n.collectStatistics, GetShardReports: n.collectShardReports, OnPlacement: n.applyPlacement, OnRetired: n.setFailure,
	})
	<-n.ctx.Done()
	// The client closes first, because that is what interrupts an ambiguous proposal.
	client.Close()
	member.Close()
}

func convertPlacement(placement *membership.Placement) map[statemachine.ShardID][]multiraft.Node {
	groups := map[statemachine.ShardID][]multiraft.Node{}
	for shard := range statemachine.ShardID(len(placement.Targets)) {
		for _, node := range placement.GetTargetNodes(shard) {
			groups[shard] = append(groups[shard], multiraft.Node{Name: node.Name, Address: node.Address})
		}
	}
	return groups
}

func (n *Node) applyPlacement(placement *membership.Placement) {
	if n.recordShardCount(len(placement.Targets)-1) != nil {
		return
	}
	for shard, nodes := range convertPlacement(placement) {
		n.host.SetDesiredReplicas(shard, nodes)
	}
	n.placement.Store(placement)
}

func (n *Node) collectShardReports() []membership.ShardReport {
	var reports []membership.ShardReport
	for shard, replica := range n.getReplicas() {
		status := replica.handle.GetStatus()
		if !status.IsLeader {
			continue
		}
		report := membership.ShardReport{Shard: shard, Term: status.Term}
		for _, member := range status.Members {
			if member.IsLearner {
				report.Learners = append(report.Learners, member.Name)
			} else {
				report.Voters = append(report.Voters, member.Name)
			}
		}
		reports = append(reports, report)
	}
	return reports
}

func (n *Node) collectStatistics() map[string]float64 {
	statistics := map[string]float64{"wal_usage": n.getDiskUsage(), "command_bytes_in_flight": float64(n.commandBytes.used.Load())}
	if n.config.GetStatistics != nil {
		maps.Copy(statistics, n.config.GetStatistics())
	}
	return statistics
}

// getDiskUsage returns the highest statemachine.LogStatus.DiskUsage of the local replicas.
func (n *Node) getDiskUsage() float64 {
	diskUsage := 0.0
	for _, replica := range n.getReplicas() {
		diskUsage = max(diskUsage, replica.handle.GetLogStatus().DiskUsage)
	}
	return diskUsage
}

// IsReady reports whether the node is registered and is a recovered voter, with a known leader, of every shard placed on it.
func (n *Node) IsReady() bool {
	placement := n.placement.Load()
	if placement == nil || n.Err() != nil {
		return false
	}
	for shard, target := range placement.Targets {
		if !slices.Contains(target, n.config.Name) {
			continue
		}
		replica := n.getReplicas()[statemachine.ShardID(shard)]
		if replica == nil {
			return false
		}
		status := replica.handle.GetStatus()
		isVoter := slices.ContainsFunc(status.Members, func(member multiraft.Member) bool {
			return member.ReplicaID == status.ReplicaID && !member.IsLearner
		})
		if !isVoter || status.IsRecovering || status.Leader.Name == "" {
			return false
		}
	}
	return true
}

// IsLeader reports whether the node currently serves shard.
func (n *Node) IsLeader(shard statemachine.ShardID) bool { return n.getLeadership(shard) != nil }

// buildRoute combines the placement, which may be stale or unknown, with the Raft configurations of the local replicas.
func (n *Node) buildRoute(shard statemachine.ShardID) *logproto.Route {
	route := &logproto.Route{ShardCount: int(n.shardCount.Load()), Leader: n.getRemoteLeader(shard)}
	placement := cmp.Or(n.placement.Load(), n.initialPlacement)
	for _, node := range placement.LogNodes {
		route.LogNodes = append(route.LogNodes, node.Address)
	}
	for _, node := range placement.GetTargetNodes(shard) {
		route.Replicas = append(route.Replicas, node.Address)
	}
	for replicaShard, replica := range n.getReplicas() {
		for _, member := range replica.handle.GetStatus().Members {
			if !slices.Contains(route.LogNodes, member.Address) {
				route.LogNodes = append(route.LogNodes, member.Address)
			}
			if replicaShard == shard && !slices.Contains(route.Replicas, member.Address) {
				route.Replicas = append(route.Replicas, member.Address)
			}
		}
	}
	if leadership := n.getLeadership(shard); leadership != nil {
		route.Stamp = leadership.getStamp()
	}
	return route
}
