//go:build linux

package index

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/model/collection"
)

var (
	partCountFlag = flag.Int("index.parts", 2, "number of indexes in BenchmarkOpenLoop")
	queryRateFlag = flag.Int("index.rate", 400, "queries per second in BenchmarkOpenLoop")
)

// The kernel aligns a mapping whose size is a multiple of hugePageBytes.
const hugePageBytes = 2 << 20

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
					query := Query{Space: collection.SpaceCosine, Vector: data.queries[random.IntN(len(data.queries))], Count: 10, Exact: variant == "exact"}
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
			part, records := data.openWithRecordFile(b, data.serializeIndex(b, collection.SpaceCosine))
			for _, clientCount := range []int{1, 4, 16} {
				b.Run(fmt.Sprintf("clients=%d", clientCount), func(b *testing.B) { measureSearch(b, data, part, records, clientCount) })
			}
			for _, share := range []float64{0.5, 0.05, 0.001} {
				part.AllowedBitmap = convertToBitmap(data.chooseRows(share))
				b.Run(fmt.Sprintf("allowed=%g", share), func(b *testing.B) { measureSearch(b, data, part, records, 1) })
			}
		})
	}
}

func measureSearch(b *testing.B, data *dataset, part Part, records *countingFile, clientCount int) {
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
	b.ReportMetric(float64(records.readCount.Swap(0))/float64(b.N), "records/query")
}

