package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/nerola/logvec/internal/backup"
	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/statemachine"
)

const (
	// mapRequestTimeout bounds what a system shard without a leader adds to `cluster accept-loss`.
	mapRequestTimeout = 2 * time.Second
	// unknownBootID stands for an earlier process, so that a founder creates its replica as unconfirmed.
	unknownBootID = 1
)

// diskSurvey is the evidence from which `cluster accept-loss` decides that a shard has no replica on any disk.
type diskSurvey struct {
	points rollback.Points
	// state is nil while the system shard has no leader.
	state *placement.State
	// disks has the answers by address, and silentAddresses the other log nodes.
	disks           map[string]multiraft.DiskContent
	silentAddresses []string
	// markers has the incarnation in the marker of each node, by name.
	markers map[string]raftgroup.Incarnation
}

// absentDisksByShard has the sorted names of the nodes whose absent disks may have a replica of each shard.
type absentDisksByShard map[statemachine.ShardID][]string

// surveyDisks asks the nodes at addresses, and all registered log nodes.
func surveyDisks(ctx context.Context, cluster backup.Cluster, addresses []string, points rollback.Points) (*diskSurvey, error) {
	s := &diskSurvey{points: points, disks: map[string]multiraft.DiskContent{}, markers: map[string]raftgroup.Incarnation{}}
	// The map must precede the disks: a shard has all its replicas before it loses its founders.
	mapContext, cancel := context.WithTimeout(ctx, mapRequestTimeout)
	defer cancel()
	if state, err := membership.NewClient(cluster.Log).FetchMap(mapContext); err == nil {
		s.state = &state
	}
	namesByAddress := s.indexNodeNames()
	addresses = sortDistinct(slices.AppendSeq(slices.Clone(addresses), maps.Keys(namesByAddress)))
	disks, callErrors := callLogNodes(ctx, cluster.Network, addresses, multiraft.FetchDiskContent)
	for index, address := range addresses {
		if callErrors[index] == nil {
			s.disks[address] = disks[index]
		} else {
			s.silentAddresses = append(s.silentAddresses, address)
		}
	}
	if len(s.listShardsWithoutReplicas()) == 0 {
		return s, nil
	}
	for _, name := range namesByAddress {
		var err error
		if s.markers[name], err = multiraft.ReadLatestIncarnation(ctx, cluster.Store, name); err != nil {
			return nil, fmt.Errorf("the marker of node=%q is unreadable, and a shard may have no replica; repeat the command: %w", name, err)
		}
	}
	return s, nil
}

// indexNodeNames returns the names of the recorded and the registered log nodes, by address.
func (s *diskSurvey) indexNodeNames() map[string]string {
	namesByAddress := map[string]string{}
	for _, point := range s.points {
		for _, member := range point.GetLastConfig().Members {
			namesByAddress[member.Address] = member.Name
		}
	}
	for _, node := range s.listRegisteredNodes() {
		namesByAddress[node.Address] = node.Name
	}
	return namesByAddress
}

func (s *diskSurvey) listRegisteredNodes() (nodes []raftgroup.Node) {
	if s.state == nil {
		return nil
	}
	for name, member := range s.state.Members {
		if member.Role == membership.RoleLog {
			nodes = append(nodes, raftgroup.Node{Name: name, Address: member.Address})
		}
	}
	return nodes
}

func (s *diskSurvey) listDesiredNodes(shard statemachine.ShardID) (nodes []raftgroup.Node) {
	if s.state == nil {
		return nil
	}
	for _, name := range s.state.Assignments[shard].Replicas {
		nodes = append(nodes, raftgroup.Node{Name: name, Address: s.state.Members[name].Address})
	}
	return nodes
}

// listRecordedMembers returns nil if a member has destroyed its replica, because the shard has then left that configuration.
func (s *diskSurvey) listRecordedMembers(shard statemachine.ShardID) []raftgroup.Member {
	members := s.points[shard].GetLastConfig().Members
	if slices.ContainsFunc(members, func(member raftgroup.Member) bool {
		destroyedID, exists := s.disks[member.Address].DestroyedReplicas[shard]
		return exists && destroyedID >= member.ReplicaID
	}) {
		return nil
	}
	return members
}

