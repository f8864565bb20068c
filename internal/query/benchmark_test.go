package query

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/state/shard"
)

// BenchmarkWarmSearch measures a top-10 search of 60 rows, with a barrier to an in-memory log.
func BenchmarkWarmSearch(b *testing.B) {
	cluster := startCluster(b, clusterOptions{nodeCount: 2, shard: shard.Config{FlushAge: time.Hour}, query: Config{HotReadRate: 1 << 30}})
	model := cluster.createCollection("tenant", 384)
	model.insertRows(60)
	owner, other := cluster.findOwner(model)
	for _, variant := range []struct {
		name  string
		node  *testNode
		group int
	}{{"local", owner, allGroups}, {"local_filtered", owner, 1}, {"forwarded", other, allGroups}} {
		b.Run(variant.name, func(b *testing.B) {
			request := &SearchRequest{
				Collection: model.reference, Selector: Selector{Filter: createGroupFilter(variant.group)},
				Vectors: [][]float32{model.createVector()}, ResultCount: 10, Include: IncludeDocument | IncludeMetadata,
			}
			var result Result
			b.ReportAllocs()
			for b.Loop() {
				if err := variant.node.Search(b.Context(), request, &result); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkSearchDuringBulkLoad writes b.N batches of 1,000 rows at 130,000 rows per second, and searches
// 100 times per second. Run it with -benchtime 1000x, which needs about 20 GB of memory.
func BenchmarkSearchDuringBulkLoad(b *testing.B) {
	const batchSize, batchInterval, searchInterval = 1000, time.Second / 130, 10 * time.Millisecond
	cluster := startCluster(b, clusterOptions{
		nodeCount: 2, diskCacheBytes: 16 << 30, query: Config{MemoryBytes: 4 << 30},
		shard: shard.Config{FlushAge: time.Minute, DeletionDelay: time.Minute, PartitionRows: 400_000},
	})
	model, node := cluster.createCollection("tenant", 384), cluster.nodes[0]
	request := &SearchRequest{Collection: model.reference, Vectors: [][]float32{model.createVector()}, ResultCount: 10, Include: IncludeDocument}
	// Each vector is a window of one random array, so that generating rows costs little.
	model.dimension += b.N * batchSize
	values := model.createVector()

	var isDone atomic.Bool
	var searches sync.WaitGroup
	var mutex sync.Mutex // guards latencies
	var latencies []time.Duration
	var maxMemoryBytes int64
	searches.Go(func() {
		for ; !isDone.Load(); time.Sleep(searchInterval) {
			maxMemoryBytes = max(maxMemoryBytes, node.GetStatus().MemoryBytes+cluster.nodes[1].GetStatus().MemoryBytes)
			searches.Go(func() {
				startTime := time.Now()
				if err := node.Search(b.Context(), request, &Result{}); err != nil {
					b.Error(err)
				}
				mutex.Lock()
				defer mutex.Unlock()
				latencies = append(latencies, time.Since(startTime))
			})
		}
	})
	b.ResetTimer()
	startTime, document := time.Now(), make([]byte, 300)
	var batch []byte
	for batchIndex := range b.N {
		time.Sleep(time.Until(startTime.Add(time.Duration(batchIndex) * batchInterval)))
		builder := record.StartBatch(batch[:0], record.OperationAdd, nil)
		for row := batchIndex * batchSize; row < (batchIndex+1)*batchSize; row++ {
			builder.AddRecord(&record.Record{ID: fmt.Append(nil, row), Vector: values[row : row+384], Document: document})
		}
		batch = builder.FinishBatch()
		if _, err := cluster.shards.Append(b.Context(), model.reference, batch); err != nil {
			b.Error(err)
			break
		}
		node.NotifyWrite(model.reference, len(batch))
	}
	b.StopTimer()
	isDone.Store(true)
	searches.Wait()
	b.ReportMetric(float64(b.N*batchSize)/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(float64(maxMemoryBytes>>20), "view-MiB")
	if slices.Sort(latencies); len(latencies) > 0 {
		b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
		b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	}
}
