package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/slottable"
)

// grownCluster is the system shard of a cluster that was founded on three servers. Its shards do at once what is planned.
type grownCluster struct {
	*machine
	t   testing.TB
	now statemachine.Time
	// laggingNode creates no replica of an added shard.
	laggingNode string
}

func newGrownCluster(t testing.TB, serverCount int) *grownCluster {
	nodes := createLogNodes(serverCount, 3)
	initial, err := InitialCluster{LogNodes: nodes[:3]}.ApplyDefaults()
	if err != nil {
		t.Fatal(err)
	}
	c := &grownCluster{machine: newMachine(time.Hour), t: t}
	c.applyCommand(commandCreate, createCommand{ReplicationFactor: 3, Placement: *initial.computePlacement()})
	c.runSeconds(1)
	for _, node := range nodes {
		for suffix, role := range map[string]Role{"": RoleLog, "-query": RoleQuery, "-compactor": RoleCompactor} {
			c.state.storeNode(Node{Name: node.Name + suffix, Role: role, Address: node.Address, Zone: node.Zone, Machine: node.Name}, StateActive)
		}
	}
	return c
}

func (c *grownCluster) applyCommand(kind statemachine.Kind, command any) {
	if _, err := c.Apply(&statemachine.Command{Kind: kind, Body: wire.Marshal(command), Time: c.now}); err != nil {
		c.t.Fatal(err)
	}
}

func (c *grownCluster) readBody(kind statemachine.Kind, body []byte) []byte {
	reply, err := c.Read(&statemachine.Query{Kind: kind, Body: body, Time: c.now, Version: version.Binary})
	if err != nil {
		c.t.Fatal(err)
	}
	return reply.Body
}

func (c *grownCluster) encodeHeartbeats() (bodies [][]byte) {
	reports, addedShards := map[string][]ShardReport{}, map[string][]statemachine.ShardID{}
	for shard, target := range c.state.Targets {
		report := ShardReport{Shard: statemachine.ShardID(shard), Term: 1, Voters: target, RequestRate: new(500.0), Version: version.Binary}
		reports[target[0]] = append(reports[target[0]], report)
		for _, name := range target {
			if shard > c.state.getFoundingShardCount() && name != c.laggingNode {
				addedShards[name] = append(addedShards[name], report.Shard)
			}
		}
	}
	for name, registered := range c.state.Nodes {
		report := LogReport{Shards: reports[name], AddedShards: addedShards[name], Process: placement.Process{Incarnation: 1}}
		bodies = append(bodies, wire.Marshal(heartbeat{Node: registered.Node, Build: version.GetBuild(), LogReport: report}))
	}
	return bodies
}

// runSecond does the leader's work of one second.
func (c *grownCluster) runSecond(heartbeats [][]byte) {
	for _, body := range heartbeats {
		c.readBody(readHeartbeat, body)
	}
	for range time.Second / planInterval {
		c.now += statemachine.Time(planInterval)
		if body := c.readBody(readPlan, wire.Marshal(1)); body != nil {
			c.applyCommand(commandApplyPlan, cbor.RawMessage(body))
		}
	}
	var growth Growth
	if err := wire.Unmarshal(c.readBody(readGrowth, wire.Marshal(0)), &growth); err != nil {
		c.t.Fatal(err)
	}
	if growth.DueTarget != nil {
		c.applyCommand(commandSetShardTarget, targetCommand{Target: *growth.DueTarget})
	}
	if growth.DueChange != nil {
		c.applyCommand(commandAddShards, growth.DueChange)
	}
}

func (c *grownCluster) runSeconds(secondCount int) {
	for range secondCount {
		c.runSecond(c.encodeHeartbeats())
	}
}

func TestShardTargetFollowsJoinsAndDrainsUnlessItIsManual(t *testing.T) {
	c := newGrownCluster(t, 24)
	requireTarget := func(secondCount, expectedCount int) {
		t.Helper()
		if c.runSeconds(secondCount); c.state.Growth.Target.ShardCount != expectedCount || len(c.state.Targets) <= expectedCount {
			t.Fatalf("target=%+v with %d shards, expected shard_count=%d", c.state.Growth.Target, len(c.state.Targets)-1, expectedCount)
		}
	}
	setStates := func(state NodeState, nodes []Node) {
		for _, node := range nodes {
			c.state.storeNode(node, state)
		}
	}
	requireTarget(25, 30)
	requireTarget(15, 96)
	for shard, target := range c.state.Targets[31:] {
		zones := map[string]bool{}
		for _, name := range target {
			zones[c.state.Nodes[name].Node.Zone] = true
		}
		if len(zones) != 3 || len(c.state.Growth.Founders) > 0 {
			t.Fatalf("shard=%d has replicas=%v; founders=%v", 31+shard, target, c.state.Growth.Founders)
		}
	}
	nodes := c.state.listNodes(RoleLog)
	setStates(StateDead, nodes[12:])
	requireTarget(35, 96)
	setStates(StateDraining, nodes[12:])
	requireTarget(35, 48)
	c.applyCommand(commandSetShardTarget, targetCommand{Target: ShardTarget{ShardCount: 100, IsManual: true}})
	setStates(StateDraining, nodes[6:])
	requireTarget(35, 100)
	c.applyCommand(commandSetShardTarget, targetCommand{})
	requireTarget(60, 30)
	leaderCounts := map[string]int{}
	for _, target := range c.state.Targets[1:31] {
		leaderCounts[target[0]]++
	}
	if counts := slices.Collect(maps.Values(leaderCounts)); len(counts) != 6 || slices.Max(counts) > 6 {
		t.Errorf("leader_counts=%v of the shards with slots, expected about 5 on each of 6 nodes", leaderCounts)
	}
}

