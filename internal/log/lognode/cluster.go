package lognode

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/logproto"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/statemachine"
)

func (n *Node) newMembershipService() statemachine.Service {
	c := &n.config
	return membership.NewService(membership.ServiceConfig{
		InitialCluster: c.InitialCluster, ReplacementDelay: c.ReplacementDelay, FinalizationDelay: c.FinalizationDelay,
		Build: c.Build, Logger: c.Logger, RunResharding: c.RunResharding,
		RetireNode: func(ctx context.Context, name string) error { return multiraft.RetireNode(ctx, c.ObjectStore, name) },
		IsRestored: func() bool {
			system := n.getReplicas()[statemachine.SystemShard]
			return system != nil && system.restoreID != 0
		},
	})
}

// runMembership connects the node's own client, and keeps the node registered until it closes.
func (n *Node) runMembership() {
	client, err := logclient.Connect(n.ctx, logclient.Config{
		Seeds: n.config.Seeds, Network: n.config.Network, Logger: n.config.Logger, OnBelowFloor: n.setFailure,
	})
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
		Node:  membership.Node{Name: n.config.Name, Role: membership.RoleLog, Address: n.config.Address, Zone: n.config.Zone, Machine: n.config.Machine},
		Build: n.config.Build, Client: client, Logger: n.config.Logger, ReportRequests: n.reportRequests,
		GetStatistics: n.collectStatistics, GetLogReport: n.collectLogReport, OnMap: n.applyMap, OnRefused: n.setFailure,
	})
	n.member.Store(member)
	n.goroutines.Go(n.runShardCreation)
	// HasRecovered must not depend on the time of the first probe.
	for awaitedShards := map[statemachine.ShardID]bool{}; clock.SleepFor(n.ctx, membership.HeartbeatInterval); {
		if !n.HasRecovered() {
			n.checkOtherShards(awaitedShards)
		}
		n.announceToSilentNodes()
		n.restoreLostVersions()
	}
	// The client closes first, because that is what interrupts an ambiguous proposal.
	client.Close()
	member.Close()
	n.handovers.WaitForWarmUps()
}

// shutdownAnnouncementTimeout exceeds an election of the system shard.
const shutdownAnnouncementTimeout = time.Second

func (n *Node) announceShutdown(ctx context.Context) {
	member := n.member.Load()
	if member == nil || errors.Is(ctx.Err(), context.Canceled) || !member.HasRecentHeartbeat() {
		return
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), shutdownAnnouncementTimeout)
	defer cancel()
	if err := member.AnnounceShutdown(ctx); err != nil {
		n.config.Logger.Info("the system shard did not receive the announcement of the shutdown", "error", err)
	}
}

func listDesiredNodes(current *placement.Map) map[statemachine.ShardID][]multiraft.Node {
	groups := map[statemachine.ShardID][]multiraft.Node{}
	for shard := range statemachine.ShardID(len(current.Shards)) {
		if replicas := current.Shards[shard].Replicas; len(replicas) > 0 {
			groups[shard] = convertMembers(replicas)
		}
	}
	return groups
}

func convertMembers(members []*placement.Member) (nodes []multiraft.Node) {
	for _, member := range members {
		nodes = append(nodes, multiraft.Node{Name: member.Name, Address: member.Address})
	}
	return nodes
}

func (n *Node) applyMap(current *placement.Map) {
	if n.recordShardCount(current.GetFoundingShardCount()) != nil {
		return
	}
	n.handovers.ApplyMap(n.ctx, current)
	n.currentMap.Store(current)
}

// loadInitialKeys stores the shard count with each initial replica, so that later starts do not depend on its default.
func (n *Node) loadInitialKeys(ctx context.Context, shard statemachine.ShardID, writer statemachine.ChangeWriter) error {
	writer.SetKey([]byte(HeaderKey), appendShardHeader(nil, shardHeader{shardCount: n.config.InitialCluster.ShardCount}))
	if n.config.LoadInitialKeys == nil {
		return nil
	}
	return n.config.LoadInitialKeys(ctx, shard, writer)
}

