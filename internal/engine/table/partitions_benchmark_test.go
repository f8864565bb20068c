//go:build linux

package table_test

import (
	"encoding/json"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/index"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/engine/vector"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/wire"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	partitionCount = 8
	rowsPerUser    = 3000
	topicCount     = 500
)

var (
	rowCountFlag        = flag.Int("table.rows", 3_000_000, "row count of BenchmarkPartitions, which needs 2.3 KB of disk per row")
	segmentRowCountFlag = flag.Int("table.segment-rows", 125_000, "rows per segment of BenchmarkPartitions")
	isClusteredFlag     = flag.Bool("table.clustered", false, "BenchmarkPartitions draws vectors around topics")
	directoryFlag       = flag.String("table.directory", "", "directory in which BenchmarkPartitions keeps its segments for later runs")
	vectorFileFlag      = flag.String("table.vectors", "", "file of float32 rows for BenchmarkSegmentMemory")
)

// vectorSource draws unit vectors like those of `logvec bench`.
type vectorSource struct{ topics [][]float32 }

func newVectorSource() (source vectorSource) {
	for random := rand.New(rand.NewPCG(1, 1)); *isClusteredFlag && len(source.topics) < topicCount; {
		source.topics = append(source.topics, vectorSource{}.drawVector(random))
	}
	return source
}

func (s vectorSource) drawVector(random *rand.Rand) []float32 {
	values := makeVector(random, benchmarkDimension)
	if s.topics != nil {
		topic := int(math.Pow(topicCount+1, random.Float64())) - 1
		for index, center := range s.topics[topic] {
			values[index] = center + values[index]*float32(0.3/math.Sqrt(float64((topic+index)%benchmarkDimension+1)))
		}
	}
	vector.ScaleAndSubtract(values, values, float32(1/vector.ComputeNorm(values)), make([]float32, benchmarkDimension))
	return values
}

// buildPartition writes the segments of one partition to cache.
func buildPartition(b *testing.B, cache *blobcache.Cache, objects objectstore.Store, partitionIndex int) collection.Manifest {
	w, source, rowCount := newWorkload(*rowCountFlag/rowsPerUser), newVectorSource(), *rowCountFlag/partitionCount
	w.Rand = rand.New(rand.NewPCG(2, uint64(partitionIndex)))
	stored := cachedCollection{objects: objects, config: table.Config{Fetcher: table.CacheFetcher{Cache: cache}}}
	stored.manifest.Version = collection.ManifestVersion(partitionIndex << 16)
	for startNumber := 0; startNumber < rowCount; startNumber += *segmentRowCountFlag {
		var batches []byte
		for number := startNumber; number < min(rowCount, startNumber+*segmentRowCountFlag); number++ {
			added := w.makeRecord(number*partitionCount + partitionIndex)
			added.Vector = source.drawVector(w.Rand)
			batches = appendBatch(batches, record.OperationAdd, nil, added)
		}
		stored.flushIndexed(b, batches)
		entry := &stored.manifest.Segments[len(stored.manifest.Segments)-1]
		requireNoError(b, cache.FetchFile(b.Context(), entry.Object, 0, int64(entry.Length)))
		requireNoError(b, objectstore.DeleteBlob(b.Context(), objects, entry.Object.FormatKey(), int64(entry.Length)))
	}
	return stored.manifest
}

// recordingFetcher remembers the mappings of its files.
type recordingFetcher struct {
	table.CacheFetcher
	mappings sync.Map
}

func (f *recordingFetcher) OpenFile(object collection.ObjectID, position, length int64) (table.File, error) {
	file, err := f.CacheFetcher.OpenFile(object, position, length)
	if err == nil {
		f.mappings.Store(object, file.GetBytes())
	}
	return file, err
}