// mapHugePages returns memory like that of a query node's codes.
func mapHugePages(b *testing.B, sizeBytes int) []byte {
	data, err := unix.Mmap(-1, 0, sizeBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err = errors.Join(err, unix.Madvise(data, unix.MADV_HUGEPAGE)); err != nil {
		b.Error(err)
	}
	b.Cleanup(func() { _ = unix.Munmap(data) })
	return data
}

// buildReflectedPart indexes the dataset with a fixed random half of its components negated, which
// yields new uniform rows without storing them.
func (d *dataset) buildReflectedPart(b *testing.B, seed uint64) Part {
	signs := generateVectors(drawUnitVector, 1, d.dimension, 100+seed, false)
	for index, value := range signs {
		signs[index] = float32(math.Copysign(1, float64(value)))
	}
	fetch := func(_ context.Context, rows []uint32, destination []float32) error {
		for index, row := range rows {
			for component, value := range d.getVector(row) {
				destination[index*d.dimension+component] = value * signs[component]
			}
		}
		return nil
	}
	output := bytes.NewBuffer(mapHugePages(b, (d.rowCount*(d.dimension+64)/hugePageBytes+1)*hugePageBytes)[:0])
	_, buildError := Build(b.Context(), BuildInput{Space: collection.SpaceCosine, Dimension: d.dimension, RowCount: d.rowCount, Fetch: fetch, RotationSeed: uint32(seed + 1),
		Trials: &TrialHistory{hopelessCount: minHopelessCount, maxRowCount: d.rowCount}}, output)
	x, err := Open(output.Bytes())
	if err != nil {
		b.Error(buildError, err)
	}
	return Part{Index: x, Fetch: fetch}
}

// predictDistanceLimit returns the largest distance of the top 10s of queries, as a coordinator would send it.
func predictDistanceLimit(b *testing.B, searcher *Searcher, queries [][]float32, parts []Part) MergeHints {
	distances := make([]float32, len(queries))
	runInParallel(len(queries), func(index int) {
		distances[index] = searchParts(b, searcher, Query{Space: collection.SpaceCosine, Vector: queries[index], Count: 10}, parts...)[9].Distance
	})
	return MergeHints{DistanceLimit: math.Nextafter32(slices.Max(distances), 2), HasDistanceLimit: true}
}

// BenchmarkSharedScan reports the CPU time per row and query of top 10s that start together, over many uniform indexes.
func BenchmarkSharedScan(b *testing.B) {
	data, parts := newDataset("uniform", *rowCountFlag, *dimensionFlag, 100), make([]Part, *partCountFlag)
	runInParallel(len(parts), func(index int) { parts[index] = data.buildReflectedPart(b, uint64(index)) })
	searcher := NewSearcher(SearcherConfig{WorkerCount: 2})
	defer searcher.Close()
	query := Query{Space: collection.SpaceCosine, Count: 10, MergeHints: predictDistanceLimit(b, searcher, data.queries, parts)}
	for _, queryCount := range []int{1, 5, 10} {
		b.Run(fmt.Sprintf("queries=%d", queryCount), func(b *testing.B) {
			startCPUTime := getProcessCPUTime(b)
			for round := 0; b.Loop(); round++ {
				var clients sync.WaitGroup
				for _, values := range data.queries[round*queryCount%len(data.queries):][:queryCount] {
					query := query
					query.Vector = values
					clients.Go(func() { searchParts(b, searcher, query, parts...) })
				}
				clients.Wait()
			}
			b.ReportMetric(float64(getProcessCPUTime(b)-startCPUTime)/float64(b.N*queryCount*len(parts)*data.rowCount), "cpu-ns/row")
		})
	}
}

// BenchmarkOpenLoop sends top-10 queries over many uniform indexes to 12 workers at a fixed rate for
// 5 seconds. Latency runs from the scheduled time. Run it with -benchtime 1x.
func BenchmarkOpenLoop(b *testing.B) {
	// The first 10 of referenceCount results stand for an exact search, which takes 1,000 times as long.
	const recallQueryCount, referenceCount = 200, 2000
	data, parts := newDataset("uniform", *rowCountFlag, *dimensionFlag, 5**queryRateFlag), make([]Part, *partCountFlag)
	runInParallel(len(parts), func(index int) { parts[index] = data.buildReflectedPart(b, uint64(index)) })
	searcher := NewSearcher(SearcherConfig{WorkerCount: 12})
	defer searcher.Close()
	hints := predictDistanceLimit(b, searcher, data.queries[:recallQueryCount], parts)
	latencies, results := make([]time.Duration, len(data.queries)), make([][]Result, len(data.queries))
	var clients sync.WaitGroup
	startTime, startCPUTime := time.Now(), getProcessCPUTime(b)
	for index, values := range data.queries {
		scheduledTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*queryRateFlag))
		time.Sleep(time.Until(scheduledTime))
		clients.Go(func() {
			results[index] = searchParts(b, searcher, Query{Space: collection.SpaceCosine, Vector: values, Count: 10, MergeHints: hints}, parts...)
			latencies[index] = time.Since(scheduledTime)
		})
	}
	clients.Wait()
	b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()*1000/float64(len(latencies)), "cpu-ms/query")
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	var foundCount atomic.Int64
	runInParallel(recallQueryCount, func(index int) {
		for _, expected := range searchParts(b, nil, Query{Space: collection.SpaceCosine, Vector: data.queries[index], Count: referenceCount}, parts...)[:10] {
			if slices.Contains(results[index], expected) {
				foundCount.Add(1)
			}
		}
	})
	b.ReportMetric(float64(foundCount.Load())/(10*recallQueryCount), "recall")
}

// BenchmarkFileSummary reports the figures of tools/faiss for -index.vectors, on one goroutine. Run it with -benchtime 1x.
func BenchmarkFileSummary(b *testing.B) {
	const space = collection.SpaceL2
	data := loadBenchmarkDataset(b, "file", 200)
	startCPUTime := getProcessCPUTime(b)
	serialized := data.serializeIndex(b, space)
	b.ReportMetric(float64((getProcessCPUTime(b)-startCPUTime).Microseconds())/float64(data.rowCount), "build-us/row")
	part, records := data.openWithRecordFile(b, serialized)
	b.ReportMetric(float64(int64(records.layout.ScanBytes)+part.Index.GetMemorySize())/float64(data.rowCount), "bytes/row")
	startCPUTime = getProcessCPUTime(b)
	for _, values := range data.queries {
		searchParts(b, nil, Query{Space: space, Vector: values, Count: 10}, part)
	}
	b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()*1000/float64(len(data.queries)), "cpu-ms/query")
	b.ReportMetric(data.measureRecall(b, space, []recallScenario{{"k10", 10, data.chooseRows(1)}}, part)[0][0], "recall")
}