func TestNewShardIsNotReadyUntilEachVoterHasAReplica(t *testing.T) {
	c := newGrownCluster(t, 3)
	c.applyCommand(commandSetShardTarget, targetCommand{Target: ShardTarget{ShardCount: 31, IsManual: true}})
	for _, c.laggingNode = range []string{c.state.Targets[1][0], ""} {
		c.runSeconds(10)
		growth := c.buildGrowthLocked(0, &statemachine.Query{Time: c.now, Version: version.Binary})
		if expected := c.laggingNode == ""; growth.IsShardReady[31] != expected || (c.state.Growth.Founders[31] == nil) != expected {
			t.Errorf("lagging_node=%q: is_ready=%v with founders=%v", c.laggingNode, growth.IsShardReady[31], c.state.Growth.Founders)
		}
	}
}

func TestMapUpdateRateFallsWithTheShardCount(t *testing.T) {
	const changeCount, changeInterval = 50, 41 * time.Millisecond
	for shardCount, expectedCount := range map[int]int{30: changeCount, 1000: 22, 4000: 7} {
		synctest.Test(t, func(t *testing.T) {
			c := newGrownCluster(t, 3)
			added := slices.Repeat([]placement.Assignment{{Replicas: c.state.Targets[1]}}, shardCount-30)
			c.applyCommand(commandAddShards, ShardChange{FirstShard: 31, Added: added})
			go func() {
				for range changeCount - 1 {
					time.Sleep(changeInterval)
					c.applyCommand(commandRecordSlots, slottable.Table{})
				}
			}()
			var update mapUpdate
			updateCount := 0
			for wire.Unmarshal(c.waitForUpdate(t.Context(), mapRequest{Checksum: update.Checksum}), &update) == nil {
				updateCount++
			}
			if updateCount != expectedCount || update.Delta.Version != c.state.MapVersion {
				t.Errorf("shard_count=%d: update_count=%d version=%d, expected %d and %d",
					shardCount, updateCount, update.Delta.Version, expectedCount, c.state.MapVersion)
			}
		})
	}
}

func TestLostShardsAreAddedAgainWithoutReplacingOneThatExists(t *testing.T) {
	c := newGrownCluster(t, 3)
	c.runSeconds(1)
	voters := c.state.Targets[1]
	survivor := heartbeat{Node: c.state.Nodes[voters[0]].Node, Build: version.GetBuild(), LogReport: LogReport{
		Process: placement.Process{Incarnation: 1}, AddedShards: []statemachine.ShardID{32},
		Shards: []ShardReport{{Shard: 32, Term: 1, Voters: voters}},
	}}
	c.readBody(readHeartbeat, wire.Marshal(survivor))
	for range 3 {
		growth := c.buildGrowthLocked(33, &statemachine.Query{Time: c.now, Version: version.Binary})
		c.applyCommand(commandAddShards, growth.DueChange)
	}
	if founders := c.state.Growth.Founders; len(c.state.Targets) != 34 || founders[31] == nil || founders[32] != nil || founders[33] == nil {
		t.Errorf("shard_count=%d with founders=%v, expected 33, and new shards 31 and 33", len(c.state.Targets)-1, founders)
	}
}

func TestShardIsCreatedAtMostOncePerHistory(t *testing.T) {
	c := newGrownCluster(t, 3)
	c.applyCommand(commandAddShards, ShardChange{FirstShard: 31, History: 1, Added: []placement.Assignment{{Replicas: c.state.Targets[1]}}})
	founders := []placement.Founder{{Name: c.state.Targets[1][0]}}
	for _, expected := range [][]statemachine.ShardID{{30}, nil} {
		c.applyCommand(commandAddShards, ShardChange{FirstShard: 32, Founded: []statemachine.ShardID{30, 31}})
		c.applyCommand(commandRecreateShards, recreationCommand{History: 1, Founders: ShardFounders{0: founders, 30: founders, 31: founders, 32: founders}})
		if created := slices.Collect(maps.Keys(c.state.Growth.Founders)); !slices.Equal(created, expected) {
			t.Errorf("created_shards=%v, expected %v", created, expected)
		}
	}
}

// BenchmarkGrownCluster measures what grows with the cluster, after three servers have become many.
func BenchmarkGrownCluster(b *testing.B) {
	for _, serverCount := range []int{10, 100, 1000} {
		c := newGrownCluster(b, serverCount)
		c.runSeconds(60)
		var runs []slottable.Run
		for _, move := range placement.PlanSlotMoves(c.state.getSlotTable(), c.state.Growth.Target.ShardCount) {
			runs = append(runs, slottable.NewRun(move.Slots, move.Target, 1))
		}
		slices.Reverse(runs)
		c.applyCommand(commandRecordSlots, runs)
		heartbeats, state := c.encodeHeartbeats(), c.state.buildMapState()
		observed, previous := c.buildObservationLocked(c.collectReportsLocked(c.now), c.now), placement.NewMap(state, nil)
		for _, step := range []struct {
			name string
			run  func()
		}{
			{"plan", func() { c.observations.planner.PlanLayout(&c.state.Layout, observed) }},
			{"leader_second", func() { c.runSecond(heartbeats) }},
			{"publish_map", func() {
				request := mapRequest{Checksum: c.publishLocked().checksum}
				c.applyCommand(commandRecordSlots, runs[:0])
				c.encodeUpdate(request)
			}},
			{"receive_map", func() { placement.NewMap(state, previous) }},
		} {
			b.Run(fmt.Sprintf("servers=%d/shards=%d/%s", serverCount, len(c.state.Targets)-1, step.name), func(b *testing.B) {
				for b.Loop() {
					step.run()
				}
				b.ReportMetric(float64(len(wire.Marshal(&state))), "map_bytes")
			})
		}
	}
}
