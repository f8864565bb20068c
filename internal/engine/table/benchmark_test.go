package table_test

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
	"github.com/nerola/logvec/internal/model/collection"
	"github.com/nerola/logvec/internal/platform/version"
	"github.com/nerola/logvec/internal/storage/blobcache"
	"github.com/nerola/logvec/internal/storage/objectstore"
)

const (
	benchmarkDimension = 384
	resultInclude      = table.IncludeDocument | table.IncludeMetadata
)

var clusterVersion = flag.Uint("table.cluster-version", uint(version.Binary), "selects the format of large segments")

// workload generates agent memories: a 36-byte ID, a 300-byte document and four metadata keys.
type workload struct {
	*rand.Rand
	userCount int
	// values is a pool of which each vector is a random window.
	values []float32
}

func newWorkload(userCount int) *workload {
	random := rand.New(rand.NewPCG(1, 2))
	return &workload{Rand: random, userCount: userCount, values: makeVector(random, 1<<22)}
}

func formatID(number int) []byte { return fmt.Appendf(nil, "00000000-0000-4000-8000-%012d", number) }

func (w *workload) pickVector() []float32 {
	return w.values[w.IntN(len(w.values)-benchmarkDimension):][:benchmarkDimension]
}

func (w *workload) pickUser() record.Value {
	return makeString(fmt.Sprint("user-", w.IntN(w.userCount)))
}

func (w *workload) makeRecord(number int) record.Record {
	return record.Record{
		ID: formatID(number), Vector: w.pickVector(), Document: bytes.Repeat([]byte("memory "), 43),
		Metadata: record.AppendMetadata(nil, []record.Field{
			{Key: []byte("user_id"), Value: w.pickUser()},
			{Key: []byte("category"), Value: makeString(fmt.Sprint("category-", w.IntN(8)))},
			{Key: []byte("created_at"), Value: makeInt(number)},
			{Key: []byte("score"), Value: record.AppendFloatValue(nil, w.Float64())},
		}),
	}
}

// makeUpserts returns batches of 100 that write rowCount records, whose numbers come from getNumber.
func (w *workload) makeUpserts(rowCount int, getNumber func(index int) int) []byte {
	var batches []byte
	var records []record.Record
	for index := range rowCount {
		if records = append(records, w.makeRecord(getNumber(index))); len(records) == 100 || index == rowCount-1 {
			batches, records = appendBatch(batches, record.OperationUpsert, nil, records...), records[:0]
		}
	}
	return batches
}

func (w *workload) makeInserts(startNumber, rowCount int) []byte {
	return w.makeUpserts(rowCount, func(index int) int { return startNumber + index })
}

func (w *workload) makeOverwrites(rowCount, existingCount int) []byte {
	return w.makeUpserts(rowCount, func(int) int { return w.IntN(existingCount) })
}

func measureHeapBytes() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func benchmarkSearch(b *testing.B, w *workload, resultCount int, pickTable func() *table.Table, makeFilter func() *filter.Filter) {
	requests := make([]table.SearchRequest, 256)
	for index := range requests {
		requests[index] = table.SearchRequest{
			Selector: table.Selector{Filter: makeFilter()}, Vectors: [][]float32{makeVector(w.Rand, benchmarkDimension)},
			ResultCount: resultCount, Include: resultInclude,
		}
	}
	b.ReportAllocs()
	for iteration := 0; b.Loop(); iteration++ {
		if _, err := pickTable().Search(b.Context(), &requests[iteration%len(requests)]); err != nil {
			b.Fatal(err)
		}
	}
}

func benchmarkGet(b *testing.B, pickTable func() *table.Table, makeRequest func() table.GetRequest) {
	requests := make([]table.GetRequest, 4096)
	for index := range requests {
		requests[index] = makeRequest()
		requests[index].Include = resultInclude
	}
	b.ReportAllocs()
	for iteration := 0; b.Loop(); iteration++ {
		if _, err := pickTable().Get(b.Context(), &requests[iteration%len(requests)]); err != nil {
			b.Fatal(err)
		}
	}
}

