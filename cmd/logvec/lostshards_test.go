package main

import (
	"testing"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestShardIsLostOnlyIfAllItsDisksLackIt(t *testing.T) {
	newPoint := func(members ...raftgroup.Member) rollback.Point {
		return rollback.Point{Config: raftgroup.Config{Members: members}}
	}
	voter := raftgroup.Member{Node: raftgroup.Node{Address: "voter"}, Incarnation: 1}
	learner := raftgroup.Member{Node: raftgroup.Node{Address: "learner"}, Incarnation: 2, IsLearner: true}
	// The former disk has the incarnation of another node's disk.
	replaced := raftgroup.Member{Node: raftgroup.Node{Address: "replaced"}, Incarnation: 1}
	points := rollback.Points{0: newPoint(voter), 1: newPoint(voter), 2: newPoint(voter, learner), 3: newPoint(voter, replaced)}
	disks := []multiraft.DiskContent{{Incarnation: 1}, {Incarnation: 2, Groups: []statemachine.ShardID{1}}, {Incarnation: 4}}
	if lostShards := selectLostShards(points, []string{"voter", "learner", "replaced"}, disks); len(lostShards) != 1 || len(lostShards[2]) != 1 {
		t.Errorf("lost_shards=%v, expected shard 2 with one founder", lostShards)
	}
}

func TestUnrecordedShardIsLostOnlyWithoutAReplicaFoundersOrAReplacedDisk(t *testing.T) {
	addresses := []string{"former", "holder", "replaced"}
	disks := []multiraft.DiskContent{{Incarnation: 1}, {Incarnation: 1, Groups: []statemachine.ShardID{3}}, {Incarnation: 4}}
	state := placement.State{Members: map[string]placement.Member{}, Assignments: map[statemachine.ShardID]placement.Assignment{
		0: {Replicas: []string{"former"}},
		1: {Replicas: []string{"former"}},
		2: {Replicas: []string{"former"}, Founders: []placement.Founder{{Name: "former"}}},
		3: {Replicas: []string{"former"}},
		4: {Replicas: []string{"former", "replaced"}},
		5: {Replicas: []string{"former", "holder"}},
	}}
	for _, address := range addresses {
		state.Members[address] = placement.Member{Node: placement.Node{Name: address, Address: address}}
	}
	points := rollback.Points{1: {Config: raftgroup.Config{Members: []raftgroup.Member{{Node: raftgroup.Node{Address: "replaced"}, Incarnation: 1}}}}}
	if lostShards := selectUnrecordedLostShards(&state, points, addresses, disks); len(lostShards) != 1 || len(lostShards[5]) != 2 {
		t.Errorf("lost_shards=%v, expected shard 5 with two founders", lostShards)
	}
}
