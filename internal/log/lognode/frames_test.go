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
	"github.com/nerola/logvec/internal/log/wal/waltest"
	"github.com/nerola/logvec/internal/statemachine"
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

// frameScenario has the load of the full workload, from clients that have too little traffic to batch.
type frameScenario struct {
	nodeCount, shardCount, stepRate   int
	batchInterval, syncDuration       time.Duration
	maxFramesPerStep, maxSyncsPerStep float64
	// maxAddedLatency is the limit of the p99 beyond two round trips. It does not follow lognode.DefaultBatchInterval.
	maxAddedLatency time.Duration
}

// Run with -v for the figures.
func TestRaftFramesPerStepOnASlowNetwork(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]frameScenario{
		"one cell of 18 nodes": {
			nodeCount: 3, shardCount: 30, stepRate: 8400, batchInterval: 8 * time.Millisecond,
			syncDuration: time.Millisecond, maxFramesPerStep: 0.23, maxSyncsPerStep: 0.07, maxAddedLatency: 10 * time.Millisecond,
		},
		"one cell of 36 nodes": {
			nodeCount: 3, shardCount: 30, stepRate: 4200, batchInterval: 4 * time.Millisecond,
			syncDuration: time.Millisecond, maxFramesPerStep: 0.9, maxSyncsPerStep: 0.5, maxAddedLatency: 6 * time.Millisecond,
		},
		"six of 24 nodes": {
			nodeCount: 6, shardCount: 12, stepRate: 12_000, batchInterval: 4 * time.Millisecond,
			maxFramesPerStep: 0.65, maxSyncsPerStep: 0.4, maxAddedLatency: 6 * time.Millisecond,
		},
	} {
		t.Run(name, scenario.checkFramesAndLatency)
	}
}

func (s frameScenario) checkFramesAndLatency(t *testing.T) {
	const clientCount, stepCount = 32, 4000
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 5 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			var registries []*prometheus.Registry
			cluster := lognodetest.Start(t, lognodetest.Options{
				NodeCount: s.nodeCount, ShardCount: s.shardCount,
				Services: []statemachine.Service{{
					ID: statemachine.ServiceCollections, NewMachine: newEmptyMachine,
				}},
				Configure: func(config *lognode.Config) {
					registries = append(registries, prometheus.NewRegistry())
					disk := waltest.NewDisk()
					disk.SyncDelay.Store(int64(s.syncDuration))
					config.FS, config.BatchInterval = disk, s.batchInterval
					config.Registerer = registries[len(registries)-1]
				},
			})
			var clients []*logclient.Client
			for index := range clientCount {
				clients = append(clients, cluster.NewClient(fmt.Sprint("client-", index)))
				for shard := range statemachine.ShardID(s.shardCount) {
					if _, err := clients[index].Read(t.Context(), getAddress(shard+1, kindAppend), nil); err != nil {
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
				client, address := clients[random.IntN(clientCount)], getAddress(statemachine.ShardID(1+random.IntN(s.shardCount)), kindAppend)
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
				time.Sleep(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(2*s.stepRate)))
			}
			requests.Wait()
			framesPerStep := (sumCounter(t, registries, "logvec_raft_sent_frames_total") - initialFrameCount) / stepCount
			syncsPerStep := (sumCounter(t, registries, "logvec_wal_sync_seconds") - initialSyncCount) / stepCount
			slices.Sort(writeLatencies)
			slices.Sort(readLatencies)
			writeP99, readP99 := writeLatencies[stepCount*99/100], readLatencies[stepCount*99/100]
			t.Logf("round_trip=%v frames_per_step=%.2f syncs_per_step=%.2f write=%v/%v read=%v/%v", roundTrip, framesPerStep, syncsPerStep,
				writeLatencies[stepCount/2], writeP99, readLatencies[stepCount/2], readP99)
			if limit := 2*roundTrip + s.maxAddedLatency; framesPerStep > s.maxFramesPerStep || syncsPerStep > s.maxSyncsPerStep || max(writeP99, readP99) > limit {
				t.Errorf("expected at most %v frames and %v syncs per step, and a p99 of at most %v", s.maxFramesPerStep, s.maxSyncsPerStep, limit)
			}
		})
	}
}
