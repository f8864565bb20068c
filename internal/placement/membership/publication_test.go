package membership

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/statemachine"
)

func TestEveryMemberLearnsOfAnElectionPromptlyFromADelta(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const memberCount = 50
		cluster := startService(t)
		var members []*Member
		for index := range memberCount {
			members = append(members, joinMember(t, cluster, fmt.Sprint("compactor-", index), RoleCompactor))
		}
		time.Sleep(HeartbeatInterval)
		var replyBytes atomic.Int64
		cluster.SetInterceptor(func(_ context.Context, _ statemachine.Address, _ bool, execute func() ([]byte, error)) ([]byte, error) {
			reply, err := execute()
			replyBytes.Add(int64(len(reply)))
			return reply, err
		})
		time.Sleep(watchTimeout + time.Second)
		// The second report is that of a deposed leader.
		elected := members[0].GetMap().Shards[1].Replicas[2]
		for index, reporter := range []Node{elected.Node, members[0].GetMap().Shards[1].Leader.Node} {
			defer StartMember(MemberConfig{Node: reporter, Client: cluster, GetLogReport: func() LogReport {
				return LogReport{Shards: []ShardReport{{Shard: 1, Term: uint64(9 - index)}}}
			}}).Close()
			time.Sleep(2 * planInterval)
			for _, member := range members {
				if leader := member.GetMap().Shards[1].Leader; leader.Name != elected.Name {
					t.Fatalf("leader=%s, expected %s", leader.Name, elected.Name)
				}
			}
		}
		if bytesPerMember := replyBytes.Load() / memberCount; bytesPerMember > 500 {
			t.Errorf("each member received %d bytes, expected at most 500", bytesPerMember)
		}
	})
}

func TestMapVersionOvertakesThatOfAnyMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startService(t)
		member := joinMember(t, cluster, "query-a", RoleQuery)
		if _, err := cluster.ReadHint(t.Context(), getAddress(readHeartbeat), wire.Marshal(heartbeat{Node: createLogNodes(3, 3)[0], MapVersion: 1000, Build: newBuild})); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(HeartbeatInterval); member.GetMap().Version <= 1000 {
			t.Errorf("version=%d, expected more than 1000", member.GetMap().Version)
		}
	})
}

// BenchmarkSystemLeader reports the membership service's CPU time for one second of a cluster of servers in which one shard
// elects a leader.
func BenchmarkSystemLeader(b *testing.B) {
	for _, serverCount := range []int{18, 1000} {
		b.Run(fmt.Sprint("servers=", serverCount), func(b *testing.B) {
			initial, err := InitialCluster{LogNodes: createLogNodes(serverCount, 3)}.ApplyDefaults()
			if err != nil {
				b.Fatal(err)
			}
			m, reports := newMachine(time.Hour), map[string][]ShardReport{}
			m.state.setPlacement(initial.computePlacement())
			for shard, target := range m.state.Targets {
				reports[target[0]] = append(reports[target[0]], ShardReport{Shard: statemachine.ShardID(shard), Term: 1, Voters: target, RequestRate: new(500.0)})
			}
			var queries []statemachine.Query
			for _, logNode := range initial.LogNodes {
				for _, node := range []Node{logNode, {Name: logNode.Name + "-query", Role: RoleQuery}, {Name: logNode.Name + "-compactor", Role: RoleCompactor}} {
					node.Machine = logNode.Name
					m.state.storeNode(node, StateActive)
					message := heartbeat{Node: node, LogReport: LogReport{Shards: reports[node.Name]}}
					queries = append(queries, statemachine.Query{Kind: readHeartbeat, Body: wire.Marshal(&message)})
				}
			}
			queries = append(queries, slices.Repeat([]statemachine.Query{{Kind: readPlan, Body: wire.Marshal(1)}}, int(time.Second/planInterval))...)
			var now statemachine.Time
			for b.Loop() {
				for _, query := range queries {
					if query.Time = now; query.Kind == readPlan {
						now += statemachine.Time(planInterval)
					}
					if _, err := m.Read(&query); err != nil {
						b.Fatal(err)
					}
				}
				request := mapRequest{Checksum: m.publishLocked().checksum}
				m.state.MapVersion++
				m.publisher.invalidateLocked()
				for range len(m.state.Nodes) {
					m.encodeUpdate(request)
				}
			}
		})
	}
}