// benchmarkReads runs the reads that are timed at every size.
func benchmarkReads(b *testing.B, w *workload, rowCount int, pickTable func() *table.Table) {
	makeUserFilter := func() *filter.Filter { return filter.NewEquals([]byte("user_id"), w.pickUser()) }
	makeRangeFilter := func() *filter.Filter {
		return filter.NewRange([]byte("score"), filter.Less, record.AppendFloatValue(nil, w.Float64()))
	}
	b.Run("search", func(b *testing.B) { benchmarkSearch(b, w, 10, pickTable, func() *filter.Filter { return nil }) })
	b.Run("search_user", func(b *testing.B) { benchmarkSearch(b, w, 10, pickTable, makeUserFilter) })
	for _, selection := range []struct {
		name       string
		makeFilter func() *filter.Filter
	}{
		{"user", makeUserFilter},
		{"range", makeRangeFilter},
		{"negation", func() *filter.Filter { return filter.Negate(makeUserFilter()) }},
		{"user_and_range", func() *filter.Filter { return filter.NewAnd(makeUserFilter(), makeRangeFilter()) }},
	} {
		// A search for no rows costs what the table adds to a scan.
		b.Run("select_"+selection.name, func(b *testing.B) { benchmarkSearch(b, w, 0, pickTable, selection.makeFilter) })
	}
	b.Run("get_id", func(b *testing.B) {
		benchmarkGet(b, pickTable, func() table.GetRequest {
			return table.GetRequest{Selector: table.Selector{IDs: [][]byte{formatID(w.IntN(rowCount))}}, Limit: table.NoLimit}
		})
	})
	b.Run("get_page", func(b *testing.B) {
		benchmarkGet(b, pickTable, func() table.GetRequest { return table.GetRequest{SkipCount: w.IntN(rowCount), Limit: 100} })
	})
}

func benchmarkApply(b *testing.B, pickTable func() *table.Table, makeBatch func() []byte) {
	batches := make([][]byte, 1024)
	for index := range batches {
		batches[index] = makeBatch()
	}
	b.ReportAllocs()
	for iteration := 0; b.Loop(); iteration++ {
		target := pickTable()
		if err := target.ApplyBatches(b.Context(), target.GetOffset(), batches[iteration%len(batches)]); err != nil {
			b.Fatal(err)
		}
	}
}

// BenchmarkSmallTables spreads its operations over 200,000 rows, so that a table is not in the CPU cache.
func BenchmarkSmallTables(b *testing.B) {
	for _, rowCount := range []int{4, 100, 1000} {
		b.Run(fmt.Sprint("rows=", rowCount), func(b *testing.B) {
			w, stored := newWorkload(4), newStoredCollection()
			inserts := w.makeInserts(0, rowCount)
			tables := make([]*table.Table, 200_000/rowCount)
			heapBytes := measureHeapBytes()
			for index := range tables {
				tables[index] = table.New(stored.config)
				requireNoError(b, tables[index].ApplyBatches(b.Context(), 0, inserts))
			}
			heapBytes = measureHeapBytes() - heapBytes
			pickTable := func() *table.Table { return tables[w.IntN(len(tables))] }
			benchmarkReads(b, w, rowCount, pickTable)
			b.Run("overwrite_4", func(b *testing.B) {
				reportedBytes := tables[0].GetMemoryBytes()
				benchmarkApply(b, pickTable, func() []byte { return w.makeOverwrites(4, rowCount) })
				b.ReportMetric(float64(heapBytes)/200_000, "heap-B/row")
				b.ReportMetric(float64(reportedBytes)/float64(rowCount), "reported-B/row")
			})
			b.Run("insert_all", func(b *testing.B) {
				benchmarkApply(b, func() *table.Table { return table.New(stored.config) }, func() []byte { return inserts })
			})
			stored.config.Fetcher = stored.store
			stored.flushIndexed(b, inserts)
			stored.flushDelta(b, w.makeOverwrites(4, rowCount))
			b.Run("load", func(b *testing.B) {
				b.ReportAllocs()
				for b.Loop() {
					_, err := table.Load(b.Context(), stored.config, &stored.manifest)
					requireNoError(b, err)
				}
			})
			b.Run("merge", func(b *testing.B) {
				benchmarkCompact(b, &table.Compaction{Config: stored.config, Segments: stored.manifest.Segments}, rowCount)
			})
		})
	}
}

func benchmarkCompact(b *testing.B, compaction *table.Compaction, rowCount int) {
	b.ReportAllocs()
	for b.Loop() {
		_, err := table.Compact(b.Context(), compaction, io.Discard)
		requireNoError(b, err)
	}
	b.ReportMetric(float64(rowCount*b.N)/b.Elapsed().Seconds(), "rows/s")
}

// cachedCollection stores segments in an object store, and reads them through a disk cache.
type cachedCollection struct {
	objects  objectstore.Store
	config   table.Config
	manifest collection.Manifest
}

