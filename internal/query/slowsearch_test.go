package query

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/query/plan"
)

func TestSlowSearchKeepsItsOffsetAcrossFlushes(t *testing.T) {
	options := partitionedOptions
	options.shard.PartitionRows, options.shard.MaxBacklogRecords = 6000, 30_000 // A smaller partition never swaps to segments.
	runClusterTest(t, options, func(t *testing.T, cluster *testCluster) {
		reference, node := cluster.createCollection("tenant", 1).reference, cluster.nodes[0]
		upsertAndCount := func(recordCount int) {
			builder := record.StartBatch(nil, record.OperationUpsert, nil)
			for index, id := range formatIDs(0, recordCount) {
				builder.AddRecord(&record.Record{ID: []byte(id), Vector: []float32{float32(index)}})
			}
			_, err := cluster.shards.Append(t.Context(), reference, builder.FinishBatch())
			requireNoError(t, err)
			time.Sleep(1500 * time.Millisecond)
			_, _, err = node.Count(t.Context(), reference) // The partitions learn of the flush.
			requireNoError(t, err)
		}
		upsertAndCount(20_000)
		for range 10 {
			upsertAndCount(1)
		}
		cluster.network.SetDelay(func(_, _ string) time.Duration { return 25 * time.Millisecond })
		var searches sync.WaitGroup
		defer searches.Wait()
		searches.Go(func() {
			startTime := time.Now()
			err := node.RunSearches(t.Context(), reference, slices.Repeat([]plan.Search{{Limit: 1}}, 120), new(Result))
			if duration := time.Since(startTime); err != nil || duration < 5*time.Second || duration > 7*time.Second {
				t.Errorf("error=%v after %v of virtual time, expected one attempt of about 6s", err, duration)
			}
		})
		for range 3 {
			upsertAndCount(8000)
		}
	})
}
