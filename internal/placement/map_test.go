package placement_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/placementtest"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func describeMachines(machineCount int) (nodes []placement.Node) {
	for index := range machineCount {
		for _, role := range []placement.Role{placement.RoleLog, placement.RoleQuery, placement.RoleCompactor} {
			nodes = append(nodes, placement.Node{Name: fmt.Sprint(role, "-", index), Role: role, Machine: fmt.Sprint("machine-", index)})
		}
	}
	return nodes
}

func createStandaloneMap(shardCount, nodeCount int) *placement.Map {
	nodes := []placement.Node{{Name: "pool", Role: placement.RoleQuery, IsPool: true}}
	for index := range nodeCount {
		nodes = append(nodes, placementtest.DescribeQueryNodes(fmt.Sprint("query-", index))...)
	}
	return placementtest.NewMap(shardCount, nodes...)
}

// electLastReplica returns the state after an unplanned election in shard 1.
func electLastReplica(current *placement.Map) placement.State {
	state, assignment := current.State, current.Assignments[1]
	assignment.Leader = assignment.Replicas[2]
	state.Version, state.Assignments = state.Version+1, maps.Clone(state.Assignments)
	state.Assignments[1] = assignment
	return state
}

func TestOwnersFollowTheLeaderAndTheReplicas(t *testing.T) {
	current := placementtest.NewMap(60, describeMachines(6)...)
	checkOwners := func(owners []*placement.Member, expected ...*placement.Member) {
		t.Helper()
		if !slices.EqualFunc(owners, expected, func(owner, replica *placement.Member) bool {
			return owner.Role == placement.RoleQuery && owner.Machine == replica.Machine
		}) {
			t.Fatalf("owners=%v are not the query nodes beside %v", owners, expected)
		}
	}
	for range 1000 {
		hash := rand.Uint64()
		checkOwners(current.GetRange(hash).Owners, current.Shards[statemachine.SelectShard(hash, 60)].Replicas...)
	}
	state, replicas := electLastReplica(current), current.Shards[1].Replicas
	checkOwners(placement.NewMap(state, current).Ranges[0].Owners, replicas[2], replicas[0], replicas[1])
	state.Members = maps.Clone(state.Members)
	delete(state.Members, current.Ranges[0].Owners[2].Name)
	checkOwners(placement.NewMap(state, current).Ranges[0].Owners, replicas[0], replicas[1])
}

func TestJoiningStandaloneNodeTakesAnEvenShareAndNothingElseMoves(t *testing.T) {
	for _, test := range []struct{ shardCount, nodeCount int }{{1, 2}, {3, 10}, {30, 3}, {1024, 10}} {
		before, after := createStandaloneMap(test.shardCount, test.nodeCount-1), createStandaloneMap(test.shardCount, test.nodeCount)
		rangeCounts := map[string]int{}
		for index, assigned := range after.Ranges {
			owner, previousOwner := assigned.Owners[0].Name, before.Ranges[index].Owners[0].Name
			if rangeCounts[owner]++; owner != previousOwner && (before.Members[owner].Name != "" || assigned.Owners[1].Name != previousOwner) {
				t.Fatalf("%+v: range=%d moved from %s to %s, with standby %s", test, index, previousOwner, owner, assigned.Owners[1].Name)
			}
		}
		for name, count := range rangeCounts {
			if percent := 100 * count * test.nodeCount / len(after.Ranges); percent < 90 || percent > 110 {
				t.Errorf("%+v: %s has %d%% of an even share", test, name, percent)
			}
		}
	}
}

func TestDeltaOfAnElectionIsSmallInALargeCluster(t *testing.T) {
	current := placementtest.NewMap(1024, describeMachines(1000)...)
	next := electLastReplica(current)
	next.Members = maps.Clone(next.Members)
	delete(next.Members, "query-7")
	encoded := wire.Marshal(current.ComputeDelta(&next))
	var delta placement.Delta
	if err := wire.Unmarshal(encoded, &delta); err != nil || len(encoded) > 200 {
		t.Fatalf("delta has %d bytes; error=%v", len(encoded), err)
	}
	if !reflect.DeepEqual(current.ApplyDelta(&delta), next) {
		t.Error("the delta does not reproduce the state")
	}
}

func BenchmarkApplyElection(b *testing.B) {
	for _, machineCount := range []int{18, 1000} {
		b.Run(fmt.Sprint("machines=", machineCount), func(b *testing.B) {
			current := placementtest.NewMap(min(10*machineCount, 1024), describeMachines(machineCount)...)
			delta := current.ComputeDelta(new(electLastReplica(current)))
			for b.Loop() {
				placement.NewMap(current.ApplyDelta(&delta), current)
			}
		})
	}
}
