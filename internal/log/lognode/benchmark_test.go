package lognode_test

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/platform/credentials"
	"github.com/nerola/logvec/internal/platform/rpc"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/statemachine"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

// emptyMachine has no state, so a benchmark measures only the log.
type emptyMachine struct{ statemachine.Registry }

func newEmptyMachine(statemachine.ShardID) statemachine.Machine {
	m := &emptyMachine{}
	m.AddCommand(kindAppend, version.Base, func(*statemachine.Command) ([]byte, error) { return []byte("offset"), nil })
	return m
}

func (*emptyMachine) MarkAllKeysChanged() {}
func (*emptyMachine) FinishLoad() error   { return nil }
func (*emptyMachine) Read(query *statemachine.Query) (statemachine.Reply, error) {
	return statemachine.Reply{Body: query.Body}, nil
}

func requireSuccess(b *testing.B, err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// startSocketCluster runs three nodes with three data shards, on the real disk and on loopback TCP with
// mutual TLS. It returns a function that connects a client.
func startSocketCluster(b *testing.B, batchInterval time.Duration) func() *logclient.Client {
	directory, store := b.TempDir(), objectstore.NewMemory()
	requireSuccess(b, credentials.Generate(filepath.Join(directory, "credentials")))
	tlsConfig, err := credentials.LoadNodeTLS(filepath.Join(directory, "credentials"))
	requireSuccess(b, err)
	network := rpc.NewTLSNetwork(tlsConfig)
	var cluster membership.InitialCluster
	var seeds []string
	listeners := map[string]net.Listener{}
	for index := range 3 {
		listener, err := network.Listen("127.0.0.1:0")
		requireSuccess(b, err)
		address := listener.Addr().String()
		listeners[address], seeds = listener, append(seeds, address)
		cluster.LogNodes = append(cluster.LogNodes, membership.Node{Name: fmt.Sprintf("log-%d", index), Address: address})
	}
	var nodes []*lognode.Node
	for _, founder := range cluster.LogNodes {
		node, err := lognode.Start(lognode.Config{
			Name: founder.Name, Address: founder.Address, Directory: filepath.Join(directory, founder.Name),
			Network: boundNetwork{network, listeners}, ObjectStore: store, InitialCluster: cluster, BatchInterval: batchInterval,
			Services: []statemachine.Service{{
				ID: statemachine.ServiceCollections, NewMachine: newEmptyMachine,
			}},
		})
		requireSuccess(b, err)
		b.Cleanup(func() { requireSuccess(b, node.Close()) })
		nodes = append(nodes, node)
	}
	for slices.ContainsFunc(nodes, func(node *lognode.Node) bool { return !node.IsReady() }) {
		time.Sleep(10 * time.Millisecond)
	}
	return func() *logclient.Client {
		client, err := logclient.Connect(b.Context(), logclient.Config{Seeds: seeds, Network: network})
		requireSuccess(b, err)
		b.Cleanup(client.Close)
		return client
	}
}

// boundNetwork hands out listeners that already exist, because the ports must be known before the nodes start.
type boundNetwork struct {
	rpc.Network
	listeners map[string]net.Listener
}

func (n boundNetwork) Listen(address string) (net.Listener, error) { return n.listeners[address], nil }

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkRequests sends requests in an open loop, and reports the CPU time of the client and all three
// nodes together. Run it with -benchtime 50000x.
func BenchmarkRequests(b *testing.B) {
	const requestInterval = time.Second / 10_000
	record, cursor := make([]byte, 8<<10), make([]byte, 64)
	propose := func(client *logclient.Client, shard statemachine.ShardID) ([]byte, error) {
		return client.Propose(context.Background(), getAddress(shard, kindAppend), record)
	}
	read := func(client *logclient.Client, shard statemachine.ShardID) ([]byte, error) {
		return client.Read(context.Background(), getAddress(shard, kindList), cursor)
	}
	for _, variant := range []struct {
		name          string
		sendRequest   func(*logclient.Client, statemachine.ShardID) ([]byte, error)
		batchInterval time.Duration
	}{{"propose", propose, 0}, {"read", read, 0}, {"read_at_1ms", read, time.Millisecond}} {
		b.Run(variant.name, func(b *testing.B) {
			client, latencies := startSocketCluster(b, variant.batchInterval)(), make([]time.Duration, b.N)
			var requests sync.WaitGroup
			b.ReportAllocs()
			b.ResetTimer()
			startTime, startCPUTime := time.Now(), getProcessCPUTime(b)
			for index := range b.N {
				scheduledTime := startTime.Add(time.Duration(index) * requestInterval)
				time.Sleep(time.Until(scheduledTime))
				requests.Go(func() {
					if _, err := variant.sendRequest(client, statemachine.ShardID(index%3+1)); err != nil {
						b.Error(err)
					}
					latencies[index] = time.Since(scheduledTime)
				})
			}
			requests.Wait()
			b.StopTimer()
			slices.Sort(latencies)
			b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/op")
			b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
			b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
		})
	}
}

// BenchmarkHeartbeats reports the CPU share of an otherwise idle cluster, including the query nodes'
// side of their heartbeats. One iteration is a second. Run it with -benchtime 10x.
func BenchmarkHeartbeats(b *testing.B) {
	for _, memberCount := range []int{0, 200} {
		b.Run(fmt.Sprintf("query_nodes=%d", memberCount), func(b *testing.B) {
			connectClient := startSocketCluster(b, 0)
			for index := range memberCount {
				member := membership.StartMember(membership.MemberConfig{
					Node:   membership.Node{Name: fmt.Sprintf("query-%d", index), Role: membership.RoleQuery, Address: fmt.Sprintf("query-%d:1", index)},
					Client: connectClient(),
					GetStatistics: func() map[string]float64 {
						return map[string]float64{"queries_per_second": 1, "cache_bytes": 2, "view_count": 3, "recall": 4}
					},
				})
				b.Cleanup(member.Close)
				requireSuccess(b, member.WaitUntilJoined(b.Context()))
			}
			time.Sleep(2 * membership.HeartbeatInterval)
			startCPUTime := getProcessCPUTime(b)
			for b.Loop() {
				time.Sleep(time.Second)
			}
			b.ReportMetric(100*(getProcessCPUTime(b)-startCPUTime).Seconds()/b.Elapsed().Seconds(), "core-%")
		})
	}
}
