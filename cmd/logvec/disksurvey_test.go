package main

import (
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/log/multiraft"
	"github.com/nerola/logvec/internal/log/raftgroup"
	"github.com/nerola/logvec/internal/log/rollback"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/statemachine"
)

const firstDisk, laterDisk, raisedFirstDisk = 1 << 32, 2<<32 | 7, 3 << 32

// newSurvey has the nodes a, b and c on first disks without replicas. Shard 1 is placed on a and b, and has no record.
func newSurvey() *diskSurvey {
	s := &diskSurvey{
		points: rollback.Points{}, disks: map[string]multiraft.DiskContent{}, markers: map[string]raftgroup.Incarnation{},
		state: &placement.State{Members: map[string]placement.Member{}, Assignments: map[statemachine.ShardID]placement.Assignment{
			0: {Replicas: []string{"a"}}, 1: {Replicas: []string{"a", "b"}},
		}},
	}
	for _, name := range []string{"a", "b", "c"} {
		s.state.Members[name] = placement.Member{Node: placement.Node{Name: name, Role: placement.RoleLog, Address: name}}
		s.disks[name], s.markers[name] = multiraft.DiskContent{Incarnation: firstDisk}, firstDisk
	}
	return s
}

func newMember(name string, incarnation raftgroup.Incarnation) raftgroup.Member {
	return raftgroup.Member{Node: raftgroup.Node{Name: name, Address: name}, ReplicaID: 2, Incarnation: incarnation}
}

