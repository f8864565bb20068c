package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/platform/clock"
)

// bulkMetrics count the bodies that a follower took from their writer, and the batches that a partition took from a gateway.
var bulkMetrics = []string{"logvec_raft_elided_bytes_total", "logvec_query_pushed_batches_total"}

// bulkBacklogRecords admits the padding of a bulk load.
const bulkBacklogRecords = 100_000

// The first model's writes are so large and frequent that they are staged on the replicas and pushed to its slices.
var _ = registerOperation(operation{
	name: "bulk-load", percent: 8, effects: []string{"batch of a bulk load"}, counters: bulkMetrics, writesRows: true,
	adjustScenario: func(s *scenario, _ *rand.Rand) {
		s.Policy.PartitionRows, s.Policy.LargeBytes, s.Policy.FlushAge = 50, 4<<10, 500*time.Millisecond
		s.Policy.CompactionRate, s.Policy.MaxBacklogRecords = 0, bulkBacklogRecords
		s.DocumentBytes, s.WALBytes, s.QueryMemoryBytes, s.timing = 20, 64<<20, 64<<20, defaultTiming
		if s.HasServers {
			s.PoolCount = max(s.PoolCount, 2) // A machine with a replica of the log gets no pushed batch.
		}
	},
	startOnModel: func(m *modelClient) workload {
		if m.index != 0 {
			return workload{}
		}
		m.idCount, m.documentBytes = 120, 24<<10
		load := &bulkLoad{model: m, random: deriveRandom(m.random)}
		_ = load.followModel()
		load.warmUp()
		return workload{stepWeight: plainStepWeight / 2, runStep: load.followModel, sendRequests: load.sendPadding, checkResult: load.checkMetrics}
	},
})

type bulkLoad struct {
	model  *modelClient
	random *rand.Rand
	// path is a recent one of model.
	path atomic.Pointer[string]
}

func (l *bulkLoad) followModel() error {
	l.path.Store(new(l.model.path))
	return nil
}

// warmUp runs until the cluster has noticed the load.
func (l *bulkLoad) warmUp() {
	const warmUpDuration = 10 * time.Second
	m := l.model
	ctx, cancel := context.WithTimeout(m.cluster.t.Context(), warmUpDuration)
	defer cancel()
	var padding sync.WaitGroup
	defer padding.Wait()
	padding.Go(func() { l.sendPadding(ctx) })
	repeatStep(ctx, m.random, defaultTiming.ThinkTime/2, m.runRandomStep)
}

// sendPadding updates absent IDs. The write rate is estimated from offsets, so those reach that of a bulk load at little cost.
func (l *bulkLoad) sendPadding(ctx context.Context) {
	c, absentRows := l.model.cluster, []modelRow{}
	for index := range 1000 {
		absentRows = append(absentRows, modelRow{id: fmt.Sprint("absent-", index)})
	}
	for body := encodeRows("update", absentRows); clock.SleepFor(ctx, 250*time.Millisecond); {
		if _, err := c.getAPI(l.random).SendRequest(context.Background(), http.MethodPost, *l.path.Load()+"/update", body, nil); err == nil {
			c.counters.addCount("batch of a bulk load", 1)
		}
	}
}

func (l *bulkLoad) checkMetrics(t *testing.T) {
	c := l.model.cluster
	for _, name := range bulkMetrics {
		// An assigned overflow lowers the backlog limit, which then refuses the padding.
		if c.counters.getCount(name) == 0 && c.Policy.MaxBacklogRecords == bulkBacklogRecords {
			t.Errorf("the load did not increase metric=%s", name)
		}
	}
}
