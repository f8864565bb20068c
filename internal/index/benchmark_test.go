package index

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/nerola/logvec/internal/collection"
)

var benchmarkDistributionNames = []string{"uniform", "clustered", "weakly_clustered", "file"}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkColdSets searches random sets out of 400,000 rows in all, which do not fit in the CPU caches.
func BenchmarkColdSets(b *testing.B) {
	data := newDataset("uniform", 400_000, *dimensionFlag, 64)
	for _, rowCount := range []int{60, 200, 1000, 4000, 5000, 50_000} {
		var parts []Part
		for start := 0; start+rowCount <= data.rowCount; start += rowCount {
			subset := dataset{dimension: data.dimension, rowCount: rowCount, vectors: data.vectors[start*data.dimension:][:rowCount*data.dimension]}
			parts = append(parts, subset.buildSetPart(collection.SpaceCosine))
		}
		for _, variant := range []string{"exact", "all", "quarter"} {
			b.Run(fmt.Sprintf("rows=%d/%s", rowCount, variant), func(b *testing.B) {
				var bitmap []uint64
				if variant == "quarter" {
					bitmap = convertToBitmap(data.chooseRows(0.25))
				}
				random := rand.New(rand.NewPCG(1, 1))
				var results []Result
				b.ReportAllocs()
				for b.Loop() {
					part := [1]Part{parts[random.IntN(len(parts))]}
					part[0].AllowedBitmap = bitmap
					query := Query{collection.SpaceCosine, data.queries[random.IntN(len(data.queries))], 10, variant == "exact"}
					results, _ = (*Searcher)(nil).Search(context.Background(), query, part[:], results[:0])
				}
			})
		}
	}
}

func BenchmarkAppend(b *testing.B) {
	for _, rowCount := range []int{60, 1000, 100_000} {
		data := newDataset("uniform", rowCount, *dimensionFlag, 0)
		b.Run(fmt.Sprintf("rows=%d", rowCount), func(b *testing.B) {
			var part Part
			for b.Loop() {
				part = data.buildSetPart(collection.SpaceCosine)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
			b.ReportMetric(float64(part.Set.GetMemorySize())/float64(rowCount), "bytes/row")
		})
	}
}

func BenchmarkBuild(b *testing.B) {
	for _, name := range benchmarkDistributionNames {
		b.Run(name, func(b *testing.B) {
			data, sizeBytes := loadBenchmarkDataset(b, name, 0), 0
			for b.Loop() {
				sizeBytes = len(data.serializeIndex(b, collection.SpaceCosine))
			}
			b.ReportMetric(float64(b.N*data.rowCount)/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(sizeBytes)/float64(data.rowCount), "bytes/row")
		})
	}
}

// BenchmarkSearch reports the CPU time per top-10 query on one Index, with 4 workers and closed-loop clients.
func BenchmarkSearch(b *testing.B) {
	for _, name := range benchmarkDistributionNames {
		b.Run(name, func(b *testing.B) {
			data := loadBenchmarkDataset(b, name, 512)
			part := data.buildIndexPart(b, collection.SpaceCosine)
			for _, clientCount := range []int{1, 4, 16} {
				b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) { measureSearch(b, data, part, clientCount) })
			}
			for _, share := range []float64{0.5, 0.05, 0.001} {
				part.AllowedBitmap = convertToBitmap(data.chooseRows(share))
				b.Run(fmt.Sprintf("allowed=%g", share), func(b *testing.B) { measureSearch(b, data, part, 1) })
			}
		})
	}
}

func measureSearch(b *testing.B, data *dataset, part Part, clientCount int) {
	searcher := NewSearcher(SearcherConfig{WorkerCount: 4})
	defer searcher.Close()
	var queryCount, fetchedRowCount atomic.Int64
	part.Fetch = func(ctx context.Context, rows []uint32, destination []float32) error {
		fetchedRowCount.Add(int64(len(rows)))
		return data.fetchVectors(ctx, rows, destination)
	}
	startCPUTime := getProcessCPUTime(b)
	var clients sync.WaitGroup
	for range clientCount {
		clients.Go(func() {
			for index := int(queryCount.Add(1)); index <= b.N; index = int(queryCount.Add(1)) {
				searchParts(b, searcher, Query{Space: collection.SpaceCosine, Vector: data.queries[index%len(data.queries)], Count: 10}, part)
			}
		})
	}
	clients.Wait()
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(b.N), "cpu-us/query")
	b.ReportMetric(float64(fetchedRowCount.Load())/float64(b.N), "fetched/query")
}
