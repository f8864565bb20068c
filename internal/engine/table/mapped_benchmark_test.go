package table_test

import (
	"bytes"
	"io"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/nerola/logvec/internal/engine/filter"
	"github.com/nerola/logvec/internal/engine/record"
	"github.com/nerola/logvec/internal/engine/table"
)

// reportCPUTime calls operation with each index below operationCount, on goroutineCount goroutines.
func reportCPUTime(b *testing.B, name string, operationCount, goroutineCount int, operation func(index int) error) {
	b.Run(name, func(b *testing.B) {
		var workers errgroup.Group
		var nextIndex atomic.Int64
		startTime := getProcessCPUTime(b)
		for range goroutineCount {
			workers.Go(func() (err error) {
				for index := nextIndex.Add(1); int(index) <= operationCount && err == nil; index = nextIndex.Add(1) {
					err = operation(int(index) - 1)
				}
				return err
			})
		}
		requireNoError(b, workers.Wait())
		b.ReportMetric((getProcessCPUTime(b)-startTime).Seconds()*1e6/float64(operationCount), "cpu-us")
		b.ReportMetric(0, "ns/op")
	})
}

// BenchmarkMappedReads has 200,000 rows of 400 users with documents of 4 KB, in four mapped segments and a fifth with
// overwrites. It needs 3 GB of memory. Run it with -benchtime 1x.
func BenchmarkMappedReads(b *testing.B) {
	const rowCount, segmentRowCount, overwriteCount = 200_000, 50_000, 20_000
	w, stored, ctx := newWorkload(400), newCachedCollection(b), b.Context()
	stored.config.Fetcher.(table.CacheFetcher).Cache.SetPinLimit(1 << 40)
	document := bytes.Repeat([]byte("memory "), 600)
	makeUpserts := func(count int, getNumber func(index int) int) []byte {
		records := make([]record.Record, count)
		for index := range records {
			records[index] = w.makeRecord(getNumber(index))
			records[index].Document = document
		}
		return appendBatch(nil, record.OperationUpsert, nil, records...)
	}
	pickNumber := func(int) int { return w.IntN(rowCount) }
	for startNumber := 0; startNumber < rowCount; startNumber += segmentRowCount {
		stored.flushIndexed(b, makeUpserts(segmentRowCount, func(index int) int { return startNumber + index }))
	}
	stored.flushIndexed(b, makeUpserts(overwriteCount, pickNumber))
	loaded, err := table.Load(ctx, stored.config, &stored.manifest)
	requireNoError(b, err)
	defer loaded.Close()
	requireNoError(b, loaded.Prefetch(ctx))
	searches, folds := make([]table.SearchRequest, 4000), make([][]byte, 2000)
	for index := range searches {
		searches[index] = table.SearchRequest{
			Selector: table.Selector{Filter: filter.NewEquals([]byte("user_id"), w.pickUser())},
			Vectors:  [][]float32{makeVector(w.Rand, benchmarkDimension)}, ResultCount: 10, Include: resultInclude,
		}
		folds[index/2] = makeUpserts(4, pickNumber)
	}
	searchUser := func(index int) error {
		_, err := loaded.Search(ctx, &searches[index])
		return err
	}
	countText := func(int) error {
		_, err := loaded.Count(ctx, &table.Selector{Filter: filter.NewDocumentContains([]byte("absent"))})
		return err
	}
	requireNoError(b, countText(0))
	reportCPUTime(b, "first_search_user", len(searches), 1, searchUser)
	reportCPUTime(b, "search_user", len(searches), 1, searchUser)
	reportCPUTime(b, "concurrent_search_user", len(searches), 64, searchUser)
	reportCPUTime(b, "search", 100, 1, func(index int) error {
		request := searches[index]
		request.Filter = nil
		_, err := loaded.Search(ctx, &request)
		return err
	})
	reportCPUTime(b, "get_id", 20_000, 1, func(index int) error {
		selector := table.Selector{IDs: [][]byte{formatID(index * 7919 % rowCount)}}
		_, err := loaded.Get(ctx, &table.GetRequest{Selector: selector, Limit: 1, Include: resultInclude})
		return err
	})
	reportCPUTime(b, "get_page", 300, 1, func(index int) error {
		request := table.GetRequest{SkipCount: index * 7919 % rowCount, Limit: 100, Include: resultInclude}
		_, err := loaded.Get(ctx, &request)
		return err
	})
	reportCPUTime(b, "count_text", 3, 1, countText)
	reportCPUTime(b, "overwrite_4", len(folds), 1, func(index int) error {
		return loaded.ApplyBatches(ctx, loaded.GetOffset(), folds[index])
	})
	reportCPUTime(b, "load", 5, 1, func(int) error {
		reloaded, err := table.Load(ctx, stored.config, &stored.manifest)
		if err == nil {
			reloaded.Close()
		}
		return err
	})
	reportCompaction := func(name string, compaction *table.Compaction) {
		reportCPUTime(b, name, 2, 1, func(int) error {
			_, err := table.Compact(ctx, compaction, io.Discard)
			return err
		})
	}
	inserts := makeUpserts(overwriteCount, func(index int) int { return rowCount + index })
	reportCompaction("flush_inserts", stored.planFlush(inserts))
	reportCompaction("flush_overwrites", stored.planFlush(makeUpserts(overwriteCount, pickNumber)))
	merge := stored.planFlush(nil)
	merge.StartOffset = 0
	reportCompaction("merge", merge)
}