// loadPartitions returns tables that were read from the disk, as after a restart of the machine.
func loadPartitions(b *testing.B) (table.Group, *recordingFetcher) {
	directory, objects := *directoryFlag, objectstore.NewMemory()
	if directory == "" {
		directory = b.TempDir()
	}
	cache, err := blobcache.Open(blobcache.Config{Directory: directory, CapacityBytes: 1 << 40, Store: objects})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, cache.Close()) })
	cache.SetPinLimit(1 << 40)
	var manifests [partitionCount]collection.Manifest
	manifestPath := filepath.Join(directory, "manifests.json")
	if encoded, err := os.ReadFile(manifestPath); err == nil {
		requireNoError(b, json.Unmarshal(encoded, &manifests))
	} else {
		var builds sync.WaitGroup
		for index := range manifests {
			builds.Go(func() { manifests[index] = buildPartition(b, cache, objects, index) })
		}
		builds.Wait()
		encoded, err = json.Marshal(manifests)
		requireNoError(b, err)
		requireNoError(b, os.WriteFile(manifestPath, encoded, 0o600))
	}
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*.segment"))
	requireNoError(b, err)
	for _, path := range paths {
		file, err := os.Open(path)
		requireNoError(b, err)
		requireNoError(b, file.Sync())
		requireNoError(b, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		requireNoError(b, file.Close())
	}
	fetcher, searcher := &recordingFetcher{CacheFetcher: table.CacheFetcher{Cache: cache}}, index.NewSearcher(index.SearcherConfig{})
	b.Cleanup(searcher.Close)
	group := make(table.Group, partitionCount)
	for index := range group {
		group[index], err = table.Load(b.Context(), table.Config{Fetcher: fetcher, Searcher: searcher}, &manifests[index])
		requireNoError(b, err)
		b.Cleanup(group[index].Close)
		var deleted []record.Record
		for number := 0; number < *rowCountFlag/partitionCount; number += 50 {
			deleted = append(deleted, record.Record{ID: formatID(number*partitionCount + index)})
		}
		requireNoError(b, group[index].ApplyBatches(b.Context(), group[index].GetOffset(), appendBatch(nil, record.OperationDelete, nil, deleted...)))
	}
	return group, fetcher
}

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage unix.Rusage
	requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func getDiskReadBytes(b *testing.B) int64 {
	var usage unix.Rusage
	requireNoError(b, unix.Getrusage(unix.RUSAGE_SELF, &usage))
	return 512 * usage.Inblock
}

// runOpenLoop sends requests at random times with a mean rate per second. Latency runs from the scheduled time.
func runOpenLoop(b *testing.B, group table.Group, requests []table.SearchRequest, rate int) {
	var clients errgroup.Group
	latencies, random := make([]time.Duration, len(requests)), rand.New(rand.NewPCG(3, 3))
	sendTime, startCPUTime, startReadBytes := time.Now(), getProcessCPUTime(b), getDiskReadBytes(b)
	for index := range requests {
		sendTime = sendTime.Add(time.Duration(random.ExpFloat64() * float64(time.Second) / float64(rate)))
		scheduledTime := sendTime
		time.Sleep(time.Until(scheduledTime))
		clients.Go(func() error {
			_, err := group.Search(b.Context(), &requests[index])
			latencies[index] = time.Since(scheduledTime)
			return err
		})
	}
	requireNoError(b, clients.Wait())
	b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()*1000/float64(len(latencies)), "cpu-ms")
	b.ReportMetric(float64(getDiskReadBytes(b)-startReadBytes)/4096/float64(len(latencies)), "disk-pages")
	slices.Sort(latencies)
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(0, "ns/op")
}