func TestShardIsLostOnlyIfNoDiskMayHaveAReplica(t *testing.T) {
	type change = func(*diskSurvey)
	setDisk := func(name string, disk multiraft.DiskContent, marker raftgroup.Incarnation) change {
		return func(s *diskSurvey) { s.disks[name], s.markers[name] = disk, marker }
	}
	setRecord := func(shard statemachine.ShardID, members ...raftgroup.Member) change {
		return func(s *diskSurvey) { s.points[shard] = rollback.Point{Config: raftgroup.Config{Members: members}} }
	}
	emptyDisk := func(name string) change {
		return setDisk(name, multiraft.DiskContent{Incarnation: laterDisk}, laterDisk)
	}
	destroyReplica := func(id uint64) change {
		return setDisk("c", multiraft.DiskContent{Incarnation: firstDisk, DestroyedReplicas: map[statemachine.ShardID]uint64{1: id}}, firstDisk)
	}
	setFounders := func(s *diskSurvey) {
		s.state.Assignments[1] = placement.Assignment{Replicas: []string{"a"}, Founders: []placement.Founder{{Name: "a"}}}
	}
	stopNode := func(s *diskSurvey) { delete(s.disks, "c"); s.silentAddresses = []string{"c"} }
	removeMap := func(s *diskSurvey) { s.state = nil }
	holdReplica := setDisk("c", multiraft.DiskContent{Incarnation: firstDisk, Groups: []statemachine.ShardID{1}}, firstDisk)
	holdOtherReplica := setDisk("a", multiraft.DiskContent{Incarnation: firstDisk, Groups: []statemachine.ShardID{2}}, firstDisk)
	returnToFirstDisk := setDisk("a", multiraft.DiskContent{Incarnation: firstDisk, HasRejoined: true}, laterDisk)
	removeMarker := setDisk("a", multiraft.DiskContent{Incarnation: firstDisk}, 0)
	learner := newMember("b", firstDisk)
	learner.IsLearner = true
	recordA, recordC := setRecord(1, newMember("a", firstDisk), learner), setRecord(1, newMember("c", firstDisk))
	recordAB := setRecord(1, newMember("a", firstDisk), newMember("b", firstDisk))
	a, b, ab, c := []string{"a"}, []string{"b"}, []string{"a", "b"}, []string{"c"}
	for name, test := range map[string]struct {
		changes                               []change
		expectedFounders, expectedAbsentDisks []string
	}{
		"unrecorded, first disks":          {nil, ab, nil},
		"unrecorded, founders":             {[]change{setFounders}, nil, nil},
		"unrecorded, replica":              {[]change{holdReplica}, nil, nil},
		"unrecorded, other replica":        {[]change{holdOtherReplica}, ab, nil},
		"unrecorded, silent node":          {[]change{stopNode}, nil, c},
		"unrecorded, emptied disk":         {[]change{emptyDisk("a")}, nil, a},
		"unrecorded, other emptied disk":   {[]change{emptyDisk("c")}, nil, c},
		"unrecorded, emptied and recorded": {[]change{emptyDisk("a"), setRecord(0, newMember("a", laterDisk))}, nil, a},
		"unrecorded, rejoined later disk":  {[]change{setDisk("a", multiraft.DiskContent{Incarnation: laterDisk, HasRejoined: true}, laterDisk)}, ab, nil},
		"unrecorded, raised first disk":    {[]change{setDisk("a", multiraft.DiskContent{Incarnation: raisedFirstDisk}, raisedFirstDisk)}, nil, a},
		"unrecorded, absent later disk":    {[]change{returnToFirstDisk}, nil, a},
		"unrecorded, no marker":            {[]change{removeMarker}, nil, a},
		"unrecorded, rolled-back marker":   {[]change{setRecord(0, newMember("a", laterDisk))}, nil, a},
		"recorded, first disks":            {[]change{recordA}, a, nil},
		"recorded, no map":                 {[]change{recordA, removeMap}, a, nil},
		"recorded, no marker":              {[]change{recordA, removeMarker}, a, nil},
		"recorded, replica":                {[]change{recordA, holdReplica}, nil, nil},
		"recorded, other replica":          {[]change{recordA, holdOtherReplica}, a, nil},
		"recorded, emptied second disk":    {[]change{recordAB, emptyDisk("b")}, nil, b},
		"recorded, silent node":            {[]change{recordA, stopNode}, nil, c},
		"recorded, emptied disk":           {[]change{recordA, emptyDisk("a")}, nil, a},
		"recorded, other emptied disk":     {[]change{recordA, emptyDisk("c")}, a, nil},
		"recorded, later disk":             {[]change{setRecord(1, newMember("a", laterDisk)), emptyDisk("a")}, a, nil},
		"recorded, absent later disk":      {[]change{recordA, returnToFirstDisk}, nil, a},
		"recorded, emptied desired disk":   {[]change{recordC, emptyDisk("a")}, nil, a},
		"recorded, destroyed predecessor":  {[]change{recordC, destroyReplica(1)}, c, nil},
		"moved, first disks":               {[]change{recordC, destroyReplica(2)}, ab, nil},
		"moved, no map":                    {[]change{recordC, destroyReplica(2), removeMap}, nil, nil},
	} {
		t.Run(name, func(t *testing.T) {
			survey := newSurvey()
			for _, applyChange := range test.changes {
				applyChange(survey)
			}
			lostShards, withheldShards := survey.selectLostShards()
			var founders []string
			for _, founder := range lostShards[1] {
				founders = append(founders, founder.Name)
			}
			if !slices.Equal(founders, test.expectedFounders) || !slices.Equal(withheldShards[1], test.expectedAbsentDisks) || lostShards[0] != nil {
				t.Errorf("lost_shards=%v withheld_shards=%v, expected only shard 1 with founders=%q absent_disks=%q",
					lostShards, withheldShards, test.expectedFounders, test.expectedAbsentDisks)
			}
		})
	}
}

func TestVoterMajorityOmitsLearnersAndOtherNodes(t *testing.T) {
	survey, learner := newSurvey(), newMember("learner", firstDisk)
	learner.IsLearner = true
	members := []raftgroup.Member{newMember("a", firstDisk), newMember("b", firstDisk), newMember("c", firstDisk), learner}
	survey.points[1] = rollback.Point{Config: raftgroup.Config{Members: members}}
	if names := []string{"a", "learner", "other"}; survey.hasVoterMajority(1, names) {
		t.Errorf("names=%q have a majority, expected a minority", names)
	}
	if names := []string{"b", "c"}; !survey.hasVoterMajority(1, names) {
		t.Errorf("names=%q have a minority, expected a majority", names)
	}
}
