package uplink

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/placement"
	"github.com/nerola/logvec/internal/platform/clock"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/statemachine/statemachinetest"
)

const kindWatch statemachine.Kind = 1

// countingLog counts the messages to each shard's leader. Other services of the system shard return the request's body.
type countingLog struct {
	statemachine.Client
	mutex         *sync.Mutex // guards messageCounts
	messageCounts []int
	// isRoot is set for the system shard's leader, whose reads of that shard need no network.
	isRoot bool
}

func (l countingLog) Read(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	return l.ReadHint(ctx, address, body)
}

func (l countingLog) ReadHint(ctx context.Context, address statemachine.Address, body []byte) ([]byte, error) {
	if !l.isRoot {
		l.mutex.Lock()
		l.messageCounts[address.Shard]++
		l.mutex.Unlock()
	}
	if address.Service == statemachine.ServiceUplink {
		return l.Client.ReadHint(ctx, address, body)
	}
	if address.Kind == kindWatch {
		clock.SleepFor(ctx, 5*time.Second)
	}
	return body, nil
}

// measureMessageRate returns the most messages per second that any shard's leader receives from idle servers in cells of three.
func measureMessageRate(t *testing.T, serverCount int) (rate int) {
	const seconds = 10
	state := placement.State{Members: map[string]placement.Member{}, Assignments: map[statemachine.ShardID]placement.Assignment{}}
	for index := range serverCount {
		name, cell := fmt.Sprint("server-", index), placement.CellID(1+index/3)
		state.Members[name] = placement.Member{Node: placement.Node{Name: name, Role: placement.RoleLog, Machine: name}, Cell: cell}
		state.Assignments[statemachine.ShardID(index/3)] = placement.Assignment{Cell: cell}
	}
	current := placement.NewMap(state, nil)
	getMap := func() *placement.Map { return current }
	synctest.Test(t, func(t *testing.T) {
		log, services := countingLog{mutex: new(sync.Mutex), messageCounts: make([]int, len(current.Shards))}, NewServices(getMap)
		for index, service := range services {
			services[index].RunLeader = func(ctx context.Context, shard statemachine.ShardID, client statemachine.Client) {
				service.RunLeader(ctx, shard, countingLog{client, log.mutex, log.messageCounts, service.IsSystem})
			}
		}
		cluster := statemachinetest.NewCluster(current.GetShardCount(), services...)
		defer cluster.Close()
		synctest.Wait()
		log.Client = cluster
		var senders sync.WaitGroup
		startReads := func(read statemachine.ReadFunc, kind statemachine.Kind, body string, interval time.Duration) {
			senders.Go(func() {
				for endTime := time.Now().Add(seconds * time.Second); time.Now().Before(endTime); {
					startTime := time.Now()
					if reply, err := read(t.Context(), statemachine.Address{Kind: kind}, []byte(body)); err != nil || string(reply) != body {
						t.Errorf("reply=%q, expected %q; error=%v", reply, body, err)
						return
					}
					time.Sleep(interval - time.Since(startTime))
				}
			})
		}
		for _, member := range current.LogNodes {
			for _, role := range []placement.Role{placement.RoleLog, placement.RoleQuery, placement.RoleCompactor} {
				node := placement.Node{Name: fmt.Sprint(member.Name, "-", role), Machine: member.Machine}
				client := NewClient(log, node, getMap)
				startReads(client.ReadHint, 0, node.Name, time.Second)
				if startReads(client.Watch, kindWatch, "map", 0); role == placement.RoleQuery {
					startReads(client.Read, 0, "tenants", MaxRepeatInterval)
				}
			}
			time.Sleep(time.Second / time.Duration(serverCount))
		}
		senders.Wait()
		rate = slices.Max(log.messageCounts) / seconds
	})
	return rate
}

func TestMessageRateOfEveryLeaderIsBounded(t *testing.T) {
	// From this size on, an aggregator other than the root has MaxChildCount children.
	const fullServerCount = 3 * (2*MaxChildCount + 1)
	fullRate, rate := measureMessageRate(t, fullServerCount), measureMessageRate(t, 1002)
	if t.Logf("at most %d messages per second with %d servers, and %d with 1002", fullRate, fullServerCount, rate); rate > fullRate*11/10 {
		t.Error("the rate grows with the cluster")
	}
}