func reportRecall(b *testing.B, group table.Group, requests []table.SearchRequest) {
	var searches errgroup.Group
	var foundCount atomic.Int64
	for _, request := range requests {
		searches.Go(func() error {
			approximate, err := group.Search(b.Context(), &request)
			if err != nil {
				return err
			}
			request.IsExact = true
			exact, err := group.Search(b.Context(), &request)
			if err != nil {
				return err
			}
			lastDistance := slices.Collect(exact[0].IterateRows())[request.ResultCount-1].Distance
			for row := range approximate[0].IterateRows() {
				if row.Distance <= lastDistance {
					foundCount.Add(1)
				}
			}
			return nil
		})
	}
	requireNoError(b, searches.Wait())
	b.ReportMetric(float64(foundCount.Load())/float64(len(requests)*requests[0].ResultCount), "recall")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkPartitions searches the 8 partitions of a large collection, of which 2% are deleted, for a top 10 with
// documents and metadata. Each filter matches at most about 3,000 rows, except "half". Run it with -benchtime 1x.
func BenchmarkPartitions(b *testing.B) {
	group, fetcher := loadPartitions(b)
	w, source := newWorkload(*rowCountFlag/rowsPerUser), newVectorSource()
	makeRequests := func(count int, makeFilter func() *filter.Filter) []table.SearchRequest {
		requests := make([]table.SearchRequest, count)
		for index := range requests {
			requests[index] = table.SearchRequest{
				Selector: table.Selector{Filter: makeFilter(), AtOffset: group[0].GetOffset(), HasOffset: true},
				Vectors:  [][]float32{source.drawVector(w.Rand)}, ResultCount: 10, Include: resultInclude,
			}
		}
		return requests
	}
	makeBound := func(comparison filter.Comparison, score float64) *filter.Filter {
		return filter.NewRange([]byte("score"), comparison, record.AppendFloatValue(nil, score))
	}
	makeNoFilter := func() *filter.Filter { return nil }
	makeUserFilter := func() *filter.Filter { return filter.NewEquals([]byte("user_id"), w.pickUser()) }
	makeRangeFilter := func() *filter.Filter {
		score := 0.9 * w.Float64()
		return filter.NewAnd(makeBound(filter.GreaterOrEqual, score), makeBound(filter.Less, score+rowsPerUser/float64(*rowCountFlag)))
	}
	makeThreeTerms := func() *filter.Filter {
		return filter.NewAnd(filter.NewEquals([]byte("category"), makeString(fmt.Sprint("category-", w.IntN(8)))), makeBound(filter.Greater, 0.5), makeUserFilter())
	}
	// The values of each segment precede its postings and codes, and take 84% of it.
	advisePrefix := func(advice, percent int) {
		for _, mapping := range fetcher.mappings.Range {
			data := mapping.([]byte)
			for chunk := range slices.Chunk(data[:len(data)*percent/100], 128<<10) {
				requireNoError(b, unix.Madvise(chunk, advice))
			}
		}
	}
	// These reads verify every block, as a long-running node has.
	advisePrefix(unix.MADV_WILLNEED, 100)
	advisePrefix(unix.MADV_POPULATE_READ, 100)
	warmUp := makeRequests(1, func() *filter.Filter { return filter.NewDocumentContains([]byte("m")) })[0]
	warmUp.IsExact = true
	_, err := group.Search(b.Context(), &warmUp)
	requireNoError(b, err)
	page := table.GetRequest{Selector: makeRequests(1, makeNoFilter)[0].Selector, Limit: table.NoLimit, Include: resultInclude}
	for number := 0; number < *rowCountFlag; number += 31 {
		page.IDs = append(page.IDs, formatID(number))
	}
	_, err = group.Get(b.Context(), &page)
	requireNoError(b, err)
	debug.FreeOSMemory()
	b.Run("recall", func(b *testing.B) { reportRecall(b, group, makeRequests(100, makeNoFilter)) })
	for _, test := range []struct {
		name       string
		rate       int
		makeFilter func() *filter.Filter
		isPagedOut bool
	}{
		{"alone", 20, makeNoFilter, false}, {"rate=100", 100, makeNoFilter, false}, {"rate=400", 400, makeNoFilter, false},
		{"half", 100, func() *filter.Filter { return makeBound(filter.Less, 0.5) }, false},
		{"user", 400, makeUserFilter, false}, {"range", 200, makeRangeFilter, false}, {"three_terms", 200, makeThreeTerms, false},
		{"paged_out", 300, makeNoFilter, true}, {"paged_out_three_terms", 100, makeThreeTerms, true},
	} {
		b.Run(test.name, func(b *testing.B) {
			requests := makeRequests(2*test.rate+1, test.makeFilter)
			_, err := group.Search(b.Context(), &requests[0])
			if requireNoError(b, err); test.isPagedOut {
				advisePrefix(unix.MADV_PAGEOUT, 84)
			}
			runOpenLoop(b, group, requests[1:], test.rate)
			b.ReportMetric(float64(group[0].GetMemoryBytes())*partitionCount/float64(*rowCountFlag), "B/row")
		})
	}
	b.Run("cold", func(b *testing.B) { runWithoutPageCache(b, group, fetcher, makeRequests(31, makeNoFilter)) })
	b.Run("cold_user", func(b *testing.B) { runWithoutPageCache(b, group, fetcher, makeRequests(31, makeUserFilter)) })
}

// runWithoutPageCache evicts the mapped pages of all segments before each request, like a node without spare memory.
func runWithoutPageCache(b *testing.B, group table.Group, fetcher *recordingFetcher, requests []table.SearchRequest) {
	var latencies []time.Duration
	var cpuTime time.Duration
	startReadBytes := getDiskReadBytes(b)
	for index := range requests {
		for _, mapping := range fetcher.mappings.Range {
			requireNoError(b, unix.Madvise(mapping.([]byte), unix.MADV_PAGEOUT))
		}
		startTime, startCPUTime := time.Now(), getProcessCPUTime(b)
		_, err := group.Search(b.Context(), &requests[index])
		requireNoError(b, err)
		latencies, cpuTime = append(latencies, time.Since(startTime)), cpuTime+getProcessCPUTime(b)-startCPUTime
	}
	slices.Sort(latencies)
	b.ReportMetric(cpuTime.Seconds()*1000/float64(len(requests)), "cpu-ms")
	b.ReportMetric(float64(getDiskReadBytes(b)-startReadBytes)/4096/float64(len(requests)), "disk-pages")
	b.ReportMetric(latencies[len(latencies)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkSegmentMemory reports the memory of one segment that holds the vectors of -table.vectors. Run it with -benchtime 1x.
func BenchmarkSegmentMemory(b *testing.B) {
	if *vectorFileFlag == "" {
		b.Skip("-table.vectors is not set")
	}
	contents, err := os.ReadFile(*vectorFileFlag)
	requireNoError(b, err)
	objects, rowCount := objectstore.NewMemory(), min(*rowCountFlag, len(contents)/4/benchmarkDimension)
	cache, err := blobcache.Open(blobcache.Config{Directory: b.TempDir(), Store: objects})
	requireNoError(b, err)
	b.Cleanup(func() { requireNoError(b, cache.Close()) })
	cache.SetPinLimit(1 << 40)
	w, stored := newWorkload(rowCount/rowsPerUser), cachedCollection{objects: objects, config: table.Config{Fetcher: table.CacheFetcher{Cache: cache}}}
	var batches []byte
	for number := range rowCount {
		added := w.makeRecord(number)
		added.Vector = wire.CastFromBytes[float32](contents)[number*benchmarkDimension:][:benchmarkDimension]
		batches = appendBatch(batches, record.OperationAdd, nil, added)
	}
	stored.flushIndexed(b, batches)
	loaded, err := table.Load(b.Context(), stored.config, &stored.manifest)
	requireNoError(b, err)
	b.Cleanup(loaded.Close)
	b.ReportMetric(float64(loaded.GetMemoryBytes())/float64(rowCount), "B/row")
	b.ReportMetric(float64(cache.GetPinnedBytes())/float64(rowCount), "code-B/row")
}
