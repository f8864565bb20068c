package lognode_test

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/lognode"
	"github.com/nerola/logvec/internal/log/lognode/lognodetest"
	"github.com/nerola/logvec/internal/log/statemachine"
)

// A load of 57 MB/s, or 30,000 records per second, arrives through several gateways.
func TestBulkLoadExceedsTheBandwidthOfOneLink(t *testing.T) {
	const batchCount, batchInterval, linkBytesPerSecond = 60, time.Second / 30, 50e6
	synctest.Test(t, func(t *testing.T) {
		cluster := startCluster(t, lognodetest.Options{NodeCount: 9, ShardCount: 18, Configure: func(config *lognode.Config) { config.WALBytes = 96 << 20 }})
		cluster.Network.SetDelay(func(string, string) time.Duration { return 1500 * time.Microsecond })
		cluster.Network.SetLinkBandwidth(linkBytesPerSecond)
		neighborShard := dataShard + 1
		for cluster.FindLeader(neighborShard) != cluster.FindLeader(dataShard) {
			neighborShard++
		}
		var gateways []statemachine.Client
		for index := range 4 {
			gateways = append(gateways, cluster.NewClient(fmt.Sprint("gateway-", index)))
		}
		var mutex sync.Mutex
		var requests sync.WaitGroup
		batch, maxLatencies := make([]byte, 1_900_000), map[string]time.Duration{}
		for index := range batchCount {
			propose := func(name string, client statemachine.Client, shard statemachine.ShardID, body []byte) {
				startTime := time.Now()
				if _, err := client.Propose(t.Context(), getAddress(shard, kindClear), body); err != nil {
					t.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				if index >= batchCount/2 {
					maxLatencies[name] = max(maxLatencies[name], time.Since(startTime))
				}
			}
			requests.Go(func() { propose("bulk", gateways[index%len(gateways)], dataShard, batch) })
			for range 4 {
				requests.Go(func() { propose("same shard", cluster.Client, dataShard, nil) })
				requests.Go(func() { propose("neighbor shard", cluster.Client, neighborShard, nil) })
				time.Sleep(batchInterval / 4)
			}
		}
		requests.Wait()
		t.Logf("maximum latencies in the last second, in virtual time: %v", maxLatencies)
		if maxLatencies["same shard"] > 50*time.Millisecond || maxLatencies["neighbor shard"] > 20*time.Millisecond {
			t.Error("small writes queue behind the load")
		}
	})
}