// IsReady reports whether the node is registered and is a recovered voter, with a known leader, of every shard placed on it.
// A shard that is placed elsewhere may still need the node's vote, so that replica must have recovered too, or have been replaced.
func (n *Node) IsReady() bool {
	current, bootID, replicas := n.currentMap.Load(), n.host.GetBootID(), n.host.GetReplicas()
	isRecovering := func(replica *multiraft.Replica) bool { return replica.GetStatus().IsRecovering }
	if current == nil || n.Err() != nil || slices.ContainsFunc(replicas, isRecovering) {
		return false
	}
	if n.readyBootID.Load() != bootID && n.mayHaveLostMovingReplicas(replicas) && !n.isPlacementComplete.Load() {
		return false
	}
	for shard, assignment := range current.Assignments {
		isExempt := !slices.Contains(assignment.Replicas, n.config.Name) && (n.readyBootID.Load() == bootID || n.replicatedBootID.Load() == bootID)
		if !isExempt && !n.isRecoveredVoter(shard) {
			return false
		}
	}
	n.readyBootID.Store(bootID)
	n.host.FinishRejoin(bootID)
	return true
}

func (n *Node) isRecoveredVoter(shard statemachine.ShardID) bool {
	replica := n.getReplicas()[shard]
	if replica == nil {
		return false
	}
	status := replica.handle.GetStatus()
	isVoter := slices.ContainsFunc(status.Members, func(member multiraft.Member) bool {
		return member.ReplicaID == status.ReplicaID && !member.IsLearner
	})
	return isVoter && !status.IsRecovering && status.Leader.Name != ""
}

// checkOtherShards uses the leaders' reports, because the placement omits a replica that was moving away when its disk was lost.
// It updates awaitedShards, so that an election does not end the wait for a shard.
func (n *Node) checkOtherShards(awaitedShards map[statemachine.ShardID]bool) {
	bootID, mayHaveLostDisk := n.host.GetBootID(), n.host.MayHaveLostDisk()
	status, err := membership.NewClient(n.client).GetStatus(n.ctx)
	n.isPlacementComplete.Store(err == nil && status.IsReplicatedWithout(n.config.Name))
	if err != nil {
		n.replicatedBootID.Store(0)
		return
	}
	for _, shard := range status.Shards {
		mayHaveLostVoter := mayHaveLostDisk || awaitedShards[shard.Shard] || n.mayHaveLostVoter(shard)
		isAwaited := !n.isRecoveredVoter(shard.Shard) && status.MayLackReplica(shard, n.config.Name, mayHaveLostVoter)
		if awaitedShards[shard.Shard] = isAwaited; isAwaited {
			bootID = 0
		}
	}
	n.replicatedBootID.Store(bootID)
}

// mayHaveLostMovingReplicas is true for a draining or replaced node with an empty disk. Its former shards lack a
// replica until they have moved. replicas, the host's list, is also empty until all stored replicas have started.
func (n *Node) mayHaveLostMovingReplicas(replicas []*multiraft.Replica) bool {
	return len(replicas) == 0 && n.getMap().Members[n.config.Name].Cell == placement.NoCell
}

// HasRecovered reports whether IsReady has been true since the node opened its state, and no replica has left Raft since.
// Unlike IsReady, it stays true during an election and while the node receives further replicas.
func (n *Node) HasRecovered() bool {
	if n.readyBootID.Load() != n.host.GetBootID() {
		return n.IsReady()
	}
	return n.Err() == nil && !slices.ContainsFunc(n.host.GetReplicas(), func(replica *multiraft.Replica) bool {
		status := replica.GetStatus()
		// A replica from a snapshot has no members before its first status.
		return status.IsRecovering && len(status.Members) > 0
	})
}

