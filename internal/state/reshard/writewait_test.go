package reshard_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/nerola/logvec/internal/log/logclient"
	"github.com/nerola/logvec/internal/node"
	"github.com/nerola/logvec/internal/node/nodetest"
	"github.com/nerola/logvec/internal/placement/membership"
	"github.com/nerola/logvec/internal/state/shard/policy"
)

// maxWriteLatency is the bound of docs/operations/resharding.md. Here it includes the write's own commit.
const maxWriteLatency = 100 * time.Millisecond

// twoCellCluster has shard 1 in one cell and shard 2 in another.
type twoCellCluster struct {
	*nodetest.Cluster
	t          *testing.T
	membership *membership.Client
	// oneWayDelay applies to each write between the cells. All others take 200 µs.
	oneWayDelay atomic.Int64
	onFreeze    func()
	paths       []string
}

func startTwoCellCluster(t *testing.T) *twoCellCluster {
	c := &twoCellCluster{t: t, onFreeze: func() {}}
	c.Cluster = nodetest.Start(t, nodetest.Options{LogNodeCount: 6, QueryNodeCount: 1, ShardCount: 2, ConfigureLog: func(config *node.LogConfig) {
		config.InitialCluster.CellSize = 3
		config.Policy.OnMoveStep = func(step policy.MoveStep) {
			if step == policy.MoveStepFrozen {
				c.onFreeze()
			}
		}
	}})
	log, err := logclient.Connect(t.Context(), logclient.Config{Seeds: c.GetSeeds(), Network: c.Network.GetHost("operator")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { log.Close() })
	c.membership = membership.NewClient(log)
	for index := range 16 {
		c.paths = append(c.paths, c.GetAPI(0).GetOrCreateCollection(t, fmt.Sprint("notes-", index)))
	}
	shardByHost := map[string]int{}
	for shardID, listed := range c.getStatus().Shards {
		for _, name := range listed.Replicas {
			shardByHost[name] = shardID
		}
	}
	c.Network.SetDelay(func(from, to string) time.Duration {
		if shardByHost[from]*shardByHost[to] == 2 {
			return time.Duration(c.oneWayDelay.Load())
		}
		return 200 * time.Microsecond
	})
	return c
}

func (c *twoCellCluster) getStatus() *membership.Status {
	status, err := c.membership.GetStatus(c.t.Context())
	if err != nil {
		c.t.Fatal(err)
	}
	return status
}

func (c *twoCellCluster) writeRecord(path string, documentBytes int) time.Duration {
	startTime := time.Now()
	body := nodetest.Object{"ids": []string{startTime.String()}, "embeddings": [][]float32{{1}}, "documents": []string{strings.Repeat("a", documentBytes)}}
	if _, err := c.GetAPI(0).SendRequest(c.t.Context(), http.MethodPost, path+"/upsert", body, nil); err != nil {
		c.t.Error(err)
	}
	return time.Since(startTime)
}

// moveAllSlots empties shard 2. It writes to every collection after each freeze, and returns the highest latency.
func (c *twoCellCluster) moveAllSlots(onFreeze func()) (maxLatency time.Duration) {
	var writes sync.WaitGroup
	var mutex sync.Mutex // guards maxLatency
	c.onFreeze = func() {
		onFreeze()
		for _, path := range c.paths {
			writes.Go(func() {
				latency := c.writeRecord(path, 1)
				mutex.Lock()
				defer mutex.Unlock()
				maxLatency = max(maxLatency, latency)
			})
		}
	}
	if err := c.membership.SetShardCount(c.t.Context(), 1); err != nil {
		c.t.Fatal(err)
	}
	nodetest.WaitUntil(c.t, "all slots have moved", func() bool {
		time.Sleep(time.Second)
		return len(c.getStatus().Resharding.PendingMoves) == 0
	})
	writes.Wait()
	return maxLatency
}

func requireBoundedLatency(t *testing.T, latency time.Duration) {
	t.Helper()
	if t.Logf("max_latency=%s", latency); latency == 0 || latency > maxWriteLatency {
		t.Errorf("max_latency=%s, expected at most %s", latency, maxWriteLatency)
	}
}

func TestWritesWaitAtMost100MillisecondsForAStallingTarget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, freezeCount := startTwoCellCluster(t), 0
		requireBoundedLatency(t, c.moveAllSlots(func() {
			if freezeCount++; freezeCount <= 4 {
				c.oneWayDelay.Store(int64(400 * time.Millisecond))
				time.AfterFunc(20*time.Millisecond, func() { c.oneWayDelay.Store(0) })
			}
		}))
	})
}

func TestWritesWaitAtMost100MillisecondsOnNarrowLinks(t *testing.T) {
	// The tails of one slot are below targetMoveBytes in the first case, and below maxMoveTailBytes in the second.
	for _, recordCount := range []int{16, 96} {
		synctest.Test(t, func(t *testing.T) {
			c := startTwoCellCluster(t)
			for _, path := range c.paths[:8] {
				for range recordCount {
					c.writeRecord(path, 16_000)
				}
			}
			c.Network.SetLinkBandwidth(100e6 / 8)
			requireBoundedLatency(t, c.moveAllSlots(func() {}))
		})
	}
}

func TestSlotsMoveAlthoughEachInstallExceedsItsFirstTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startTwoCellCluster(t)
		c.oneWayDelay.Store(int64(40 * time.Millisecond))
		if latency := c.moveAllSlots(func() {}); latency > 3*maxWriteLatency {
			t.Errorf("max_latency=%s, expected three round trips of 80 ms at most", latency)
		}
	})
}
