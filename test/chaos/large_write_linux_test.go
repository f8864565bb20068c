package chaos

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/platform/clock"
)

// largeWriteFlags give the log room for several writes of 14 MB.
var largeWriteFlags = slices.Concat(churnFlags, []string{"--wal-bytes=256MiB", "--max-backlog-records=50000", "--replacement-delay=6s"})

// TestLargeWritesUnderFaults checks that a write of several log entries is visible whole or not at all, in every
// partition at once, while leaders change, followers serve the log, and the collection splits.
func TestLargeWritesUnderFaults(t *testing.T) { runLargeWritesUnderFaults(t, false) }

// TestBulkLoadUnderFaults starts each fault while writes are staged on the replicas and pushed to the partitions.
func TestBulkLoadUnderFaults(t *testing.T) { runLargeWritesUnderFaults(t, true) }

func runLargeWritesUnderFaults(t *testing.T, isBulkLoad bool) {
	t.Parallel()
	faults := slices.DeleteFunc(selectFaults(t), func(candidate fault) bool {
		return slices.Contains([]string{"full-disk", "full-caches", "full-majority"}, candidate.name)
	})
	c := startCluster(t, clusterOptions{logNodeCount: *cellsFlag * *replicasFlag, replicationFactor: *replicasFlag, compactorCount: 2, logFlags: largeWriteFlags})
	// Without a spare node, every fault of a log node affects the written shard.
	faults = slices.DeleteFunc(faults, func(candidate fault) bool { return candidate.name == "drain-log" })
	clients, random := c.startSnapshotLoad(isBulkLoad), rand.New(rand.NewPCG(*seedFlag, 0))
	waitForChunkedWrite := func() {
		initialCount := clients.chunkedCount.Load()
		c.waitUntil("a chunked write succeeds", func() error {
			if clients.chunkedCount.Load() == initialCount {
				return fmt.Errorf("chunked_count=%d is unchanged", initialCount)
			}
			return nil
		})
		if isBulkLoad {
			c.waitForIncrease("logvec_raft_elided_bytes_total")
			c.waitForIncrease("logvec_query_pushed_batches_total")
		}
	}
	waitForChunkedWrite()
	c.runRounds(random, faults, cmp.Or(*roundCountFlag, 5), waitForChunkedWrite)
	clients.finishAndCheck()
}

// waitForIncrease returns once a counter without labels has grown on any node.
func (c *cluster) waitForIncrease(name string) {
	previousValues := map[*node]float64{}
	c.waitUntil(name+" increases", func() error {
		for _, member := range slices.Concat(c.logNodes, c.queryNodes) {
			metrics, _ := member.fetchDiagnostics("/metrics") // A node may be starting.
			_, sample, _ := strings.Cut(metrics, "\n"+name+" ")
			var value float64
			if _, err := fmt.Sscan(sample, &value); err != nil {
				continue
			}
			if previous, exists := previousValues[member]; exists && value > previous {
				return nil
			}
			previousValues[member] = value
		}
		return fmt.Errorf("values=%v are unchanged", previousValues)
	})
}

// TestFailoverTimeDuringLargeWrites is TestFailoverTime for collections whose records travel on the bulk connections
// and are read from followers.
func TestFailoverTimeDuringLargeWrites(t *testing.T) {
	if *measureFlag == 0 {
		t.Skip("asserts durations; set -chaos.measure")
	}
	c := startCluster(t, clusterOptions{logNodeCount: *replicasFlag, replicationFactor: *replicasFlag, compactorCount: 2, logFlags: largeWriteFlags})
	paths := c.createProbeCollections()[:6]
	c.splitCollection(paths[0])
	ids, vectors := createRecords(0, 200)
	body := nodetest.Object{"ids": ids, "embeddings": vectors, "documents": slices.Repeat([]string{strings.Repeat("x", 2000)}, len(ids))}
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for _, path := range paths {
		for _, queryNode := range c.queryNodes[:2] {
			writers.Go(func() {
				for clock.SleepFor(t.Context(), 300*time.Millisecond) {
					// The query node may be the faulty one. The probes measure the availability.
					_, _ = c.getAPI(queryNode).SendRequest(t.Context(), http.MethodPost, path+"/upsert", body, nil)
				}
			})
		}
	}
	c.measureFailoverTimes(paths)
}
