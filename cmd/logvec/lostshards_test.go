package main

import (
	"testing"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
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
