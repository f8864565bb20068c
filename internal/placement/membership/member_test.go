package membership

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/errcode"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

// silentLogNodeDelay is the replacement delay of the log nodes of startService, which never start.
const silentLogNodeDelay = 5 * time.Minute

func startService(t *testing.T) *statemachinetest.Cluster {
	cluster := statemachinetest.NewCluster(2, NewService(ServiceConfig{
		InitialCluster:   InitialCluster{LogNodes: createLogNodes(3, 3), ShardCount: 2},
		ReplacementDelay: silentLogNodeDelay,
	}))
	t.Cleanup(cluster.Close)
	return cluster
}

func joinMember(t *testing.T, client statemachine.Client, name string, role Role) *Member {
	t.Helper()
	member := StartMember(MemberConfig{
		Node: Node{Name: name, Role: role, Address: name + ":1"}, Client: client,
		GetStatistics: func() map[string]float64 { return map[string]float64{"name_length": float64(len(name))} },
	})
	t.Cleanup(member.Close)
	if err := member.WaitUntilJoined(t.Context()); err != nil {
		t.Fatal(err)
	}
	return member
}

func checkQueryNodes(t *testing.T, member *Member, expected ...string) {
	t.Helper()
	var names []string
	for _, node := range member.GetMap().QueryNodes {
		names = append(names, node.Name)
	}
	if !slices.Equal(names, expected) {
		t.Fatalf("query nodes are %v, expected %v", names, expected)
	}
}

func TestQueryNodesJoinLeaveAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startService(t)
		observer := joinMember(t, cluster, "query-b", RoleQuery)
		checkQueryNodes(t, observer, "query-b")
		leaving, crashing := joinMember(t, cluster, "query-a", RoleQuery), joinMember(t, cluster, "query-c", RoleQuery)
		time.Sleep(2 * HeartbeatInterval)
		checkQueryNodes(t, observer, "query-a", "query-b", "query-c")

		before := observer.GetMap()
		cluster.Restart()
		time.Sleep(2 * LivenessTimeout)
		if observer.GetMap() != before {
			t.Error("the map was replaced although nothing changed")
		}

		crashing.Close()
		if err := leaving.Leave(t.Context()); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * HeartbeatInterval)
		checkQueryNodes(t, observer, "query-b", "query-c")
		time.Sleep(LivenessTimeout)
		checkQueryNodes(t, observer, "query-b")
	})
}

func TestOutageOfSystemShardExpiresNoNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startService(t)
		joinMember(t, cluster, "query-a", RoleQuery)
		observer := joinMember(t, cluster, "query-b", RoleQuery)
		entryCount := cluster.GetEntryCount()
		cluster.SetInterceptor(func(context.Context, statemachine.Address, bool, func() ([]byte, error)) ([]byte, error) {
			return nil, errcode.Errorf(errcode.Unavailable, "injected outage")
		})
		time.Sleep(2 * silentLogNodeDelay)
		checkQueryNodes(t, observer, "query-a", "query-b")
		cluster.SetInterceptor(nil)
		time.Sleep(2 * LivenessTimeout)
		if addedCount := cluster.GetEntryCount() - entryCount; addedCount != 0 {
			t.Errorf("the outage caused %d membership commands", addedCount)
		}
	})
}

func TestSteadyHeartbeatsAreNotReplicatedAndHaveEmptyReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 200
		cluster := startService(t)
		for index := range nodeCount {
			joinMember(t, cluster, fmt.Sprintf("query-%03d", index), RoleQuery)
		}
		time.Sleep(2 * HeartbeatInterval)
		var commandCount, replyBytes atomic.Int64
		cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, isCommand bool, execute func() ([]byte, error)) ([]byte, error) {
			reply, err := execute()
			if isCommand {
				commandCount.Add(1)
			}
			replyBytes.Add(int64(len(reply)))
			return reply, err
		})
		time.Sleep(2 * LivenessTimeout)
		if commandCount.Load() != 0 || replyBytes.Load() != 0 {
			t.Errorf("command_count=%d and reply_bytes=%d, expected 0", commandCount.Load(), replyBytes.Load())
		}
		status, err := NewClient(cluster).GetStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if last := status.Nodes[len(status.Nodes)-1]; len(status.Nodes) != nodeCount+3 || !last.IsLive || last.Statistics["name_length"] != 9 {
			t.Errorf("status has %d nodes, the last of them %+v", len(status.Nodes), last)
		}
	})
}

func TestAdministrationRefusesUnsafeChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startService(t)
		joinMember(t, cluster, "query-a", RoleQuery)
		client, ctx := NewClient(cluster), t.Context()
		for name, test := range map[string]struct {
			err      error
			expected errcode.Code
		}{
			"drain below the replication factor": {client.DrainNode(ctx, "log-00"), errcode.InvalidArgument},
			"drain an unknown node":              {client.DrainNode(ctx, "log-99"), errcode.NotFound},
			"drain a query node":                 {client.DrainNode(ctx, "query-a"), errcode.NotFound},
			"remove a node with replicas":        {client.RemoveNode(ctx, "log-00"), errcode.InvalidArgument},
			"join with another role's name":      {proposeCommand(ctx, cluster, commandJoin, Node{Name: "log-00", Role: RoleCompactor}), errcode.AlreadyExists},
		} {
			if errcode.GetCode(test.err) != test.expected {
				t.Errorf("%s: error=%v, expected code=%d", name, test.err, test.expected)
			}
		}
	})
}

func FuzzMachineRequests(f *testing.F) {
	node := Node{Name: "query-a", Role: RoleQuery, Address: "query-a:1"}
	f.Add(uint8(commandJoin), wire.Marshal(node))
	f.Add(uint8(commandSetDraining), wire.Marshal(drainCommand{Name: "log-00", IsDraining: true}))
	f.Add(uint8(commandApplyPlan), wire.Marshal(plan{PlacementVersion: 3, Layout: placement.Layout{Targets: [][]string{{"unknown"}, {}}}}))
	f.Add(uint8(readHeartbeat), wire.Marshal(heartbeat{Node: createLogNodes(1, 0)[0], LogReport: LogReport{Shards: []ShardReport{{Shard: 7, Term: 1}}}}))
	f.Fuzz(func(t *testing.T, kind uint8, body []byte) {
		fuzzed := newMachine(time.Minute)
		initial := InitialCluster{LogNodes: createLogNodes(3, 0), ShardCount: 1, ReplicationFactor: 3}.computePlacement()
		if err := fuzzed.state.createCluster(createCommand{ReplicationFactor: 3, Placement: *initial}); err != nil {
			t.Fatal(err)
		}
		if statemachine.CheckCommand(fuzzed, statemachine.Kind(kind), version.Binary) == nil {
			_, _ = fuzzed.Apply(&statemachine.Command{Kind: statemachine.Kind(kind), Body: body})
		}
		if err := fuzzed.CheckLastChange(); err != nil {
			t.Fatal(err)
		}
		_, _ = fuzzed.Read(&statemachine.Query{Kind: statemachine.Kind(kind), Body: body})
		if _, err := fuzzed.Read(&statemachine.Query{Kind: readPlan, Body: wire.Marshal(uint64(1))}); err != nil {
			t.Fatal(err)
		}
		if err := newMachine(time.Minute).LoadKey([]byte(stateKey), wire.Marshal(&fuzzed.state)); err != nil {
			t.Fatal(err)
		}
	})
}