// ListSystemReplicas returns the addresses of the system shard's voters, by node name. Without a local replica it
// uses the placement, which may be stale or unknown.
func (n *Node) ListSystemReplicas() map[string]string {
	addresses := map[string]string{}
	if replica := n.getReplicas()[statemachine.SystemShard]; replica != nil {
		for _, member := range replica.handle.GetStatus().Members {
			if !member.IsLearner {
				addresses[member.Name] = member.Address
			}
		}
		return addresses
	}
	current := n.getMap()
	for _, name := range current.Assignments[statemachine.SystemShard].Replicas {
		addresses[name] = current.Members[name].Address
	}
	return addresses
}

// IsLeader reports whether the node currently serves shard.
func (n *Node) IsLeader(shard statemachine.ShardID) bool { return n.getLeadership(shard) != nil }

// GetLaggingVoters is multiraft.Replica.GetLaggingVoters if the node leads shard, and otherwise nil.
func (n *Node) GetLaggingVoters(shard statemachine.ShardID) []string {
	if leadership := n.getLeadership(shard); leadership != nil {
		return leadership.replica.handle.GetLaggingVoters()
	}
	return nil
}

func (n *Node) getMap() *placement.Map { return cmp.Or(n.currentMap.Load(), n.initialMap) }

// buildRoute combines the placement, which may be stale or unknown, with the Raft configurations of the local replicas.
func (n *Node) buildRoute(shard statemachine.ShardID, receipt logproto.Receipt) *logproto.Route {
	leader := n.getRemoteLeader(shard)
	route := &logproto.Route{ShardCount: int(n.shardCount.Load()), Leader: leader.Address}
	route.RelayedBytes = n.relayReadTransport.GetLargeReplyBytes(rpc.FormatTarget(leader.Name, leader.Address))
	current := n.getMap()
	for _, node := range current.LogNodes {
		route.LogNodes = append(route.LogNodes, node.Address)
	}
	for _, name := range current.Assignments[shard].Replicas {
		route.Replicas = append(route.Replicas, current.Members[name].Address)
	}
	n.addAnnouncedReplicas(shard, route)
	for _, address := range n.listMemberAddresses() {
		if !slices.Contains(route.LogNodes, address) {
			route.LogNodes = append(route.LogNodes, address)
		}
	}
	if replica := n.getReplicas()[shard]; replica != nil {
		for _, member := range replica.handle.GetStatus().Members {
			if !slices.Contains(route.Replicas, member.Address) {
				route.Replicas = append(route.Replicas, member.Address)
			}
		}
	}
	if replica := n.getReplicas()[shard]; replica != nil {
		// The check follows both loads, so it covers the start of their term.
		leadership, status := n.getLeadership(shard), replica.handle.GetStatus()
		if replica.handle.CheckReceipt(rollback.Receipt(receipt)) && leadership != nil && status.IsLeader && status.Term == leadership.term {
			route.Stamp, route.Receipt = leadership.getStamp(), leadership.createReceipt(status.AppliedIndex)
		}
	}
	return route
}

// memberAddressesLifetime limits how often probes visit every local replica, which is quadratic in the shard count.
const memberAddressesLifetime = 25 * time.Millisecond

type memberAddresses struct {
	addresses  []string
	createTime time.Time
}

// listMemberAddresses returns the distinct addresses in the Raft configurations of the local replicas. The result is immutable.
func (n *Node) listMemberAddresses() (addresses []string) {
	if cached := n.memberAddresses.Load(); cached != nil && time.Since(cached.createTime) < memberAddressesLifetime {
		return cached.addresses
	}
	for _, replica := range n.getReplicas() {
		for _, member := range replica.handle.GetStatus().Members {
			if !slices.Contains(addresses, member.Address) {
				addresses = append(addresses, member.Address)
			}
		}
	}
	n.memberAddresses.Store(&memberAddresses{addresses: addresses, createTime: time.Now()})
	return addresses
}
