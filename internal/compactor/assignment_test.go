package compactor

import (
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/placement/placementtest"
	"github.com/nerola/logvec/internal/placement/pool"
	"github.com/nerola/logvec/internal/state/shard/shardproto"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

const assignedShardCount = 60

// makeMap names each compactor of a cell after its machine.
func makeMap(machineCount, standaloneCount, poolCount int) *placement.Map {
	var nodes []placement.Node
	for index := range machineCount {
		machine := fmt.Sprint("machine-", index)
		nodes = append(nodes,
			placement.Node{Name: machine + "-log", Role: placement.RoleLog, Machine: machine, Zone: fmt.Sprint(index % 3)},
			placement.Node{Name: machine, Role: placement.RoleCompactor, Machine: machine})
	}
	for index := range standaloneCount + poolCount {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("compactor-", index), Role: placement.RoleCompactor, IsPool: index < poolCount})
	}
	return placementtest.NewMap(assignedShardCount, nodes...)
}

// listPrimaries returns the compactors that take a shard's due jobs: the ordinary ones, and those of large collections.
func listPrimaries(m *placement.Map, shardID statemachine.ShardID) (ordinary, large []*placement.Member) {
	for _, member := range m.Compactors {
		scope := assignScopes(member.Name, m)[shardID]
		if scope != nil && scope.Default == shardproto.Primary {
			ordinary = append(ordinary, member)
		}
		if scope != nil && scope.Large == shardproto.Primary && len(scope.LargeCollections) > 0 {
			large = append(large, member)
		}
	}
	return ordinary, large
}

func TestEveryJobHasACompactorInEveryDeployment(t *testing.T) {
	largeID := collection.ID{1}
	for _, counts := range [][3]int{{6, 0, 12}, {6, 0, 0}, {1, 0, 0}, {3, 2, 0}, {0, 1, 0}, {0, 12, 0}, {0, 2, 2}, {0, 0, 2}} {
		m := makeMap(counts[0], counts[1], counts[2])
		m.Collections = pool.Table{largeID: {Slices: []pool.Slice{{}}}}
		for shardID := statemachine.ShardID(1); shardID <= assignedShardCount; shardID++ {
			ordinary, large := listPrimaries(m, shardID)
			if len(ordinary) == 0 || counts[0] > 0 && (len(ordinary) > 1 || ordinary[0].Machine != m.Shards[shardID].Leader.Machine) {
				t.Fatalf("counts=%v shard=%d: compactors=%v, expected the leader's machine if there are cells", counts, shardID, ordinary)
			}
			isMisplaced := func(member *placement.Member) bool {
				return member.IsPool != (counts[2] > 0) || counts[0] > 1 && member == ordinary[0]
			}
			if (len(large) > 0) != (shardID == slottable.NewFoundingTable(assignedShardCount).FindOwner(largeID)) || slices.ContainsFunc(large, isMisplaced) {
				t.Fatalf("counts=%v shard=%d: compactors of the large collection=%v", counts, shardID, large)
			}
		}
		for _, member := range m.Compactors {
			if shardCount := len(assignScopes(member.Name, m)); len(m.Compactors) >= 6 && shardCount > assignedShardCount/2 {
				t.Errorf("counts=%v: compactor=%s asks %d of %d shards", counts, member.Name, shardCount, assignedShardCount)
			}
		}
	}
}

func TestLargeJobsAvoidTheMachinesThatServeTheCollection(t *testing.T) {
	var nodes []placement.Node
	for _, machine := range []string{"a", "b", "c", "d", "e"} {
		nodes = append(nodes,
			placement.Node{Name: machine + "-query", Role: placement.RoleQuery, Machine: machine, IsPool: true},
			placement.Node{Name: machine, Role: placement.RoleCompactor, Machine: machine, IsPool: true})
	}
	m, id := placementtest.NewMap(assignedShardCount, nodes...), collection.ID{1}
	for expected, assigned := range map[string][]pool.Slice{
		"ace": {{Owner: "b-query", Standby: "d-query"}},
		"de":  {{Owner: "a-query", Standby: "d-query"}, {Owner: "b-query"}, {Owner: "c-query"}, {Owner: "c-query"}},
	} {
		m.Collections = pool.Table{id: {Slices: assigned}}
		_, large := listPrimaries(m, slottable.NewFoundingTable(assignedShardCount).FindOwner(id))
		if !slices.EqualFunc(large, []byte(expected), func(member *placement.Member, name byte) bool { return member.Name == string(name) }) {
			t.Errorf("slices=%v: compactors=%v, expected %s", assigned, large, expected)
		}
	}
}

func TestUnlistedCompactorAsksEveryShardAfterATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := makeMap(3, 0, 0)
		getScopes := FollowMap("unlisted", assignedShardCount, func() *placement.Map { return m })
		earlyCount := len(getScopes())
		if time.Sleep(unlistedTimeout); earlyCount != 0 || len(getScopes()) != assignedShardCount {
			t.Errorf("shard_count=%d and then %d, expected 0 and %d", earlyCount, len(getScopes()), assignedShardCount)
		}
	})
}

func TestIdlePoolCompactorsEachTakeOneOverdueMerge(t *testing.T) {
	m, id := makeMap(3, 0, 9), collection.ID{1}
	m.Collections = pool.Table{id: {Slices: []pool.Slice{{}}}}
	counts := map[shardproto.Responsibility]int{}
	for _, member := range m.Compactors {
		if scope := assignScopes(member.Name, m)[m.SelectShard(id)]; member.IsPool && scope != nil {
			counts[scope.Large]++
			var merging Compactor
			if merging.largeMergeCount.Store(1); merging.hasReachedMergeShare(scope.Large) != (scope.Large == shardproto.Secondary) {
				t.Errorf("responsibility=%v: expected only a secondary to stop after one merge", scope.Large)
			}
		}
	}
	if counts[shardproto.Primary] != 4 || counts[shardproto.Secondary] != 5 {
		t.Errorf("counts=%v, expected 4 primaries and 5 secondaries", counts)
	}
}