// listShardsWithoutReplicas omits a shard without recorded members that still has founders, because they create it.
func (s *diskSurvey) listShardsWithoutReplicas() []statemachine.ShardID {
	shards := map[statemachine.ShardID]bool{}
	for shard := range s.points {
		if len(s.listRecordedMembers(shard)) > 0 {
			shards[shard] = true
		}
	}
	if s.state != nil {
		for shard, assignment := range s.state.Assignments {
			if len(assignment.Founders) == 0 && len(assignment.Replicas) > 0 {
				shards[shard] = true
			}
		}
	}
	delete(shards, statemachine.SystemShard)
	for _, disk := range s.disks {
		for _, shard := range disk.Groups {
			delete(shards, shard)
		}
	}
	return slices.Collect(maps.Keys(shards))
}

// selectLostShards divides the shards without a replica into the lost ones, and those that an absent disk may have.
func (s *diskSurvey) selectLostShards() (lostShards membership.ShardFounders, withheldShards absentDisksByShard) {
	lostShards, withheldShards = membership.ShardFounders{}, absentDisksByShard{}
	for _, shard := range s.listShardsWithoutReplicas() {
		if names := s.listAbsentDisks(shard); len(names) > 0 {
			withheldShards[shard] = names
		} else {
			lostShards[shard] = s.selectFounders(shard)
		}
	}
	return lostShards, withheldShards
}

// listAbsentDisks names the nodes that may have a replica of shard on a disk that has not answered. A recorded member
// must run on its recorded disk. A desired replica may have been added since, and without a record any node may be a member.
func (s *diskSurvey) listAbsentDisks(shard statemachine.ShardID) (names []string) {
	namesByAddress := s.indexNodeNames()
	for _, address := range s.silentAddresses {
		names = append(names, cmp.Or(namesByAddress[address], address))
	}
	members, otherNodes := s.listRecordedMembers(shard), s.listDesiredNodes(shard)
	if len(members) == 0 {
		otherNodes = append(otherNodes, s.listRegisteredNodes()...)
	}
	for _, member := range members {
		marker := s.markers[member.Name]
		if !s.isRunningOn(member.Node, member.Incarnation) || marker > member.Incarnation && !s.isRunningOn(member.Node, marker) {
			names = append(names, member.Name)
		}
	}
	for _, node := range otherNodes {
		isRecorded := slices.ContainsFunc(members, func(member raftgroup.Member) bool { return member.Name == node.Name })
		if !isRecorded && !s.hasOnlyCurrentDisk(node) {
			names = append(names, node.Name)
		}
	}
	return sortDistinct(names)
}

// hasVoterMajority reports whether names include a majority of the recorded voters of shard.
func (s *diskSurvey) hasVoterMajority(shard statemachine.ShardID, names []string) bool {
	voterCount, namedVoterCount := 0, 0
	for _, member := range s.listRecordedMembers(shard) {
		if !member.IsLearner {
			voterCount++
			if slices.Contains(names, member.Name) {
				namedVoterCount++
			}
		}
	}
	return namedVoterCount > voterCount/2
}

// isRunningOn reports whether node has answered from the disk with incarnation. The first disks of all nodes have the same one.
func (s *diskSurvey) isRunningOn(node raftgroup.Node, incarnation raftgroup.Incarnation) bool {
	disk, hasAnswered := s.disks[node.Address]
	return hasAnswered && incarnation != 0 && incarnation.IsSameDisk(raftgroup.Incarnation(disk.Incarnation))
}

// hasOnlyCurrentDisk reports whether no other disk of node may have a replica. The disk's answer excludes the earlier
// ones, and the marker the later ones. A record of any shard reveals a marker that was rolled back.
func (s *diskSurvey) hasOnlyCurrentDisk(node raftgroup.Node) bool {
	for _, point := range s.points {
		for _, member := range point.GetLastConfig().Members {
			if member.Name == node.Name && member.Incarnation > s.markers[node.Name] && !s.isRunningOn(node, member.Incarnation) {
				return false
			}
		}
	}
	return s.disks[node.Address].HasReplacedEarlierDisks() && s.isRunningOn(node, s.markers[node.Name])
}

// selectFounders returns the recorded voters, or else the desired replicas.
func (s *diskSurvey) selectFounders(shard statemachine.ShardID) (founders []placement.Founder) {
	members := s.listRecordedMembers(shard)
	if len(members) == 0 {
		for _, node := range s.listDesiredNodes(shard) {
			members = append(members, raftgroup.Member{Node: node, Incarnation: raftgroup.Incarnation(s.disks[node.Address].Incarnation)})
		}
	}
	for _, member := range members {
		if !member.IsLearner {
			process := placement.Process{Incarnation: uint64(member.Incarnation), BootID: unknownBootID}
			founders = append(founders, placement.Founder{Name: member.Name, Address: member.Address, Process: process})
		}
	}
	return founders
}