func newCachedCollection(t testing.TB) *cachedCollection {
	objects := objectstore.NewMemory()
	cache, err := blobcache.Open(blobcache.Config{Directory: t.TempDir(), CapacityBytes: 8 << 30, Store: objects})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cache.Close()) })
	return &cachedCollection{objects: objects, config: table.Config{Fetcher: table.CacheFetcher{Cache: cache}}}
}

func (c *cachedCollection) planFlush(batches []byte) *table.Compaction {
	offset := c.manifest.CompactedOffset
	return &table.Compaction{
		Config: c.config, ClusterVersion: version.Version(*clusterVersion), Segments: c.manifest.Segments,
		Batches: batches, BatchOffset: offset, StartOffset: offset,
	}
}

func (c *cachedCollection) flushIndexed(t testing.TB, batches []byte) {
	c.manifest.Version++
	object := collection.ObjectID{Sequence: uint32(c.manifest.Version)}
	writer := objectstore.NewBlobWriter(t.Context(), c.objects, object.FormatKey())
	entry, err := table.Compact(t.Context(), c.planFlush(batches), writer)
	requireNoError(t, err)
	requireNoError(t, writer.Close())
	entry.Object = object
	c.manifest.Segments, c.manifest.CompactedOffset = append(c.manifest.Segments, entry), entry.Offsets.End
}

// BenchmarkLargeTable uses 1 million rows of 5,000 users in four mapped segments, and a tail of 50,000
// overwrites. It needs about 8 GB of memory.
func BenchmarkLargeTable(b *testing.B) {
	const rowCount, segmentRowCount, tailRowCount = 1_000_000, 250_000, 50_000
	w, stored := newWorkload(5000), newCachedCollection(b)
	for startNumber := 0; startNumber < rowCount; startNumber += segmentRowCount {
		stored.flushIndexed(b, w.makeInserts(startNumber, segmentRowCount))
	}
	loadTable := func(b *testing.B) *table.Table {
		loaded, err := table.Load(b.Context(), stored.config, &stored.manifest)
		requireNoError(b, err)
		return loaded
	}
	heapBytes := measureHeapBytes()
	large := loadTable(b)
	defer large.Close()
	heapBytes, reportedBytes := measureHeapBytes()-heapBytes, large.GetMemoryBytes()
	requireNoError(b, large.Prefetch(b.Context()))
	b.Run("load", func(b *testing.B) {
		for b.Loop() {
			loadTable(b).Close()
		}
		b.ReportMetric(float64(heapBytes)/rowCount, "heap-B/row")
		b.ReportMetric(float64(reportedBytes)/rowCount, "reported-B/row")
	})
	tail := w.makeOverwrites(tailRowCount, rowCount)
	requireNoError(b, large.ApplyBatches(b.Context(), large.GetOffset(), tail))
	pickTable := func() *table.Table { return large }
	benchmarkReads(b, w, rowCount, pickTable)
	b.Run("flush_inserts", func(b *testing.B) { benchmarkCompact(b, stored.planFlush(w.makeInserts(rowCount, 100_000)), 100_000) })
	b.Run("flush_overwrites", func(b *testing.B) { benchmarkCompact(b, stored.planFlush(tail), tailRowCount) })
	b.Run("merge", func(b *testing.B) {
		benchmarkCompact(b, &table.Compaction{Config: stored.config, Segments: stored.manifest.Segments}, rowCount)
	})
	b.Run("apply_manifest", func(b *testing.B) {
		flushed, pending := *stored, w.makeOverwrites(tailRowCount, rowCount)
		flushed.flushIndexed(b, tail)
		for b.Loop() {
			b.StopTimer()
			serving := loadTable(b)
			requireNoError(b, serving.ApplyBatches(b.Context(), serving.GetOffset(), tail))
			requireNoError(b, serving.ApplyBatches(b.Context(), serving.GetOffset(), pending))
			b.StartTimer()
			requireNoError(b, serving.ApplyManifest(b.Context(), &flushed.manifest))
			b.StopTimer()
			serving.Close()
			b.StartTimer()
		}
	})
	b.Run("overwrite_4", func(b *testing.B) {
		benchmarkApply(b, pickTable, func() []byte { return w.makeOverwrites(4, rowCount) })
	})
	b.Run("delete_user", func(b *testing.B) {
		// Each user is deleted once, so run it with a -benchtime of at most 1000x.
		benchmarkApply(b, pickTable, func() []byte {
			return appendBatch(nil, record.OperationDeleteWhere, filter.NewEquals([]byte("user_id"), w.pickUser()))
		})
	})
}
