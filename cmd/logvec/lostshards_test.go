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
	voter, learner, replaced := raftgroup.Member{Incarnation: 1}, raftgroup.Member{Incarnation: 2, IsLearner: true}, raftgroup.Member{Incarnation: 3}
	points := rollback.Points{0: newPoint(voter), 1: newPoint(voter), 2: newPoint(voter, learner), 3: newPoint(voter, replaced)}
	disks := []multiraft.DiskContent{{Incarnation: 1}, {Incarnation: 2, Groups: []statemachine.ShardID{1}}, {Incarnation: 4}}
	if lostShards := selectLostShards(points, disks); len(lostShards) != 1 || len(lostShards[2]) != 1 {
		t.Errorf("lost_shards=%v, expected shard 2 with one founder", lostShards)
	}
}
