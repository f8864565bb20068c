package lognode_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/statemachine"
	"github.com/nerola/logvec/internal/log/wal/waltest"
)

func sumCounter(t *testing.T, registries []*prometheus.Registry, name string) (sum float64) {
	for _, registry := range registries {
		families, err := registry.Gather()
		if err != nil {
			t.Fatal(err)
		}
		for _, family := range families {
			if family.GetName() == name {
				sum += family.GetMetric()[0].GetCounter().GetValue() + float64(family.GetMetric()[0].GetHistogram().GetSampleCount())
			}
		}
	}
	return sum
}

// A cell has its share of the full workload on 18 nodes, from clients that have too little traffic to batch.
// Run with -v for the figures.
func TestRaftFramesPerStepOnASlowNetwork(t *testing.T) {
	const nodeCount, shardCount, clientCount, stepRate, stepCount = 3, 30, 32, 8400, 4000
	const syncDuration = time.Millisecond
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var registries []*prometheus.Registry
			cluster := lognodetest.Start(t, lognodetest.Options{
				NodeCount: nodeCount, ShardCount: shardCount,
				Services: []statemachine.Service{{
					ID: statemachine.ServiceCollections, NewMachine: func(statemachine.ShardID) statemachine.Machine { return emptyMachine{} },
				}},
				Configure: func(config *lognode.Config) {
					registries = append(registries, prometheus.NewRegistry())
					disk := waltest.NewDisk()
					disk.SyncDelay.Store(int64(syncDuration))
					config.FS = disk
					config.Registerer = registries[len(registries)-1]
				},
			})
			var clients []*logclient.Client
			for index := range clientCount {
				clients = append(clients, cluster.NewClient(fmt.Sprint("client-", index)))
				for shard := range statemachine.ShardID(shardCount) {
					if _, err := clients[index].Read(t.Context(), getAddress(shard+1, 0), nil); err != nil {
						t.Fatal(err)
					}
				}
			}
			cluster.Network.SetDelay(func(_, _ string) time.Duration { return roundTrip / 2 })
			time.Sleep(3 * time.Second) // The nodes measure the round trip.

			initialFrameCount := sumCounter(t, registries, "logvec_raft_sent_frames_total")
			initialSyncCount := sumCounter(t, registries, "logvec_wal_sync_seconds")
			writeLatencies, readLatencies := make([]time.Duration, stepCount), make([]time.Duration, stepCount)
			random := rand.New(rand.NewPCG(1, 1))
			var requests sync.WaitGroup
			for index := range 2 * stepCount {
				client, address := clients[random.IntN(clientCount)], getAddress(statemachine.ShardID(1+random.IntN(shardCount)), 0)
				send, latency := client.Read, &readLatencies[index/2]
				if index%2 == 0 {
					send, latency = client.Propose, &writeLatencies[index/2]
				}
				requests.Go(func() {
					startTime := time.Now()
					if _, err := send(t.Context(), address, []byte("body")); err != nil {
						t.Error(err)
					}
					*latency = time.Since(startTime)
				})
				time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / (2 * stepRate)))
			}
			requests.Wait()
			framesPerStep := (sumCounter(t, registries, "logvec_raft_sent_frames_total") - initialFrameCount) / stepCount
			syncsPerStep := (sumCounter(t, registries, "logvec_wal_sync_seconds") - initialSyncCount) / stepCount
			slices.Sort(writeLatencies)
			slices.Sort(readLatencies)
			writeP99, readP99 := writeLatencies[stepCount*99/100], readLatencies[stepCount*99/100]
			t.Logf("round_trip=%v frames_per_step=%.2f syncs_per_step=%.2f write=%v/%v read=%v/%v", roundTrip, framesPerStep, syncsPerStep,
				writeLatencies[stepCount/2], writeP99, readLatencies[stepCount/2], readP99)
			if limit := 2*roundTrip + lognode.DefaultBatchInterval + 2*time.Millisecond; framesPerStep > 0.4 || max(writeP99, readP99) > limit {
				t.Errorf("expected at most 0.4 frames per step, and a p99 of at most %v", limit)
			}
		})
	}
}
